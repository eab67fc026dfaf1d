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

// mayExpose reports whether the statements may be sent to the session's backend, and else parks it.
func (s *Session) mayExpose(stmts []effects.Statement) bool {
	r, w, needed := s.r, s.w, false
	for i := range stmts {
		needed = needed || s.exposes(&stmts[i])
	}
	if !needed {
		return true
	}
	if w.exposure == nil || w.exposure.b != s.backend {
		w.exposure = s.expose()
	}
	e := w.exposure
	if e.used = e.granted; !e.granted {
		if w.due == 0 {
			w.due = r.now + s.holdLeft()
		}
		e.waiting = s.park(forPrimary)
	}
	return e.granted
}

func (s *Session) expose() *exposure {
	r, e := s.r, &exposure{s: s, b: s.backend}
	r.serial++
	r.exposures = append(r.exposures, e)
	e.end = r.world.Expose(control.Exposure{Backend: e.b.id, Serial: r.serial}, func() {
		r.now, e.granted = r.world.Now(), true
		e.waiting.wake()
	})
	return e
}

// endExposures tells the agent of those that are over. It must run before idle backends are given new work.
func (r *Relay) endExposures() {
	r.exposures = slices.DeleteFunc(r.exposures, func(e *exposure) bool {
		s, b := e.s, e.b
		switch {
		case b.State >= pool.Closing:
			e.end(!e.used) // its statement may run on, and only the agent can see it end
		case s.backend == b && s.w != nil && s.w.exposure == e, e.used && (b.queue.len() > 0 || b.status != wire.Idle):
			return false
		default:
			e.end(true)
		}
		if s.w != nil && s.w.exposure == e && !s.w.started {
			s.w.exposure = nil // it may get the same backend again
		}
		return true
	})
}
