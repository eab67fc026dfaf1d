package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// No marker stands before the commit of a procedure, so a timeout, a cancel or a
// setting can cut short its wait for the standbys, and a statement that signals a
// backend can do that to anybody's. The primary then shows a commit that a failover
// would lose. Such a statement is sent only once the agent has every proxy holding
// the primary's replies. It keeps them so until it hears that the transaction is
// over, or sees the backend gone, so nothing depends on this proxy's fate.
//
// Nothing can hold what a statement itself sends elsewhere, as through dblink. So on
// the same terms, the agent has every commit wait on the server for one of those. A statement
// that may turn that wait off by itself takes turns with them.

// exposure is one attempt's request for that, on one backend.
type exposure struct {
	s       *Session
	b       *Backend
	kind    control.Exposure // without its backend and its serial number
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
	return st.Flags&effects.Deferred != 0 && st.Kind != effects.Prepare && setsCommitWait(st)
}

func isCommitWait(name string) bool { return name == "synchronous_commit" }

func setsCommitWait(st *effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return isCommitWait(set.Name) || set.Param != 0 })
}

// skipsStandbys says whether a statement that exposes may do so by turning synchronous_commit off. The marker
// turns it on again, so that takes a commit of the statement's own, or code that runs within the commit.
func skipsStandbys(s *Session, st *effects.Statement, bind []byte) control.Certainty {
	w, flags, body := s.w, s.flagsOf(st), s.executes(st)
	if body != nil {
		st = &body[0]
	}
	commits := flags&effects.OwnTransaction != 0 && (st.MayCommit || !st.RunsCode || flags&effects.Unparsed != 0)
	switch late := st.IsCursor || flags&effects.Deferred != 0; {
	case !commits && !late:
	case setsCommitWait(st) && flags&effects.Unparsed == 0, commits && w.delta.Touches(isCommitWait):
		return control.Seen
	case st.Splices && (body != nil || s.hidesText(st, bind)), flags&effects.Opaque != 0, commits && (w.opaque || s.pin == session.Unnamed):
		return control.Unseen
	}
	return control.Never
}

// sendsUnseen reports whether a statement that sends is taken to only for want of an analysis.
func sendsUnseen(s *Session, st *effects.Statement) bool {
	const unknownCode = effects.Unknown &^ (effects.Opaque | effects.OwnTransaction | effects.Acquires)
	flags := s.flagsOf(st)
	return flags&effects.Outside == 0 || flags&unknownCode == unknownCode
}

// sends reports whether a statement may pass on what it sees, other than to its client.
func (s *Session) sends(st *effects.Statement) bool {
	flags := s.flagsOf(st)
	if body := s.executes(st); body != nil {
		st = &body[0]
	}
	switch inReach := s.class.db.Analyzer().WithinReach()&effects.Outside != 0; {
	case s.w.skips(st):
		return false
	case flags&effects.Unparsed != 0, inReach && s.unseen(st):
		return inReach
	}
	const signal = effects.Outside | effects.Exposes // may be meant for a commit that keeps the mode from closing
	return flags&effects.Outside != 0 && (flags&(signal|effects.Opaque) != signal || st.RunsCode)
}

// mayExpose reports whether the statements may be sent to the session's backend, and else parks it.
func (s *Session) mayExpose(stmts []effects.Statement, bind []byte) bool {
	var exposes, sends, seenToSend bool
	var skips control.Certainty
	for i := range stmts {
		st := &stmts[i]
		if s.exposes(st) {
			exposes, skips = true, max(skips, skipsStandbys(s, st, bind))
		}
		if s.sends(st) {
			sends, seenToSend = true, seenToSend || !sendsUnseen(s, st)
		}
	}
	// The first takes the turn for both, or two such statements could each get one and wait for the other.
	return (!sends || s.awaitExposure(&s.w.sending, control.Exposure{Sends: true, SendsUnseen: !seenToSend, Skips: skips})) &&
		(!exposes || s.awaitExposure(&s.w.exposure, control.Exposure{Skips: skips}))
}

// mayExposeCommit is mayExpose for what only the whole transaction shows. The catalog does not say what its own DDL has
// its deferred triggers defer in turn, so they are left to the commit. And a cursor WITH HOLD runs to its end
// within the commit, where a cancel must reach it even if the transaction has written.
func (s *Session) mayExposeCommit() bool {
	w := s.w
	var kind control.Exposure
	switch {
	case w.commit.ByItself() || w.erred || w.commit.Failed() || s.class.db.Analyzer().Builtin():
		return true
	case w.flags&effects.Schema != 0 && w.schema.BesideWrites():
		if w.flags |= effects.Exposes | effects.Deferred; w.doubts.madeDeferrable {
			kind.Skips = control.Unseen
		}
	case !w.tenure.MayHoldCursor() || w.flags&effects.Writes == 0:
		return true
	}
	return s.awaitExposure(&w.exposure, kind)
}

// awaitExposure asks for one of the attempt's two, if it has yet to, and reports whether that is granted.
func (s *Session) awaitExposure(slot **exposure, kind control.Exposure) bool {
	e := *slot
	if e != nil && e.b == s.backend { // one that is replaced by a wider one ends with the transaction all the same
		kind.Skips, kind.SendsUnseen = max(kind.Skips, e.kind.Skips), kind.SendsUnseen && e.kind.SendsUnseen
	}
	if e == nil || e.b != s.backend || e.kind != kind {
		e = s.expose(kind)
		*slot = e
	}
	if e.used = e.granted; !e.granted {
		s.timing().BeginWait()
		e.waiting = s.park(forPrimary)
	}
	return e.granted
}

func (s *Session) expose(kind control.Exposure) *exposure {
	r, e := s.r, &exposure{s: s, b: s.backend, kind: kind}
	r.serial++
	kind.Backend, kind.Serial = e.b.id, r.serial
	r.exposures = append(r.exposures, e)
	e.end = r.world.Expose(kind, func() {
		r.now, e.granted = r.world.Now(), true
		e.waiting.wake()
	})
	return e
}

var errNoTurn = failure.Explained(failure.New(failure.CodeNoPrimary, "the cluster could not be made ready for the statement in time"),
	"Nothing of the transaction took effect. One that sends rows elsewhere and one that may turn synchronous_commit off wait for each other, and for every proxy.",
	"Try again. The connection is still usable.")

// awaitsExposure reports whether the agent has yet to grant one.
func (w *work) awaitsExposure() bool {
	return w.exposure != nil && !w.exposure.granted || w.sending != nil && !w.sending.granted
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
		case s.backend == b && slot != nil, e.used && (b.queue.Len() > 0 || b.status != wire.Idle):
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
