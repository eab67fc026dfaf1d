package relay

import (
	"holdfast/internal/control"
	"holdfast/internal/pool"
	"holdfast/internal/wire"
)

// Cancel interrupts the statement of the session that has this key, and
// reports whether this relay has such a session.
func (r *Relay) Cancel(key control.CancelKey) bool {
	s := r.sessions[key] // by a seeded hash of all of it, so timing gives no part away
	if s == nil {
		return false
	}
	r.now = r.world.Now()
	r.counters.Cancels++
	if s.w != nil && s.midRequest && s.w.began != 0 && !s.w.skip { // the client of a replay may be idle
		s.cancel()
	}
	return true
}

func (s *Session) cancel() {
	w, b := s.w, s.backend
	switch w.cancelOwed = 0; {
	case w.wait == forNews: // it comes too late
	case w.seat.limited() && w.pending > 0:
		w.cancelOwed = w.began // it ends in a moment, or runs again
	case w.seat.followed():
	case w.joined > 0:
		s.fail(errCanceled)
	case w.pending > 0 && b != nil && b.queue.front().s == s:
		b.evict() // a cancel hits whichever statement is running when it lands
		b.signal()
		w.cancelSent = w.began
	case !w.started && w.wait == forRoom:
		w.cancelOwed = w.began // its transaction may have committed, with only the Sync left to answer
	case w.read && w.wait != forVerdict, !w.started && w.wait != forInput:
		s.fail(errCanceled)
	case w.pending > 0 && b != nil:
		w.cancelOwed = w.began // it is behind another session's commit
	case w.wait == forPin:
		s.wakeToRefuse(errCanceled)
	}
}

// onlyCancelled reports whether replies end in a cancel and show nothing of the data.
func onlyCancelled(replies []byte) bool {
	for msg := range wire.Messages(replies) {
		switch replies = replies[len(msg):]; msg[0] {
		case wire.ErrorResponse:
			return len(replies) == 0 && string(wire.Field(msg, 'C')) == codeCanceled
		case wire.DataRow, wire.CopyData, wire.CommandComplete, wire.NoticeResponse:
			return false
		}
	}
	return false
}

// signal cancels the backend's statement, unless that is a commit.
func (b *Backend) signal() {
	b.cancels++
	b.probes.cancelled = b.probes.sent
	b.r.world.Cancel(b.id, func(err error) {
		b.r.now = b.r.world.Now()
		if b.cancels--; err != nil {
			b.r.log.Warn("cannot cancel a statement", "node", b.id.Node, "pid", b.id.PID, "error", err)
			b.tainted = true // the signal may yet come
		}
		b.wakeBlocked()
		b.offer()
	})
}

// desert hangs up on a backend that is working for nobody, and stops any client's statement there.
func (b *Backend) desert() {
	running := false
	for i := range b.queue.len() {
		e := b.queue.at(i)
		running = running || e.role == client && e.reads != replicaPosition
	}
	if b.retire(); running {
		b.r.world.Cancel(b.id, func(error) {})
	}
}

// stopWastedReads cancels long reads whose result nobody will get. Only reads
// are ever sent behind a read, so the cancel can hit nothing else.
func (r *Relay) stopWastedReads() {
	for i := 0; i < len(r.backends); i++ {
		b := r.backends[i]
		if b.State != pool.Busy || b.queue.len() == 0 || b.cancels > 0 || r.now-b.Progress < max(pool.Stall, b.Line.Patience()) {
			continue
		}
		if s := b.queue.front().s; s != nil && b.replica && b.probes.answered >= s.w.probe {
			s.checkFresh() // no more evidence can come
		}
		if b.State == pool.Busy && b.queue.len() > 0 && b.queue.front().wasted {
			b.evict()
			b.signal()
			b.Progress = r.now
		}
	}
}
