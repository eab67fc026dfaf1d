package relay

import (
	"cmp"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// enter does all that must precede sending statements to the backend: it waits
// for a primary, gets a backend, and gives it the session's state. bind is the
// Bind message, if they come with one. If it returns false, the session is
// parked or the request has failed.
func (s *Session) enter(q *effects.Query, stmts []effects.Statement, bind []byte) bool {
	r, w := s.r, s.w
	if w.lost != nil {
		s.raiseFailure(stmts)
		return false
	}
	if w.dead() {
		w.surveyed, w.read, w.stackable = true, false, false
	}
	if s.doom != nil {
		s.fail(s.doom)
		return false
	}
	if q != nil {
		w.query, w.stale = q, s.migrating && onlySchema(stmts)
		s.confirm(q)
	}
	if !s.admitted(!w.stale) {
		return false
	}
	if s.yieldsToReplays(stmts) {
		s.waitAtGate()
		return false
	}
	if s.backend == nil {
		s.route()
		return false
	}
	if !w.started && s.pin == "" && s.needsUnusedBackend(stmts) {
		s.backend.tainted = true
		s.release()
		return false
	}
	if s.backend.link.Buffered() > highWater || s.backend.cancels > 0 {
		s.park(forRoom)
		return false
	}
	if !s.mayRun(stmts) || !s.roomForSettings(stmts, bind) {
		return false
	}
	if !w.digests.Verifying() {
		w.due = 0
	}
	if w.fetch != 0 && q != nil {
		w.fetch, q.Confirmed = 0, !notUnderstood(q)
	}
	if !w.started {
		w.started, w.sentAt, w.initial = true, r.now, cmp.Or(w.initial, s.reported())
		w.queued = r.now - w.since
		s.prelude(stmts, bind)
		if s.openBlock(); w.status == wire.Failed {
			s.failBlock()
			return false
		}
		if w.ran && w.snapshot && !w.read {
			s.fail(errNotReplayed(barredSnapshot)) // the server's default has changed
			return false
		}
	}
	if w.status != wire.Failed {
		s.lend(stmts, bind)
	}
	return true
}

// admitted reports whether the session may use the server now, and else parks it.
func (s *Session) admitted(needsCatalog bool) bool {
	r, w, db := s.r, s.w, s.class.db
	if r.serving() && (w.started || w.recovered || !r.holding(db)) && (!needsCatalog || r.catalogCurrent(db, w.fetch)) {
		return true
	}
	s.waitAtGate()
	return false
}

func (s *Session) waitAtGate() {
	r, w := s.r, s.w
	if !w.started && s.pin == "" {
		s.release()
	}
	if w.due == 0 {
		w.due = r.now + r.holdLimit()
	}
	r.gated = append(r.gated, s.park(forPrimary))
}

// mayRun holds statements to the terms on which the attempt was started.
func (s *Session) mayRun(stmts []effects.Statement) bool {
	w := s.w
	for i := range stmts {
		st := &stmts[i]
		switch {
		case w.read && !provenRead(st):
			w.misjudged = true
			s.rerunAlone() // the catalog has changed since the survey
			return false
		case w.unmarked && st.Flags&effects.Writes != 0, w.digests.Verifying() && st.Flags&effects.Outside != 0:
			s.fail(errEffectUnknown) // the live catalog shows that the first run was no mere read
			return false
		case (st.Flags&pinning != 0 && st.Flags&effects.Unparsed == 0 || s.hub != nil) && !s.mayPin():
			s.park(forPin)
			return false
		}
	}
	return true
}

// checkDeadline refuses the session's request if it has waited too long.
func (s *Session) checkDeadline() {
	r, w := s.r, s.w
	if w.cancelOwed != 0 && w.cancelOwed == w.began {
		s.cancel()
		return
	}
	switch w.wait {
	case forPrimary, forFresh, forBackend, forSafe:
		switch {
		case r.isPaused(s.class.db) && r.serving():
			w.due = r.now + r.holdLimit()
		case w.due == 0 && !r.serving():
			w.due = w.since + r.holdLimit() // time already spent in a queue counts
		case w.due == 0 && w.wait == forSafe:
			w.due = w.since + r.holdLimit()
		case w.due != 0 && r.now >= w.due:
			s.timedOut()
		case w.wait == forBackend && r.now-w.since >= r.cfg.QueueTimeout:
			s.fail(errNoBackend)
		case w.wait == forBackend:
			s.leaveStalledPool()
		}
	case forReplies, forRoom:
		// A replay may meet a lock that its first run did not, and its client cannot know.
		switch {
		case w.due == 0 || !w.digests.Verifying():
		case w.clientIdle() || s.link.Buffered() > 0:
			w.due = r.now + r.holdLimit()
		case r.now >= w.due:
			s.fail(errNotReplayed("its replay did not finish in time"))
		}
	case forPin:
		if r.pinWaiters++; s.mayPin() {
			s.wake()
		} else if r.now-w.since >= r.cfg.QueueTimeout {
			s.wakeToRefuse(errTooManyPins)
		}
	}
}

// clientIdle reports whether the client of a replay is waiting for nothing.
func (w *work) clientIdle() bool { return !w.owed && !w.live.script.active && w.live.pos == len(w.in) }

func (s *Session) timedOut() {
	switch w := s.w; {
	case w.mayHaveActed():
		s.giveUpProof()
	case w.digests.Verifying() && w.clientIdle():
		s.fail(errNotReplayed("no primary was available in time"))
	case w.wait == forBackend && s.r.serving():
		s.fail(errNoBackend) // a primary came in time, but its queue was too long
	default:
		s.fail(errNoPrimary)
	}
}
