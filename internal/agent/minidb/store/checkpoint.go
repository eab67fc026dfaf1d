package store

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"holdfast/internal/agent/minidb/wal"
)

const checkpointFile = "checkpoint"

// Dump writes the visible state as records, and returns the position of the log that it matches.
func (s *Store) Dump(w io.Writer) (at wal.LSN, err error) {
	const recordSize = 256 << 10
	t := s.Attach(0)
	defer t.Detach()
	t.Snapshot()
	var record, framed []byte
	var written wal.LSN
	add := func(op operation) bool {
		if record = op.append(record); err == nil && (len(record) >= recordSize || op.code == opEnd) {
			framed = wal.AppendRecord(framed[:0], written, record)
			written, record = written+wal.LSN(len(framed)), record[:0]
			if err = s.ctx.Err(); err == nil {
				_, err = w.Write(framed)
			}
		}
		return err == nil
	}
	for _, epoch := range s.History() {
		if epoch.Start < t.view.at {
			add(epoch.operation())
		}
	}
	for _, r := range s.relations(t.view) {
		if add(r.defineOperation()); r.Sequence != nil {
			add(r.counterOperation())
		}
		t.Scan(r, func(tuple Tuple) bool { return add(rowOperation(r, tuple.row, tuple.Values)) })
	}
	if err == nil && s.Writable() {
		err = s.Log.Flushed.Wait(s.ctx, t.view.at) // a commit that did not wait is visible sooner
	}
	add(operation{code: opCommit, id: s.lastXID.Load()})
	add(operation{code: opEnd, id: t.view.at, slot: s.lastOID.Load()})
	return t.view.at, err
}

var errIncomplete = errors.New("the checkpoint is incomplete")

// Restore makes dir a store that holds what Dump wrote. The directory must have no log.
func Restore(dir string, dump io.Reader) error {
	return wal.WriteFile(filepath.Join(dir, checkpointFile), func(w io.Writer) error {
		var last byte
		err := wal.NewScanner(io.TeeReader(dump, w), 0).Each(func(_ wal.LSN, record []byte) error {
			for op := range operations(record) {
				last = op.code
			}
			return nil
		})
		if err == nil && last != opEnd {
			return errIncomplete
		}
		return err
	})
}

// Create makes dir an empty store in epoch 1.
func Create(dir string) error {
	return wal.WriteFile(filepath.Join(dir, checkpointFile), func(w io.Writer) error {
		record := operation{code: opEnd, id: firstLSN, slot: firstOID - 1}.append(Epoch{Number: 1}.operation().append(nil))
		_, err := w.Write(wal.AppendRecord(nil, 0, record))
		return err
	})
}

func (s *Store) loadCheckpoint() error {
	file, err := os.Open(filepath.Join(s.dir, checkpointFile))
	if err != nil {
		return err
	}
	defer file.Close()
	scanner := wal.NewScanner(file, 0)
	if err = wal.ReadHeader(file); err == nil {
		err = scanner.Each(func(_ wal.LSN, record []byte) error { return s.apply(firstLSN, record) })
	}
	if err == nil && s.checkpointed == 0 {
		err = errIncomplete
	}
	if err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	s.checkpointSize = scanner.End
	s.Visible.Raise(s.checkpointed)
	return nil
}

// Checkpoint writes the whole state beside the log, while transactions go on,
// and removes the part of the log that is no longer needed.
func (s *Store) Checkpoint() error {
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	return s.checkpoint()
}

// checkpointIfDue writes one once the log has grown by the size of the last, which bounds both
// the time that recovery takes and the share of writes spent here. The log does without one that fails.
func (s *Store) checkpointIfDue() {
	const leastGrowth, retryPause = 64 << 20, 10 * time.Second
	s.checkpointing.Lock()
	defer s.checkpointing.Unlock()
	if s.Visible.Load()-s.checkpointed < max(leastGrowth, s.checkpointSize) || time.Now().Before(s.retryAt) {
		return
	}
	if err := s.checkpoint(); err != nil && s.ctx.Err() == nil {
		slog.Warn("cannot write a checkpoint", "error", err)
		s.retryAt = time.Now().Add(retryPause)
	}
}

// sparing writes to a file in dir, and fails before it has taken the room that the log needs meanwhile.
type sparing struct {
	io.Writer
	dir string
}

func (w sparing) Write(p []byte) (int, error) {
	const spared = 16 << 20
	var disk syscall.Statfs_t
	if err := syscall.Statfs(w.dir, &disk); err != nil {
		return 0, err
	} else if disk.Bavail*uint64(disk.Bsize) < uint64(len(p)+spared) {
		return 0, syscall.ENOSPC
	}
	return w.Writer.Write(p)
}

func (s *Store) checkpoint() error {
	var at wal.LSN
	path := filepath.Join(s.dir, checkpointFile)
	err := wal.WriteFile(path, func(w io.Writer) (err error) {
		at, err = s.Dump(sparing{w, s.dir})
		return err
	})
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	s.checkpointed, s.checkpointSize = at, uint64(info.Size())
	return s.Log.Trim(at - min(at, s.options.KeepLog))
}
