package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A statement's changes to its session are noted at its Execute. But a domain's check
// runs at the Bind, and SQL's FETCH can run a named portal that no Execute ever does.

// noteUnexecuted follows a Bind. Unless the input goes on with its Execute, all that it may change is read back.
func (s *Session) noteUnexecuted(stmts []effects.Statement, bind, rest []byte) {
	if len(stmts) != 1 || effects.IsBare(&stmts[0]) || s.w.skips(&stmts[0]) {
		return
	}
	st, portal := &stmts[0], wire.Body(bind)
	if body := s.executes(st); body != nil {
		st, bind = &body[0], nil
	}
	if !changesSettings(st) || st.Flags&effects.Unparsed != 0 || s.class.db.Analyzer().Builtin() || outline.ExecutesNext(portal.String(), rest) {
		return
	}
	s.customs().NoteUnexecuted(st, bind)
}

// noteFetchedPortals follows a statement that may run one. What cannot be read back stays with the backend.
func (w *work) noteFetchedPortals() {
	for _, p := range w.portals.Named() {
		if effects.AnyOf(p.Query.Statements, effects.Opaque) {
			w.doubts.LoseTrack()
		}
	}
}

func changesSettings(st *effects.Statement) bool {
	return st.Flags&effects.Opaque != 0 || st.Splices || st.Traits&effects.SetsUnnamed != 0 ||
		slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !set.Local })
}

// typesKeepSettings refuses a statement whose parameter has a type that its analysis does not know of,
// and whose check may change a setting. If it returns false, the session is waiting or the request has failed.
func (s *Session) typesKeepSettings(st *session.Statement, stmts []effects.Statement) bool {
	text := s.class.db.Analyzer().UseOfTypes(st.Types[min(2, len(st.Types)):])
	if text == nil || len(stmts) != 1 {
		return true
	}
	written := s.w.judgement.Text()
	q := s.analyze(text)
	if s.w.judgement.LookUp(written); q == nil {
		return false
	}
	types, own := &q.Statements[0], &stmts[0]
	if types.Flags&^own.Flags&effects.Opaque != 0 || slices.ContainsFunc(types.Sets, func(set effects.Setting) bool { return !set.Local && !slices.Contains(own.Sets, set) }) {
		s.refuse(errTypeSets)
		return false
	}
	return true
}

var errTypeSets = failure.Explained(failure.New(failure.CodeUnsupported, "the check of a parameter's type may change the session"),
	"The statement did not run. Only its Parse message names that type.", "Cast the parameter to it in the statement.")
