package relay

import (
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/session"
)

// A statement whose code may call current_query() is sent as its client wrote it, wherever that gives the right result.

func showsText(stmts []effects.Statement) bool {
	return slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.ShowsText })
}

// goesAsWritten reports whether such statements, which are about to run, need no stand-ins: their backend has all of the session's sequence values.
func (s *Session) goesAsWritten(stmts []effects.Statement) bool {
	return showsText(stmts) && readsSequence(stmts) && s.ownsSequences() && s.sequences.AllHeld() && !s.w.values.Differs() &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Needs != 0 || st.Kind != effects.Plain })
}

// rewriteToRun is rewrite for statements that are about to run.
func (s *Session) rewriteToRun(text []byte, stmts []effects.Statement) *effects.Rewritten {
	if s.goesAsWritten(stmts) {
		return nil
	}
	return s.rewrite(text, stmts)
}

// textToBind returns what the backend must parse in place of a prepared statement, or nil. kept is a replay's text, if it has one.
func (s *Session) textToBind(kept []byte, st *session.Statement, stmts []effects.Statement) []byte {
	if kept == nil && st.Source != nil && !st.SQL && s.goesAsWritten(stmts) {
		return st.Source
	}
	return kept
}
