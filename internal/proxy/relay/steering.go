package relay

import (
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// noteSteering follows statements that are being executed. inSight says that they are of the text that is running.
func (s *Session) noteSteering(stmts []effects.Statement, bind []byte, inSight bool) {
	if sight.MaySteer(stmts) {
		s.w.steering.Note(s.outline(), s.told.Lexing, stmts, bind, inSight)
	}
}

// sight returns the words by which the session's next statement is analysed. One that keeps its backend anyway has none.
func (s *Session) sight() string { return (*seeker)(s).words(false) }

// seeker is an effects.Seeker. Its words cover every search path that its attempt has had.
type seeker Session

func (k *seeker) Lexing() effects.Lexing { return k.told.Lexing }
func (k *seeker) Sight() string          { return k.words(true) }

// footprint returns the objects that a text of the attempt's may use. A change to any other costs it nothing.
func (k *seeker) footprint(q *effects.Query, text []byte) effects.Footprint {
	return k.class.db.Analyzer().Footprint(q, text, k)
}

func (k *seeker) words(forFootprint bool) string {
	s := (*Session)(k)
	w, db := s.w, s.class.db
	if w == nil || s.pin == session.Unnamed || w.doubts.Opaque() || w.doubts.Blind() {
		return ""
	}
	return w.steering.Words(s.outline(), &s.class.logins, db.config.Values()["search_path"], forFootprint)
}

// searchPath is empty if the session goes by the server's.
func (s *Session) searchPath() string { return s.class.logins.Standing(&s.settings, "search_path") }

// quick is Quick for the session's next statement, and costs nothing more unless the text is crowded.
func (s *Session) quick(text []byte) *effects.Query { return quickAs(s, text, lexingOf(s)) }

func quickAs(s *Session, text []byte, lexing effects.Lexing) *effects.Query {
	q := s.class.db.Analyzer().QuickFor(text, lexing, (*seeker)(s))
	if q != nil && q.Crowded {
		return s.class.db.Analyzer().Along(s.sight()).QuickFor(text, lexing, (*seeker)(s))
	}
	return q
}

// steeredFrom reports whether q may have left out what the session now finds.
func (s *Session) steeredFrom(q *effects.Query, text []byte) bool {
	uses := (*seeker)(s).footprint(q, text)
	return q.Narrowed() && !q.IsFor(s.sight()) || !uses.Holds()
}

// stillHolds reports whether a prepared statement's Query is the one to go by.
func (s *Session) stillHolds(st *session.Statement) bool {
	const cheap = 16 << 10
	s.w.steering.NoteTypes(s.class.db.Analyzer(), st.Types)
	return st.Analyzer == s.class.db.Analyzer() && !s.steeredFrom(st.Query, st.Written()) && (!st.Query.Crowded || len(st.Written()) > cheap || s.quick(st.Written()) == st.Query)
}

// checkShadowed refuses statements in which a system view's name could mean a user's relation.
func (s *Session) checkShadowed(stmts []effects.Statement) flow.Step {
	if !sight.MayShadow(stmts) {
		return flow.Step{}
	}
	if e := sight.Shadows(s.outline(), &s.class.logins, stmts, s.w.judgement.Text(), s.told.Lexing); e != nil {
		return flow.RefuseWith(e)
	}
	return flow.Step{}
}
