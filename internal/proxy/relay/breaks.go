package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/replay"
)

// noteBreak follows a connection's end for which the server gave no reason.
func (b *Backend) noteBreak() {
	if b.State >= pool.Closing || b.queue.Len() == 0 || b.warned {
		return
	}
	if s := b.served(); s != nil && s.w != nil && s.w.executed && s.w.clock.Began() != 0 && !s.w.journal.Verifying() && !s.onlyAwaitsLock() {
		s.w.basis.Broke(replay.Break{Request: s.w.clock.Began(), Node: b.id.Node, At: b.r.now})
	}
}
