package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/shared/wire"
)

// A message whose code may call current_query() is sent as its client wrote it, or refused. So is a Query whose statements share the
// message's time across a place where it would be cut. The analysis leaves such a Query no such place. For EXECUTE, see executed.go.

var (
	errTextNeedsCut = failure.Explained(failure.New(failure.CodeUnsupported, "a query that may read its own text or time cannot be run whole"),
		"The statement did not run. It may end a transaction that has run LISTEN or UNLISTEN, or run EXECUTE after one that has failed.", "Send one statement at a time.")
	errTextNeedsStandIn = failure.Explained(failure.New(failure.CodeUnsupported, "a query that may read its own text or time cannot be run as it is written"),
		"The statement did not run. It may call current_query() or statement_timestamp(), and needs a value that only the proxy has, such as pg_backend_pid(), pg_stat_activity, or currval from an earlier transaction.",
		"Read that value in a statement of its own, and pass it as a parameter.")
	errUnfollowed = failure.Explained(failure.New(failure.CodeUnsupported, "a query that may read its own text or time has a command that must be sent by itself"),
		"The query did not run. It may call current_query() or statement_timestamp(), and has a command for cursors or channels, DISCARD, PREPARE TRANSACTION, or a savepoint that is not both made and ended within it.", "Send one statement at a time.")
	errHiddenSavepoint = failure.Explained(failure.New(failure.CodeUnsupported, "LISTEN and UNLISTEN cannot follow a query that may call current_query() and leave a savepoint"),
		"The statement did not run. A rollback to that savepoint would not undo it.", "Send SAVEPOINT by itself, or end the transaction first.")
	errCommitNeedsText = failure.Explained(failure.New(failure.CodeUnsupported, "a deferred trigger that may call current_query() or statement_timestamp() needs a plain COMMIT"),
		"The transaction did not commit. Its COMMIT has AND CHAIN, or is one of several statements in a query.", "Roll back, and run it again with COMMIT sent by itself.")
)

// lexingOf is how a session's next text is analysed. A Query that has begun in pieces goes on so.
func lexingOf(s *Session) effects.Lexing {
	if c := &s.w.Script; s.backend == nil || c.Active() && c.Next() > 0 && c.Total() != 1 {
		return s.told.Lexing
	}
	return s.backend.triggers.Callers().Into(s.told.Lexing)
}

// checkText refuses statements that cannot go as they are written.
func (w *work) checkText(stmts []effects.Statement) flow.Step {
	switch {
	case !effects.ShowsText(stmts) && len(stmts) > 1 && stmts[len(stmts)-1].Tied && w.values.Keeps(): // a replay runs one at a time
		return flow.GiveUpWith(failure.NotReplayed(replay.HiddenClock))
	case !effects.ShowsText(stmts):
	case effects.AnyOf(stmts, effects.Unparsed) && w.delta.Any(session.Listened|session.Unlistened):
		return flow.RefuseWith(errTextNeedsCut)
	case len(stmts) > 1 && w.values.Keeps(), effects.AnyOf(stmts, effects.ReadsSequence) && w.values.Differs():
		return flow.GiveUpWith(failure.NotReplayed(replay.ShowsGenerated))
	}
	return flow.Step{}
}

// wouldLoseTrack reports whether a whole Query must be refused for what it may do to the cursors, channels and savepoints that the proxy keeps.
// One that an audit trigger keeps whole may leave a savepoint, as drivers do, and then bars LISTEN and UNLISTEN in its transaction.
func (s *Session) wouldLoseTrack(st *effects.Statement) bool {
	return st.Unfollowed && (st.ForTime || s.cursors.Any())
}

// showsText reports whether statements that are about to run must go as they are written.
func (s *Session) showsText(stmts []effects.Statement) bool {
	return effects.ShowsText(stmts) || len(stmts) == 1 && effects.ShowsText(s.executes(&stmts[0]))
}

// checkStandIns refuses statements that need one on their backend, and can have none. It follows enter, which settles the values of sequences that that has.
func (s *Session) checkStandIns(stmts []effects.Statement) flow.Step {
	if next := s.checkConnection(stmts); next.Kind != flow.Proceed || !s.showsText(stmts) {
		return next
	}
	replaced := effects.Replaced & (standin.MetFor(&s.settings, &s.class.logins) | effects.ComputedNames)
	lacked := func(oid uint32) bool {
		return s.sequences.Lacked(func(has uint32) bool {
			return (has == oid || oid == effects.AnyCurrval && has != session.Lastval) && !slices.Contains(s.w.delta.Advanced, has)
		})
	}
	if effects.Any(stmts, func(st *effects.Statement) bool { return st.Needs&replaced != 0 }) || effects.AsksForEarlier(stmts, lacked) {
		return flow.RefuseWith(errTextNeedsStandIn)
	}
	return flow.Step{}
}

// rewriteToRun is rewrite for statements that are about to run.
func (s *Session) rewriteToRun(text []byte, stmts []effects.Statement) *effects.Rewritten {
	if s.showsText(stmts) {
		return nil
	}
	return s.rewrite(text, stmts)
}

// textToBind returns what the backend must parse in place of a prepared statement, or nil. kept is a replay's text, if it has one.
func (s *Session) textToBind(kept []byte, st *session.Statement, stmts []effects.Statement) []byte {
	if kept == nil && st.Source != nil && !st.SQL && s.showsText(stmts) {
		return st.Source
	}
	return kept
}

// commitAsWritten returns the client's own COMMIT in place of the proxy's, if triggers are left to it.
func (s *Session) commitAsWritten(own *session.Statement) *session.Statement {
	if w := s.w; own == sqlCommit && w.closedBy != nil && !w.closedBy.Chain && w.leavesDeferred() && !w.Script.Several() {
		return s.r.own.Of(s.commandText())
	}
	return own
}

// hidesCommitText reports whether a COMMIT cannot go as it is written, though such a trigger may ask for it.
func (w *work) hidesCommitText(st *effects.Statement) bool {
	return w.triggers.ReadQueryText() && st.Kind == effects.Commit && w.Status() != wire.Failed && (st.Chain || w.Script.Several())
}

// choosesIsolationAhead runs a SET TRANSACTION that begins such a Query by itself too, since what the proxy sends ahead of the whole may take
// the block's snapshot. The server accepts the same level again after that. If it returns false, the session is parked or the request has failed.
func (s *Session) choosesIsolationAhead(st *effects.Statement) bool {
	w, c := s.w, &s.w.Script
	if !st.ShowsText || st.Isolation == effects.DefaultIsolation || !w.HasBlock() || w.Amended() || w.Status() == wire.Failed || !effects.StartsWith(c.Query(), "set") {
		return true
	}
	if !s.enter(c.Query(), nil, nil) {
		return false
	}
	first := sqltext.Split(c.Text(), s.told.Lexing, nil)[0]
	w.FollowOptions(st)
	s.run(s.r.own.Of(c.Text()[first.Start:first.End]), exchange.Support)
	return true
}
