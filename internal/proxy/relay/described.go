package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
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
	if doubtColumns(s, st); w.changedShape != st {
		return true
	}
	if s.refuse(failure.ResultChanged); w.refusal != nil {
		w.changedShape = nil
	}
	return false
}

// doubtColumns has a backend that prepares a statement again describe it before it runs, if its names may have come to mean other objects.
// Otherwise it runs at once, and other columns cost the backend.
func doubtColumns(s *Session, st *session.Statement) {
	now := s.eagerSettings().Context
	if hasOwnNames(s) {
		now++
	}
	if now != st.Namespace {
		st.Namespace, st.Checked = now, 0
	}
}

// hasOwnNames reports whether a name may mean something else than in other sessions with the same settings.
func hasOwnNames(s *Session) bool {
	return s.mayHaveOwnObjects() || s.w.delta.Touches(outline.AffectsParsing)
}

var errExecutesCommand = failure.Explained(failure.New(failure.CodeUnsupported, "EXECUTE cannot run this prepared command"),
	"It was prepared with a Parse message, and it resets a setting or manages the transaction or the session.", "Run it with Bind and Execute messages, or send its text.")

// followedAlone reports whether the proxy has a part to play in a command, which it does only for one that is sent as such.
func followedAlone(st effects.Statement) bool {
	return st.Kind != effects.Plain || st.Flags&effects.ResetsAll != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return set.Reset })
}

// mirrorToRun gives the backend a statement of SQL's that is about to run. If it returns false, the session waits for its columns.
func (s *Session) mirrorToRun(name string, st *session.Statement) bool {
	if !st.SQL && slices.ContainsFunc(st.Query.Statements, followedAlone) {
		s.refuse(errExecutesCommand)
		return false
	}
	if !s.backend.statements.MirrorToRun((*preparing)(s), name, st, s.statements.Get([]byte(name))) || st.Checked == s.class.db.Changes() {
		return true
	}
	s.w.checking = st
	return s.caughtUp()
}
