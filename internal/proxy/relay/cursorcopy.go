package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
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
	c.Read((*sender)(s))
}

// checkCursorCopy comes before the commit, which closes a cursor that has been copied whole.
func (w *work) checkCursorCopy() flow.Step {
	if w.flight.Pending() > 0 {
		return flow.WaitUntil(flow.ForReplies)
	}
	w.ruleOut(effects.Holds | effects.Acquires | effects.ForceMarker)
	return flow.If(!w.holdings.cursor.Finish(), flow.RestartWithCursor)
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
	text := w.judgement.Text()
	if w.Script.Active() {
		text = w.Script.Text()
	}
	return ahead || s.cursors.NamedIn(text, bind) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Fetches && !st.RunsCode })
}

// checkCursors has such statements run on a backend that the session may keep.
func (s *Session) checkCursors(stmts []effects.Statement, bind []byte) flow.Step {
	switch w := s.w; {
	case !s.returnsCursors(stmts, bind, !w.started):
	case w.plan.Read():
		return flow.Step{Kind: flow.RestartAsWrite}
	case w.plan.LoneWrite() && !w.avoid.Stacks():
		return flow.Step{Kind: flow.RestartUnstacked}
	case !s.mayPin():
		return flow.WaitUntil(flow.ForPin)
	}
	return flow.Step{}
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
	s.cursors.Return((*sender)(s), role, &s.r.cursors, ahead)
	if ahead {
		s.run(sqlCommit, role)
		s.w.flight.Committed()
	} else {
		s.w.delta.Append(session.LentCursors, "")
	}
	s.setPin(s.pin | session.HeldCursors)
	s.w.mayHaveDone(effects.Holds)
	s.backend.reuse.Soil(&s.user)
}
