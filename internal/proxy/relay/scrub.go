package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// What a function does to its session is predicted from its text, as of the catalog at
// hand. A function that has just been replaced is found by the schema check. But one may build its SQL,
// or be written in C. Once a backend has run such code, nothing on it is trusted for another session.

var sqlScrub = [...]*session.Statement{
	sqlResetAll, session.Own(probe.Disown), session.Own("CLOSE ALL"), session.Own("UNLISTEN *"), session.Own("DISCARD TEMP"), sqlDiscardSequences,
}

var sqlDeallocateAll = session.Own("DEALLOCATE ALL")

// noteSoil follows a statement that is being sent.
func (s *Session) noteSoil(st *effects.Statement) {
	b, unseen := s.backend, s.unseen(st)
	if st.Traits&effects.Unread != 0 || st.RunsCode && s.mayLeaveMore(st) || unseen || st.Flags&(effects.Holds|effects.Opaque) != 0 {
		b.soiledBy, b.ranUnseen = s, b.ranUnseen || unseen && s.unbounded(st)
	}
	s.noteTemporary(st)
}

// unbounded is false for a statement that is unseen only because its code computes names or constants.
// Its analysis then has every object that those could be.
func (s *Session) unbounded(st *effects.Statement) bool {
	asWritten := *st
	asWritten.Unseen = false
	return st.Traits&effects.Unread != 0 || s.w.stale || s.unseen(&asWritten)
}

// mayLeaveMore reports whether code that has been analysed may leave more than is read back: a setting
// that it changes with another role's rights or that only seems to be local, or whatever a definition does that is just being changed.
func (s *Session) mayLeaveMore(st *effects.Statement) bool {
	return s.w.stale || len(st.Sets) > 0
}

// history is what a backend has run since it was last scrubbed.
type history struct {
	any   bool
	since effects.Version // the catalog by which the first statement was judged
	only  *Session        // nil if there have been several
}

func (s *Session) noteUse() {
	if u := &s.backend.use; !u.any {
		*u = history{true, s.class.db.analyzer.Version(), s}
	} else if u.only != s {
		u.only = nil
	}
}

// scrub opens a prelude with what DISCARD ALL does. Statements stay unless code may have changed them, and codeplans.go sees to plans.
func (s *Session) scrub() {
	b := s.backend
	b.soiledBy, b.use, b.seqOwner, b.seqUsed = nil, history{}, nil, false
	b.checks.left = false // or a read that fails, and so has no check, would run again for ever behind its own last attempt
	b.temp.changeHands()
	s.r.counters.Scrubs++
	for _, st := range sqlScrub {
		s.run(st, exchange.Prelude)
	}
	if s.class.db.analyzer.Builtin() {
		return // it has no code that could prepare a statement
	}
	if b.ranUnseen {
		b.ranUnseen = false
		s.run(sqlDeallocateAll, exchange.Prelude)
		clear(b.statements)
	}
}
