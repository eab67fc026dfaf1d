package sight

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The proxy replaces pg_locks and its like in a client's text, unless the session's search path leads to a user's relation of that
// name. It cannot tell that of a temporary relation, or of a path that is yet to be read back.

// MayShadow reports whether Shadows could find anything in the statements.
func MayShadow(stmts []effects.Statement) bool {
	for i := range stmts {
		if stmts[i].Traits&effects.MakesSystemName != 0 || stmts[i].Needs != 0 {
			return true
		}
	}
	return false
}

// Shadows returns the error for statements, of that text, that would make a name mean either.
func Shadows(t *outline.Txn, logins *login.Class, stmts []effects.Statement, text []byte, lexing effects.Lexing) *wire.Error {
	moved := false
	for i := range stmts {
		st := &stmts[i]
		if st.Traits&effects.MakesSystemName != 0 && ((st.Flags|t.Flags)&effects.Acquires != 0 || t.Pin&session.TemporaryObjects != 0 || LeadsTo(logins, t.Settings, t.Standing("search_path"), "pg_temp")) {
			return errTemporaryNamesake
		}
		if st.Needs != 0 && (moved || t.Delta.Touches(outline.IsPath)) {
			if view := t.Analyzer.MayBeShadowed(text, lexing); view != "" {
				return errMayBeShadowed(view)
			}
		}
		moved = moved || SetsPath(st)
	}
	return nil
}

var errTemporaryNamesake = failure.Explained(failure.New(failure.CodeUnsupported, "a relation that may be temporary cannot have the name of this system view"),
	"The statement did not run. The proxy answers for that view.", "Choose another name.")

func errMayBeShadowed(view string) *wire.Error {
	return failure.Explained(failure.New(failure.CodeUnsupported, `cannot tell which relation "%s" is`, view),
		"The statement did not run. A user's relation has the system view's name, and the transaction has changed search_path.", "Give its schema.")
}
