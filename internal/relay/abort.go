package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// An attempt that cannot go on is thrown away. Its transaction then starts over, or fails.

// rewind runs the transaction again from its start, if it still has that.
func (s *Session) rewind() {
	w := s.w
	if w.overflow {
		s.failFrozen(errNotReplayed(barredOverflow))
		return
	}
	s.reset()
	w.recovered = true
	s.wake()
}

// reset throws the attempt away, and goes back to where the transaction began.
func (s *Session) reset() {
	w := s.w
	w.ran = w.ran || w.executed && w.attempts > 0
	if w.read && w.cancelSent == w.began {
		w.cancelOwed = w.began // the cancel has hit only the attempt that is thrown away
	}
	w.drawn = append(w.drawn, w.advanced...)
	w.cursor, w.attempt, w.held = w.checkpoint, attempt{}, w.held[:0]
	w.params = cmp.Or(w.initial, w.params)
	if w.portals = w.portals[:0]; w.startPortal.local {
		w.portals = append(w.portals, w.startPortal)
	}
	w.digests.Rewind()
	s.statements.Undo(0)
}

// rerun starts over with a transaction that has had no effect.
func (s *Session) rerun() {
	s.freeze()
	s.abandon()
	s.rewind()
}

// rerunAlone is rerun on the primary, on a backend of its own.
func (s *Session) rerunAlone() {
	s.w.solo, s.w.unstacked = true, true
	s.r.counters.Reruns++
	s.rerun()
}

func (s *Session) diverged() {
	s.r.counters.Diverged++
	s.listUnreplayable("its replay gave other results")
	s.fail(errNotReplayed("its replay gave other results than the client had seen"))
}

// fail gives up the transaction, which has not committed, and tells the client.
func (s *Session) fail(e *wire.Error) {
	s.freeze()
	s.failFrozen(e)
}

func (s *Session) failFrozen(e *wire.Error) {
	w := s.w
	if s.partlyDone && e.Code != codeOutcomeUnknown && e != errCanceled {
		e = errPartlyDone // anything else invites the application to run it all again
	}
	if s.told == nil || w.torn || e.Severity == wire.SeverityFatal {
		s.end(e)
		return
	}
	if w.started && s.backend != nil && (s.pin != "" || w.opaque || w.flags&effects.SessionLock != 0) {
		s.doom = errStateLost("what it held on its server connection")
	}
	s.loseSequences()
	if w.started || s.pin == "" {
		s.abandon()
	}
	if w.started || w.recovered {
		s.statements.Undo(0)
		s.statements.Redo(w.known)
	}
	owed := w.owed
	if !w.confirmed {
		w.params = cmp.Or(w.initial, w.params)
	}
	w.cursor, w.held, w.due = w.live, w.held[:0], 0
	w.portals = slices.DeleteFunc(w.portals, func(p portal) bool { return !p.local })
	s.endJournal()
	s.settleListening()
	if !w.block {
		s.leaveBlock(false)
	}
	if w.block {
		w.status, w.lost, w.untold = wire.Failed, e, !owed
	}
	if owed || !w.block {
		s.raise(e)
	}
	s.wake()
}

// abandon leaves the backend, whatever is running on it.
func (s *Session) abandon() {
	w, b := s.w, s.backend
	if b == nil {
		s.setPin("")
		return
	}
	started := w != nil && w.started
	running := started && w.asked > 0 && b.queue.front().s == s
	switch {
	case s.pin != "":
		b.tainted = true
	case !started, w.followed && len(b.users) > 1:
	case w.read:
		s.endSegment()
	case w.pending > 0 || w.epilogue != notSent || w.flags&(effects.Holds|effects.Opaque) != 0:
		b.tainted = true
	default:
		s.run(sqlRollback, support)
		s.endSegment()
	}
	s.setPin("")
	b.orphan(s)
	if running && s.closed && len(b.users) == 1 && !b.tainted {
		b.signal()
	}
	s.release()
}
