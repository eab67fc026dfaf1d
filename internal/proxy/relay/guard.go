package relay

import (
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// withGuard returns the text to send for statements that end at a place in the input, or nil for their own.
func (w *work) withGuard(rewritten, own []byte, stmts []effects.Statement, lexing effects.Lexing, end int) []byte {
	return w.tenure.WithGuard(stmts, tenure.Text{Own: own, Rewritten: rewritten, Lexing: lexing, Answered: end <= w.answeredTo}, &w.basis, w.journal.Verifying())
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
	end := w.Pos() + wire.Size(w.unread())
	for msg := range wire.Messages(w.journal.In[end:]) {
		if end += len(msg); msg[0] == wire.Execute {
			return s.w.withGuard(rewritten, boundText(w.executing), stmts, w.executing.Parsed.Lexing, end)
		} else if msg[0] != wire.Describe {
			break
		}
	}
	w.tenure.BoundUnguarded()
	return rewritten
}

// guardedPiece is the same for the next statements of a Query.
func (s *Session) guardedPiece(rewritten []byte, stmts []effects.Statement) []byte {
	if c := &s.w.Script; rewritten == nil && c.Sets() == nil && c.Message()[0] == wire.Query {
		rewritten = withCurrvals(s, func() []byte { return s.w.Script.PieceText(c.Next(), c.Next()+len(stmts), s.told.Lexing) }, stmts, s.told.Lexing)
	}
	if s.w.basis.Suspects() == "" {
		return rewritten
	}
	return s.w.withGuard(rewritten, s.statementText(s.w.Script.Next()), stmts, s.told.Lexing, s.w.Pos())
}
