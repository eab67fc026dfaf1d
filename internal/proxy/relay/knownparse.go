package relay

import (
	"bytes"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// questionOf returns the prepared.Context.Question of the Parse at the cursor, or zero
// unless its transaction only prepares statements, and every change to what it names would have been announced.
func questionOf(s *Session, name []byte, draft *session.Statement, q *effects.Query) uint64 {
	w, db := s.w, s.class.db
	if w.HasBlock() || w.executed || !frontend.OnlyPrepares(w.unread()) || w.delta.Len() > 0 || s.mayHaveOwnObjects() || s.class.logins.Private() {
		return 0
	}
	if len(name) == 0 && describeBehind(s, name) == 0 { // it might be described later, under other settings
		return 0
	}
	if a := db.Analyzer(); !db.Watched() || !db.Whole() || a.Untriggered() || a.Builtin() || len(q.Lacks()) > 0 ||
		!db.Changing().Empty() && q.DependsOn(db.Changing()) || !db.Coming().Empty() && q.DependsOn(db.Coming()) {
		return 0
	}
	return s.parsing().Question(draft, q, db.Changes())
}

// answersParse reports whether it has answered that Parse, and the Describe that follows, by an earlier description.
func answersParse(s *Session, name []byte, draft *session.Statement, q *effects.Query, question uint64) bool {
	w := s.w
	known, has := s.r.descriptions.Get(s.class, question, s.r.now)
	if !has || w.started || s.backend != nil || w.journal.Verifying() || w.lost.Cause() != nil || s.doom.Cause() != nil || s.checkGate(true).Kind != flow.Proceed {
		return false
	}
	st := s.newStatement(draft, q, len(name) > 0, true)
	known.Presume(st, s.class.db.Changes())
	s.statements.Put(string(name), st)
	s.noteParsing(st)
	w.forgetRoute()
	describe := describeBehind(s, name)
	w.Consume(wire.Size(w.unread()) + describe)
	if w.out.Reply(wire.ParseComplete); describe > 0 {
		w.out.Add(known.Append(s.r.scratch.Empty()))
	}
	s.deliverLocal()
	return true
}

// describeBehind returns the size of the statement's Describe, if that follows the Parse at the cursor.
func describeBehind(s *Session, name []byte) int {
	input := s.w.unread()
	if describe := s.r.scratch.Named(wire.Describe, 'S', string(name)); bytes.HasPrefix(input[wire.Size(input):], describe) {
		return len(describe)
	}
	return 0
}
