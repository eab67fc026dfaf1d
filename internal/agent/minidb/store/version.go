package store

import (
	"sync/atomic"

	"holdfast/internal/agent/minidb/wal"
)

// stamp is shared by all that one transaction wrote. It holds the end of the
// commit record, or 0 until there is one.
type stamp struct{ commit atomic.Uint64 }

func (s *stamp) committedBy(at wal.LSN) bool {
	commit := s.commit.Load()
	return commit != 0 && commit <= at
}

// view decides what a statement sees: commits up to a position of the log, and
// the earlier statements of its own transaction.
type view struct {
	at      wal.LSN
	own     *stamp
	command uint32
}

// version is one state of a row or of a name. Nil data means that it was removed.
type version[T any] struct {
	data    T
	writer  *stamp
	command uint32
	older   atomic.Pointer[version[T]]
}

// chain holds versions, newest first. Readers take no lock; a writer must hold
// the lock of the row or name.
type chain[T any] struct{ head atomic.Pointer[version[T]] }

func (c *chain[T]) visible(to view) *version[T] {
	for v := c.head.Load(); v != nil; v = v.older.Load() {
		if v.writer == to.own && v.command < to.command || v.writer.committedBy(to.at) {
			return v
		}
	}
	return nil
}

func (c *chain[T]) push(data T, by view) {
	v := &version[T]{data: data, writer: by.own, command: by.command}
	v.older.Store(c.head.Load())
	c.head.Store(v)
}

func (c *chain[T]) pop() { c.head.Store(c.head.Load().older.Load()) }

// prune drops the versions that no view at or after horizon can see.
func (c *chain[T]) prune(horizon wal.LSN) {
	if v := c.visible(view{at: horizon}); v != nil {
		v.older.Store(nil)
	}
}
