package relay

import (
	"holdfast/internal/proxy/relay/custom"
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
	if !custom.ChangesSettings(st) || st.Flags&effects.Unparsed != 0 || s.class.db.Analyzer().Builtin() || outline.ExecutesNext(portal.String(), rest) {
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

// typesKeepSettings refuses a statement whose parameter has a type that its analysis does not know of,
// and whose check may change a setting. If it returns false, the session is waiting or the request has failed.
func (s *Session) typesKeepSettings(st *session.Statement, stmts []effects.Statement) bool {
	text := s.class.db.Analyzer().UseOfTypes(st.Types[min(2, len(st.Types)):])
	if text == nil || len(stmts) != 1 {
		return true
	}
	written := s.w.judgement.Text()
	q := s.analyze(text)
	s.w.judgement.LookUp(written)
	return q != nil && s.take(custom.CheckTypes(&q.Statements[0], &stmts[0]))
}
