package relay

import (
	"bytes"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A server fixes some things when it first prepares a statement, which another backend would work out anew.

// parsedText returns the text by which a Parse prepares st again, or nil if its PREPARE must run. That
// would look for the types of its parameters again, and may find others.
func parsedText(st *session.Statement) []byte {
	switch {
	case !st.SQL:
		return st.Text
	case st.Shape == 0 || len(st.ParameterTypes()) == 0:
		return nil
	}
	return effects.PreparedBody(st.Text, st.Parsed.Lexing)
}

// noteColumns follows a client's Parse. An EXECUTE is described for good as what it names at that time.
func (s *Session) noteColumns(st *session.Statement) {
	if stmts := st.Query.Statements; len(stmts) == 1 && stmts[0].Kind == effects.Execute {
		s.send(s.r.scratch.Named(wire.Describe, 'S', st.Alias), exchange.Support).wants(want{reads: exchange.FirstColumns, st: st, name: st.Alias})
	}
}

// asFirstDescribed takes a reply to that Describe or to a later one, and returns what stands for it.
func asFirstDescribed(st *session.Statement, msg []byte) []byte {
	if msg[0] != wire.RowDescription && msg[0] != wire.NoData {
		return msg
	}
	if st.Columns == nil {
		st.Columns = bytes.Clone(msg)
	}
	return st.Columns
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

// mirrorToRun is mirror for a statement that is about to run. A backend that prepares it now takes the columns that
// its tables have now, so those are compared with the first. If it returns false, the session waits for them.
func (s *Session) mirrorToRun(name string, st *session.Statement) bool {
	b := s.backend
	p := b.statements[name]
	if p != nil && st.Shape != 0 && p.shape != st.Shape {
		p.doubted = true
	}
	if s.mirror(name); b.statements[name] == p || st.Shape == 0 {
		return true
	}
	b.statements[name].shape = st.Shape // until the description says otherwise
	e := s.send(s.r.scratch.Named(wire.Describe, 'S', name), exchange.Support)
	if e.wants(want{reads: exchange.StatementShape, st: st, name: name}); st.Checked == s.class.db.Changes() {
		return true
	}
	s.w.checking = st
	return s.caughtUp()
}
