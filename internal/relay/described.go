package relay

import (
	"bytes"

	"holdfast/internal/effects"
	"holdfast/internal/session"
	"holdfast/internal/wire"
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
		e := s.send(s.r.named(wire.Describe, 'S', st.Alias), support)
		e.reads, e.st, e.name = firstColumns, st, st.Alias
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
