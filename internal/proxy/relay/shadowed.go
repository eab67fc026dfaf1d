package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The proxy replaces pg_locks and its like in a client's text, unless the session's search path leads to a user's relation of that
// name. It cannot tell that of a temporary relation, or of a path that is yet to be read back.

// checkShadowed refuses statements that would make a name mean either.
func (s *Session) checkShadowed(stmts []effects.Statement) flow.Step {
	w, a, moved := s.w, s.class.db.Analyzer(), false
	for i := range stmts {
		st := &stmts[i]
		if st.Traits&effects.MakesSystemName != 0 && ((st.Flags|w.flags)&effects.Acquires != 0 || s.pin&session.TemporaryObjects != 0 || s.leadsTo(s.searchPath(), "pg_temp")) {
			return flow.RefuseWith(errTemporaryNamesake)
		}
		if st.Needs != 0 && (moved || w.delta.Touches(outline.IsPath)) {
			if view := a.MayBeShadowed(w.judgement.Text(), s.told.Lexing); view != "" {
				return flow.RefuseWith(errMayBeShadowed(view))
			}
		}
		moved = moved || setsPath(st)
	}
	return flow.Step{}
}

var errTemporaryNamesake = failure.Explained(failure.New(failure.CodeUnsupported, "a relation that may be temporary cannot have the name of this system view"),
	"The statement did not run. The proxy answers for that view.", "Choose another name.")

func errMayBeShadowed(view string) *wire.Error {
	return failure.Explained(failure.New(failure.CodeUnsupported, `cannot tell which relation "%s" is`, view),
		"The statement did not run. A user's relation has the system view's name, and the transaction has changed search_path.", "Give its schema.")
}
