package relay

import (
	"slices"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/pool"
	"holdfast/internal/wire"
)

// No marker stands before the commit of a procedure, so a timeout, a cancel or a
// setting can cut short its wait for the standbys, and a statement that signals a
// backend can do that to anybody's. The primary then shows a commit that a failover
// would lose. Such a statement is sent only once the agent has every proxy holding
// the primary's replies. It keeps them so until it hears that the transaction is
// over, or sees the backend gone, so nothing depends on this proxy's fate.
//
// Nothing can hold what a statement itself sends elsewhere, as through dblink. So on
// the same terms, the agent has every commit wait on the server for one of those.

// exposure is one attempt's request for that, on one backend.
type exposure struct {
	s       *Session
	b       *Backend
	granted bool
	used    bool // a statement may have been sent under it
	waiting waiter
	end     func(over bool)
}

// exposes reports whether a statement needs the fleet to hold.
func (s *Session) exposes(st *effects.Statement) bool {
	if s.flagsOf(st)&effects.Exposes != 0 {
		return true
	}
	if body := s.executes(st); body != nil {
		st = &body[0]
	}
	// Deferred triggers run before the marker, but one can defer another past it.
	return st.Flags&effects.Deferred != 0 && st.Kind != effects.Prepare && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		return set.Name == "synchronous_commit" || set.Param != 0
	})
}

// sends reports whether a statement may pass on what it sees, other than to its client.
func (s *Session) sends(st *effects.Statement) bool {
	flags := s.flagsOf(st)
	if body := s.executes(st); body != nil {
		st = &body[0]
	}
	switch inReach := s.class.db.analyzer.WithinReach()&effects.Outside != 0; {
	case s.w.skips(st):
		return false
	case flags&effects.Unparsed != 0, inReach && s.unseen(st):
		return inReach
	}
	const signal = effects.Outside | effects.Exposes // may be meant for a commit that keeps the mode from closing
	return flags&effects.Outside != 0 && (flags&(signal|effects.Opaque) != signal || st.RunsCode)
}

// mayExpose reports whether the statements may be sent to the session's backend, and else parks it.
func (s *Session) mayExpose(stmts []effects.Statement) bool {
	var exposes, sends bool
	for i := range stmts {
		exposes, sends = exposes || s.exposes(&stmts[i]), sends || s.sends(&stmts[i])
	}
	return (!exposes || s.awaitExposure(&s.w.exposure, false)) && (!sends || s.awaitExposure(&s.w.sending, true))
}

// mayExposeCommit is mayExpose for what only the whole transaction shows. The catalog does not say what its own DDL has
// its deferred triggers defer in turn, so they are left to the commit. And a cursor WITH HOLD runs to its end
// within the commit, where a cancel must reach it even if the transaction has written.
func (s *Session) mayExposeCommit() bool {
	w := s.w
	switch {
	case w.commit.ByItself() || w.erred || w.commit.Failed() || s.class.db.analyzer.Builtin():
		return true
	case w.flags&effects.Schema != 0 && w.schema.besideWrites:
		w.flags |= effects.Exposes | effects.Deferred
	case !w.mayHold || w.flags&effects.Writes == 0:
		return true
	}
	return s.awaitExposure(&w.exposure, false)
}

// awaitExposure asks for one of the attempt's two, if it has yet to, and reports whether that is granted.
func (s *Session) awaitExposure(slot **exposure, sends bool) bool {
	if *slot == nil || (*slot).b != s.backend {
		*slot = s.expose(sends)
	}
	e := *slot
	if e.used = e.granted; !e.granted {
		if s.w.due == 0 {
			s.w.due = s.r.now + s.holdLeft()
		}
		e.waiting = s.park(forPrimary)
	}
	return e.granted
}

func (s *Session) expose(sends bool) *exposure {
	r, e := s.r, &exposure{s: s, b: s.backend}
	r.serial++
	r.exposures = append(r.exposures, e)
	e.end = r.world.Expose(control.Exposure{Backend: e.b.id, Serial: r.serial, Sends: sends}, func() {
		r.now, e.granted = r.world.Now(), true
		e.waiting.wake()
	})
	return e
}

// slot returns where the session's attempt keeps the exposure, if it does.
func (e *exposure) slot() **exposure {
	switch w := e.s.w; {
	case w != nil && w.exposure == e:
		return &w.exposure
	case w != nil && w.sending == e:
		return &w.sending
	}
	return nil
}

// endExposures tells the agent of those that are over. It must run before idle backends are given new work.
func (r *Relay) endExposures() {
	r.exposures = slices.DeleteFunc(r.exposures, func(e *exposure) bool {
		s, b, slot := e.s, e.b, e.slot()
		switch {
		case b.State >= pool.Closing:
			e.end(!e.used) // its statement may run on, and only the agent can see it end
		case s.backend == b && slot != nil, e.used && (b.queue.len() > 0 || b.status != wire.Idle):
			return false
		default:
			e.end(true)
		}
		if slot != nil && !s.w.started {
			*slot = nil // it may get the same backend again
		}
		return true
	})
}
