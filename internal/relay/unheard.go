package relay

import (
	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// A driver may prepare a statement only to learn its types, and drop the error that a lost
// block gives it. psqlODBC then rolls back by itself, and runs the statement as the first of a
// new block, which would commit the second half of the lost one. A client that has heard
// seldom starts there, so that statement gets the error again. So does any Query there, since
// the driver may have written the values into it.

// unheard is a statement that was prepared, and not run, in a block that had begun its work.
type unheard struct {
	shape uint64
	loss  *wire.Error // which its preparation was given
}

// notePrepared follows the Parse or Describe at the cursor, of size n.
func (s *Session) notePrepared(q *effects.Query, n int) {
	w := s.w
	if !w.untold && (!w.block || !w.executed && !w.ran || w.lost != nil || w.journal.Verifying()) {
		return
	}
	rest := w.unread()[n:]
	if size := wire.Size(rest); size > 0 && size < len(rest) && rest[0] == wire.Describe {
		rest = rest[size:]
	}
	if s.unheard == nil || s.unheard.loss == nil {
		if s.unheard = nil; len(rest) == 0 || rest[0] != wire.Bind {
			s.unheard = &unheard{shape: q.ShapeID}
		}
	}
}

// noteLoss follows the error that ends a block.
func (s *Session) noteLoss(e *wire.Error) {
	if s.unheard != nil && s.unheard.loss == nil {
		s.unheard.loss = e
	}
}

// repeatsLoss follows statements that are about to run, and reports whether it has refused them.
func (s *Session) repeatsLoss(q *effects.Query, stmts []effects.Statement) bool {
	u := s.unheard
	if u == nil || s.w.journal.Verifying() || u.loss != nil && len(stmts) == 1 && stmts[0].Kind != effects.Plain {
		return false
	}
	if u.loss == nil || u.shape != q.ShapeID && !s.w.script.active || s.w.lost != nil || !s.w.block {
		s.unheard = nil
		return false
	}
	if s.caughtUp() {
		s.unheard = nil
		s.refuse(u.loss)
	}
	return true
}
