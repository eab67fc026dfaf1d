package postgres

import (
	"context"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// flushPatience is how long log may lie unflushed before the agent asks for a flush.
const flushPatience = 500 * time.Millisecond

// flusher tells a stalled disk from log that nobody has asked to be flushed, such
// as an open transaction's, by asking. An idle server is never written to.
type flusher struct {
	at      cluster.LSN
	since   time.Time // when the flush position was last at the log's end, or moved
	waiting atomic.Bool
}

// awaitsFlush reports whether a flush that the agent has asked for is still not done.
func (s *Server) awaitsFlush(flushed cluster.LSN, unflushed bool) bool {
	f := &s.flusher
	if !unflushed || flushed != f.at {
		f.at, f.since = flushed, time.Now()
	}
	if time.Since(f.since) > flushPatience && f.waiting.CompareAndSwap(false, true) {
		f.since = time.Now()
		go func() {
			defer f.waiting.Store(false)
			config := s.Admin()
			config.RuntimeParams["synchronous_commit"] = "local"
			// It ends with the server at the latest. An error is no stall.
			_ = pgnode.Once(context.Background(), config, pgnode.EmptyCommit)
		}()
		return false
	}
	return f.waiting.Load()
}
