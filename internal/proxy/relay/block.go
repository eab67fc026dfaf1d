package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// wrap opens a block of the proxy's own.
func (s *Session) wrap(why block.Backend) {
	role := exchange.Support
	if s.w.backendBlock.Wrap(why); why == block.ForTriggers {
		role = exchange.Closing
	}
	s.run(sqlBegin, role)
}

// inBlock reports whether the client's statements run in a block, its own or the proxy's.
func (w *work) inBlock() bool { return w.HasBlock() || w.backendBlock.Wrapped() }

// inLostBlock reports whether the client is in a block that no server has any more, by an error of the proxy's.
func (w *work) inLostBlock() bool { return w.lost.Holds(&w.Client) }

var sqlRollbackAndChain = session.Own("ROLLBACK AND CHAIN")

// readChain asks what AND CHAIN hands on, ahead of the transaction's end.
func (s *Session) readChain(commits bool) {
	if !commits && s.w.delta.HasSavepoint() {
		s.closeBlock(sqlRollbackAndChain) // a failed block answers no query, and a savepoint's choices do not outlast it
	}
	setbatch.Read((*sender)(s), block.Characteristics[:], exchange.Closing)
	s.flush() // the commit may be the last that the backend does
}

// placeAfterLoss takes the results of clientsPlace, and returns them for a transaction that will not go on.
func (w *work) placeAfterLoss(live cursor, owed bool) (cursor, bool) {
	return w.awaited.AfterLoss(live, owed, &w.checkpoint, w.journal.In, !w.history.Acted() && w.closedBy == nil && w.commit.Token == 0)
}

// notePrepared follows the Parse or Describe at the cursor, of size n; see dialogue.Unheard.
func (s *Session) notePrepared(q *effects.Query, text []byte, n int) {
	if w := s.w; w.lost.Untold() || w.HasBlock() && (w.executed || w.history.RanBefore()) && w.lost.Cause() == nil && !w.journal.Verifying() {
		s.unheard = s.unheard.Prepared(q, text, w.unread(), n)
	}
}

// repeatsLoss follows statements that are about to run, and reports whether it has refused them.
func (s *Session) repeatsLoss(q *effects.Query, stmts []effects.Statement) bool {
	u, w := s.unheard, s.w
	if u == nil || w.journal.Verifying() {
		return false
	}
	echo := u.Meet(q, stmts, &w.cursor, w.lost.Cause() != nil)
	if echo == dialogue.Lapses {
		s.unheard = nil
	} else if echo == dialogue.Repeats && s.caughtUp() {
		s.unheard = nil
		s.refuse(u.Loss)
	}
	return echo == dialogue.Repeats
}

// joinsPipeline comes ahead of a script's first piece. If it returns false, the session waits for earlier replies.
func (s *Session) joinsPipeline() bool {
	w, single := s.w, len(s.w.Script.Query().Statements) <= 1
	if !single {
		w.backendBlock.MeetLongerQuery()
	}
	if !single || !w.flight.Implicit() && !w.pipeline.Completed() || w.inBlock() || !block.HasPipelines(s.told) {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.pipeline.Completed() {
		s.wrap(block.UntilSync)
	}
	return true
}

// comesFirst precedes the Bind of a statement that a block would change. If only a loan of the proxy's has run
// ahead of it, the batch starts over without any. If it returns false, the session is waiting or has done that.
func (s *Session) comesFirst(stmts []effects.Statement) bool {
	w := s.w
	lent := w.delta.Any(session.Lent) && effects.AnyOf(stmts, effects.NeedsBlock|effects.OwnTransaction)
	bound := w.executed && !w.pipeline.Completed() && effects.AnyOf(stmts, effects.OwnTransaction) // so plans cannot be discarded in a transaction of their own
	if w.HasBlock() || w.givenAll || !lent && !bound {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.givenAll = !w.pipeline.Completed() && w.commit.Covered() && s.movable(); w.givenAll {
		s.rerun()
		return false
	}
	return true
}

// stillFirst is the last check before that Bind. The prelude has gone by an analysis that a change of the catalog may have overtaken,
// so that something has had to be run behind it. If it returns false, the batch has started over, for a prelude that has that too.
func (s *Session) stillFirst(stmts []effects.Statement) bool {
	w := s.w
	if !w.flight.Implicit() || w.executed || w.givenAll || !w.comesFirstInTransaction(stmts) || effects.AnyOf(stmts, effects.Unparsed) || !s.movable() {
		return true
	}
	w.givenAll = true
	s.rerun()
	return false
}

// readyStatus is for a ReadyForQuery.
func (w *work) readyStatus() byte {
	if w.backendBlock.StaysOpen() {
		return wire.InBlock
	}
	return w.lost.Status(&w.Client)
}
