package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// signNotifications comes before each statement that may notify, since a savepoint can undo it. The server drops repeats.
func (s *Session) signNotifications(stmts []effects.Statement) {
	if s.class.db.Analyzer().Builtin() {
		return
	}
	w := s.w
	lone := !w.inBlock() && w.Script.Active() && len(w.Script.Query().Statements) == 1 && !effects.AnyOf(stmts, effects.Unparsed)
	st, args, command := w.signed.Sign(s.key.PID, w.snapshotTaken || lone || effects.TakesSnapshot(&stmts[0]))
	if st == nil {
		st = s.r.control(command)
	}
	s.run(st, exchange.Support, args...)
}

// endNotifications comes before the commit.
func (s *Session) endNotifications() {
	if !s.w.signed.Begun() {
		return
	}
	if s.w.leavesDeferred() && s.w.holdings.unsure&control.NoNotification != 0 {
		s.w.signed.PutOff()
		return
	}
	if s.w.flags&effects.Deferred != 0 && !s.w.leavesDeferred() {
		s.run(sqlFireDeferred, exchange.Closing)
	}
	st, args := s.w.signed.SignOff(s.copiesRecord())
	s.run(st, exchange.Closing, args...)
	s.w.holdings.unsure |= control.NoNotification // a claim must find each commit that its hub may have heard of
}

// endNotificationsAfter follows a commit that could not have that last, before another session has the backend.
func (s *Session) endNotificationsAfter() {
	if w := s.w; w.signed.Owes() && (!w.commit.Failed() || w.commit.ByItself()) {
		s.run(listen.SignOffAfter, exchange.Epilogue)
	}
}
