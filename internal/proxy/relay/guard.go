package relay

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The agent may let a transaction be replayed on condition that its statements use no row that some unseen commits made.

// needsGuard reports whether a statement that is being sent is subject to that.
func (w *work) needsGuard(st *effects.Statement) bool {
	return st.Guards != nil && w.basis.Suspects() != "" && w.journal.Verifying()
}

// withGuard returns the text to send for one such statement, which ends at a place in the input. For any other it returns rewritten, which may be nil.
// Only a request that has been answered gets a guard, so that no client can see the guard's error.
func (s *Session) withGuard(rewritten, own []byte, stmts []effects.Statement, lexing effects.Lexing, end int) []byte {
	w := s.w
	if w.hasGuard = nil; len(stmts) != 1 || !w.needsGuard(&stmts[0]) || end > w.answeredTo || stmts[0].ShowsText {
		return rewritten
	}
	if rewritten != nil {
		own = rewritten
	}
	text := generated.Guarded(own, lexing, stmts[0].Guards, w.basis.Suspects())
	if text == nil {
		return rewritten
	}
	w.hasGuard = &stmts[0]
	return text
}

// guardedBind is withCurrvals and withGuard for the Bind at the cursor, which must be executed before the next.
func (s *Session) guardedBind(rewritten []byte, stmts []effects.Statement) []byte {
	w := s.w
	if st := w.executing; rewritten == nil && st.Parsed != nil {
		rewritten = withCurrvals(s, func() []byte { return boundText(st) }, stmts, st.Parsed.Lexing)
	}
	if w.basis.Suspects() == "" {
		return rewritten
	}
	end := w.pos + wire.Size(w.unread())
	for msg := range wire.Messages(w.journal.In[end:]) {
		if end += len(msg); msg[0] == wire.Execute {
			return s.withGuard(rewritten, boundText(w.executing), stmts, w.executing.Parsed.Lexing, end)
		} else if msg[0] != wire.Describe {
			break
		}
	}
	w.hasGuard = nil
	return rewritten
}

// guardedPiece is the same for the next statements of a Query.
func (s *Session) guardedPiece(rewritten []byte, stmts []effects.Statement) []byte {
	if c := &s.w.script; rewritten == nil && c.sets == nil && c.msg[0] == wire.Query {
		rewritten = withCurrvals(s, func() []byte { return s.pieceText(c.next, c.next+len(stmts)) }, stmts, s.told.Lexing)
	}
	if s.w.basis.Suspects() == "" {
		return rewritten
	}
	return s.withGuard(rewritten, s.statementText(s.w.script.next), stmts, s.told.Lexing, s.w.pos)
}

// checkGuard follows a statement that is being executed.
func (w *work) checkGuard(st *effects.Statement) {
	if w.needsGuard(st) && w.hasGuard != st {
		w.basis.Unguarded()
	}
	w.hasGuard = nil
}
