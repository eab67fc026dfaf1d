package relay

import (
	"time"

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
	if w := s.w; w != nil && w.began != 0 && !w.skip && (s.midRequest || w.recovered || w.wait == forVerdict) {
		s.cancel()
	}
	return true
}

// CancelBegunBy is Cancel for one that may be late. It spares a request that began after that reading of World.Now.
func (r *Relay) CancelBegunBy(key control.CancelKey, by time.Duration) bool {
	if s := r.sessions[key]; s != nil && s.w != nil && s.w.began > by {
		return true
	}
	return r.Cancel(key)
}

func (s *Session) cancel() {
	w, b := s.w, s.backend
	s.kept.touch()
	switch w.cancelOwed = 0; {
	case w.wait == forDelegate:
		w.cancelOwed = w.began // see stoppedByCancel
		w.reads.delegate.giveUp()
	case w.wait == forNews: // it comes too late
	case w.wait == forVerdict, w.started && !w.read && w.journal.Verifying():
		w.cancelOwed = w.began // it may have committed, or the backend is still on its earlier statements
	case w.seat.limited() && w.pending > 0:
		w.cancelOwed = w.began // it ends in a moment, or runs again
	case w.seat.followed():
		w.cancelSent = w.began // it is too late, unless the backend is lost
	case w.joined > 0:
		s.fail(errCanceled)
	case w.pending > 0 && b != nil && b.queue.front().s == s:
		b.evict() // a cancel hits whichever statement is running when it lands
		b.signal()
		w.cancelSent = w.began
	case !w.started && w.wait == forRoom:
		w.cancelOwed = w.began // its transaction may have committed, with only the Sync left to answer
	case w.read, !w.started && w.wait != forInput:
		s.fail(errCanceled)
	case w.pending > 0 && b != nil:
		w.cancelOwed = w.began // it is behind another session's commit
	case w.wait == forPin:
		s.wakeToRefuse(errCanceled)
	case w.wait == forPrimary:
		w.cancelOwed = w.began // see stoppedByCancel
	}
}

// cancelled reports whether the client has asked for the present request to stop. It is then never started afresh.
func (w *work) cancelled() bool {
	return w.began != 0 && (w.cancelOwed == w.began || w.cancelSent == w.began)
}

// stoppedByCancel refuses a statement that was cancelled while it waited to be sent, and reports whether it was.
func (s *Session) stoppedByCancel() bool {
	w := s.w
	if !w.started || w.read || w.began == 0 || w.cancelOwed != w.began || w.journal.Verifying() || w.seat != alone {
		return false
	}
	if s.caughtUp() {
		w.cancelOwed = 0
		s.refuse(errCanceled)
	}
	return true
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
			b.signalFailed(err)
		}
		b.wakeBlocked()
		b.offer()
	})
}

// signalFailed has the client's cancel tried again, for as long as its request lasts.
func (b *Backend) signalFailed(err error) {
	if !b.tainted {
		b.r.log.Warn("cannot cancel a statement yet", "node", b.id.Node, "pid", b.id.PID, "error", err)
	}
	b.tainted = true // the signal may yet come
	for _, s := range b.users {
		if w := s.w; w != nil && w.cancelled() && !w.skip {
			w.cancelOwed = w.began
		}
	}
}

// desert hangs up on a backend that is working for nobody, and stops any client's statement there.
func (b *Backend) desert() {
	running := false
	for i := range b.queue.len() {
		e := b.queue.at(i)
		running = running || e.role == client && e.reads != replicaPosition
	}
	if b.retire(); running {
		b.r.stopDeserted(b.id, b.r.now+b.r.cfg.Hold)
	}
}

// stopDeserted keeps trying until then, as the agent may be restarting.
func (r *Relay) stopDeserted(id control.Backend, until time.Duration) {
	r.world.Cancel(id, func(err error) {
		if err != nil && r.world.Now() < until {
			r.stopDeserted(id, until)
		}
	})
}

// outlastsCancel reports whether the session's read still runs although it was signalled. A server drops
// a signal that overtakes the statement. A user's code may trap a cancel, and so gets only one.
func (s *Session) outlastsCancel() bool {
	return s != nil && s.w.read && !s.w.callsCode && s.w.began != 0 && s.w.cancelSent == s.w.began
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
		if b.State == pool.Busy && b.queue.len() > 0 && (b.queue.front().wasted || b.queue.front().s.outlastsCancel()) {
			b.evict()
			b.signal()
			b.Progress = r.now
		}
	}
}
