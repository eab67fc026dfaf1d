package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A server fixes some things when it first prepares a statement, which another backend would work out anew.

// noteColumns follows a client's Parse. An EXECUTE is described for good as what it names at that time.
func (s *Session) noteColumns(st *session.Statement) {
	if stmts := st.Query.Statements; len(stmts) == 1 && stmts[0].Kind == effects.Execute {
		s.send(s.r.scratch.Named(wire.Describe, 'S', st.Alias), exchange.Support).wants(want{reads: exchange.FirstColumns, st: st, name: st.Alias})
	}
}

// keptItsColumns refuses a statement that a backend has just described with other columns than it first had.
func (s *Session) keptItsColumns(st *session.Statement) bool {
	w := s.w
	if w.changedShape != st {
		return true
	}
	if s.refuse(failure.ResultChanged); w.refusal != nil {
		w.changedShape = nil
	}
	return false
}

// mirrorToRun gives the backend a statement of SQL's that is about to run. If it returns false, the session waits for its columns.
func (s *Session) mirrorToRun(name string, st *session.Statement) bool {
	if !s.backend.statements.MirrorToRun((*preparing)(s), name, st, s.statements.Get([]byte(name))) || st.Checked == s.class.db.Changes() {
		return true
	}
	s.w.checking = st
	return s.caughtUp()
}
