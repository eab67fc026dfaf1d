package relay

import (
	"bytes"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A driver may prepare a statement only to learn its types, and drop the error that a lost
// block gives it. psqlODBC then rolls back by itself, and runs the statement as the first of a
// new block, which would commit the second half of the lost one. A client that has heard
// seldom starts there, so that statement gets the error again. So does any Query there, since
// the driver may have written the values into it, if the Parse came by itself as psqlODBC's do.
//
// With autocommit on, the driver runs it outside any block. An application that has heard may well
// write there, so this is only for such a Parse, and a Query must begin
// as the statement does. A read is answered, and leaves the error to the next write or COMMIT.

// Unheard is a statement that was prepared, and not run, in a block that had begun its work. It moves with its session.
type Unheard struct {
	Shape  string
	Start  []byte      // of its text, up to any parameter
	Alone  bool        // in its request, as libpq sends it
	Loss   *wire.Error // which its preparation was given
	WentOn bool        // it was a read, and has since run outside a block
}

// notePrepared follows the Parse or Describe at the cursor, of size n.
func (s *Session) notePrepared(q *effects.Query, text []byte, n int) {
	const longestStart = 64
	w := s.w
	if !w.untold && (!w.block || !w.executed && !w.ran || w.lost != nil || w.journal.Verifying()) {
		return
	}
	rest := w.unread()[n:]
	alone := len(rest) == 0 || rest[0] == wire.Sync
	if u := s.unheard; u != nil && u.Shape == q.Shape && w.unread()[0] == wire.Describe {
		alone = alone && u.Alone // it has followed its Parse
	}
	if size := wire.Size(rest); size > 0 && size < len(rest) && rest[0] == wire.Describe {
		rest = rest[size:]
	}
	if s.unheard == nil || s.unheard.Loss == nil {
		if s.unheard = nil; len(rest) == 0 || rest[0] != wire.Bind {
			start, _, _ := bytes.Cut(text[:min(len(text), longestStart)], []byte("$"))
			s.unheard = &Unheard{Shape: q.Shape, Start: bytes.Clone(bytes.TrimSpace(start)), Alone: alone}
		}
	}
}

// noteLoss follows the error that ends a block.
func (s *Session) noteLoss(e *wire.Error) {
	if s.unheard != nil && s.unheard.Loss == nil {
		s.unheard.Loss = e
	}
}

// repeatsLoss follows statements that are about to run, and reports whether it has refused them.
func (s *Session) repeatsLoss(q *effects.Query, stmts []effects.Statement) bool {
	u, w := s.unheard, s.w
	if u == nil || w.journal.Verifying() {
		return false
	}
	commits := u.WentOn && !w.block && len(stmts) == 1 && stmts[0].Kind == effects.Commit // the application takes its block for open
	if u.Loss != nil && len(stmts) == 1 && stmts[0].Kind != effects.Plain && !commits {
		return false
	}
	goesOn := u.Shape == q.Shape || u.Alone && w.script.active && (w.block || w.script.msg[0] == wire.Query && bytes.Contains(w.script.text(), u.Start))
	if u.WentOn {
		goesOn = !w.block
	}
	switch {
	case u.Loss == nil || w.lost != nil || !goesOn || !w.block && !u.Alone:
		s.unheard = nil
		return false
	case !w.block && !commits && !effects.AnyOf(stmts, effects.Writes):
		u.WentOn = true
		return false
	}
	if s.caughtUp() {
		s.unheard = nil
		s.refuse(u.Loss)
	}
	return true
}
