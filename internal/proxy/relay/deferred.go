package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/effects"
)

// Deferred triggers are fired ahead of the marker; see commit.Triggers.

func (w *work) mayDefer() bool       { return commit.MayDefer(w.flags) }
func (w *work) leavesDeferred() bool { return commit.LeavesDeferred(w.flags, w.exposures.Exposed()) }

// defersText reports whether those may splice free text, which can change the session's statements.
func (w *work) defersText() bool { return w.doubts.RunsLate() && w.holdings.text.ran }

// firesText reports whether st is a SET CONSTRAINTS, which may run those at once.
func (w *work) firesText(st *effects.Statement) bool {
	return commit.SetsConstraints(st) && w.defersText()
}

// fireDeferred runs them once, as a commit would, which is without a statement_timeout.
func (s *Session) fireDeferred() {
	w := s.w
	if !w.triggers.Fire() {
		return
	}
	if !w.inBlock() {
		s.wrap(block.ForTriggers) // or the server would log a warning for each of the two
	}
	s.run(commit.LiftLimit, exchange.Closing)
	if !w.defersText() {
		s.run(sqlFireDeferred, exchange.Closing)
		return
	}
	s.watchStatements()
	s.run(sqlFireDeferred, exchange.Closing)
	s.backend.statements.Doubt()
}

// mayLackNotices reports whether such triggers were left to a commit whose reply has not come.
func (w *work) mayLackNotices() bool {
	return w.triggers.RaiseNotices() && !w.triggers.Fired() && w.flight.Pending() > 0
}

// awaitsTriggers reports whether the commit waits for them. It does for those that may raise notices, which the WAL could not bring back.
func (w *work) awaitsTriggers() bool {
	return w.triggers.RaiseNotices() && !w.leavesDeferred() && !w.erred
}
