package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/shared/effects"
)

// signNotifications comes before each statement that may notify, since a savepoint can undo it. The server drops repeats.
func (s *Session) signNotifications(stmts []effects.Statement) {
	if s.class.db.Analyzer().Builtin() {
		return
	}
	w := s.w
	lone := !w.inBlock() && w.Script.Active() && len(w.Script.Query().Statements) == 1 && !effects.AnyOf(stmts, effects.Unparsed)
	w.signed.Sign((*sender)(s), s.key.PID, w.snapshotTaken || lone || effects.TakesSnapshot(&stmts[0]))
}

// endNotifications comes before the commit.
func (s *Session) endNotifications() {
	if !s.w.signed.Begun() {
		return
	}
	if s.w.leavesDeferred() && s.w.holdings.MayNotifyUnseen() {
		s.w.signed.PutOff()
		return
	}
	if s.w.flags&effects.Deferred != 0 && !s.w.leavesDeferred() {
		s.run(sqlFireDeferred, exchange.Closing)
	}
	s.w.signed.SignOff((*sender)(s), s.w.holdings.SignOff(s.class.db.Name(), &s.r.cfg.AuthorKey))
}

// nameCommit comes when nothing more can notify. It tells the hubs of a commit whose stored code may have.
func (s *Session) nameCommit() {
	if w := s.w; w.holdings.CodeMayNotify() && !w.signed.Begun() && w.flags&effects.Acquires == 0 && s.r.signOffs.Name(&w.named, s.r.now) { // a held cursor runs in the commit
		w.signed.SignOff((*sender)(s), nil)
	}
}

// copyNotification follows the first execution of a statement that notifies.
func (s *Session) copyNotification(st *effects.Statement, text, bind []byte, types []uint32, lexing effects.Lexing) {
	s.w.holdings.Copies.Add(st, text, bind, types, lexing, listen.Notifier{PID: s.key.PID, UTF8: s.told.Lexing.Encoding == "UTF8" && s.reported() == s.told})
}
