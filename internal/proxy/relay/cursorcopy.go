package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// copyCursor follows statements that have just been sent.
func (s *Session) copyCursor(stmts []effects.Statement, text []byte) {
	if len(stmts) != 1 || !tenure.HoldsCursor(&stmts[0]) {
		return
	}
	w := s.w
	single := w.Script.Active() && len(w.Script.Query().Statements) == 1 && w.backendBlock.CommitsQuery() || !w.Script.Active() && bytes.HasPrefix(w.unread(), syncMessage)
	if !single || w.HasBlock() || w.holdings.Statements() != 1 || w.cursorUnfit || s.pin != 0 || s.locks.Any() || s.reported() != s.told || s.class.db.Analyzer().Builtin() {
		return
	}
	c := s.cursors.Copy(cursors.Declaration{Statement: &stmts[0], Text: text, Told: s.told, Settings: &s.settings}, &s.r.cursors, s.r.cfg.MaxMemory)
	if c == nil {
		return
	}
	w.holdings.cursor = c
	s.run(cursors.Scrolls, exchange.Closing, []byte(c.Name())).reads = exchange.CursorScrolls
	s.send(s.r.named(wire.Describe, 'P', c.Name()), exchange.Closing).reads = exchange.CursorRows
	s.send(c.Execute(), exchange.Closing).reads = exchange.CursorRows
}

// copiedCursor comes before the commit. If it returns false, the session is waiting or starts over.
func (s *Session) copiedCursor() bool {
	w, c := s.w, s.w.holdings.cursor
	if !c.Open() {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.flags &^= effects.Holds | effects.Acquires | effects.ForceMarker; !c.Finish() {
		s.declareAgain()
		return false
	}
	s.sendClose('P', c.Name(), exchange.Closing)
	return true
}

// declareAgain leaves the cursor to the backend.
func (s *Session) declareAgain() {
	s.r.cursors.Refuse(s.w.holdings.cursor)
	s.w.cursorUnfit = true
	s.rerun()
}

// sendRows has the backend read rows back into values, for a statement that begins as given. formats is the end of a Bind.
func (s *Session) sendRows(start string, result *session.Result, rows [][]byte, formats []byte, role exchange.Role) *expect {
	q := cursors.ReadBack(start, result, rows, formats, ownPortal)
	bind := func(once cursors.Once) {
		s.sendClose('S', cursors.RowsStatement, role) // an error may have left it
		s.send(once.Parse, role)
		s.send(once.Bind, role)
	}
	if q.MayHaveNulls {
		bind(cursors.SaveArrayNulls)
		s.carrying().Set("array_nulls", new("on"), true, role)
	}
	s.send(closeOwnPortal, role).reads = exchange.PortalClosed
	if bind(q.Once); q.MayHaveNulls {
		s.send(cursors.RestoreArrayNulls, role)
		s.sendClose('P', cursors.ArrayNullsPortal, role)
	}
	s.send(executeOwnPortal, role)
	s.send(closeOwnPortal, role).reads = exchange.PortalClosed
	s.sendClose('S', cursors.RowsStatement, role)
	return s.backend.queue.At(s.backend.queue.Len() - 3)
}

// returnsCursors reports whether statements need the session's cursors on its backend. A rollback would close those
// that are declared within a transaction, so there it passes over code that most likely has its own.
func (s *Session) returnsCursors(stmts []effects.Statement, bind []byte, ahead bool) bool {
	w := s.w
	if !s.cursors.OnlyHere() || len(stmts) == 0 || w.Status() == wire.Failed {
		return false
	}
	if _, _, flags := s.needsOf(stmts); !cursors.NeedBackend(slices.Concat(stmts, s.executes(&stmts[0])), flags) {
		return false
	}
	text := w.text
	if w.Script.Active() {
		text = w.Script.Text()
	}
	return ahead || s.cursors.NamedIn(text, bind) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Fetches && !st.RunsCode })
}

// checkCursors has such statements run on a backend that the session may keep.
func (s *Session) checkCursors(stmts []effects.Statement, bind []byte) step {
	switch w := s.w; {
	case !s.returnsCursors(stmts, bind, !w.started):
	case w.plan.Read():
		return step{kind: restartAsWrite}
	case w.plan.LoneWrite() && !w.avoid.Stacks():
		return step{kind: restartUnstacked}
	case !s.mayPin():
		return waitUntil(forPin)
	}
	return step{}
}

// returnCursors declares them on the backend, and so pins the session. Ahead of its transaction, no rollback can undo that.
func (s *Session) returnCursors(stmts []effects.Statement, bind []byte, ahead bool) {
	if !s.returnsCursors(stmts, bind, ahead) {
		return
	}
	role := exchange.Support
	if ahead {
		role = exchange.Prelude
		s.run(sqlBeginPrelude, role)
	}
	s.cursors.Return(&s.r.cursors, ahead, func(start string, c *session.Result, move []byte) {
		if s.sendRows(start, c, c.Rows, noParameters, role); move != nil {
			s.run(s.r.control(move), role)
		}
	})
	if ahead {
		s.run(sqlCommit, role)
		s.w.flight.Committed()
	} else {
		s.w.delta.Append(session.LentCursors, "")
	}
	s.setPin(s.pin | session.HeldCursors)
	s.w.flags |= effects.Holds
	s.backend.reuse.Soil(&s.user)
}
