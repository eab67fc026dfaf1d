package relay

import (
	"cmp"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/ruling"
	"holdfast/internal/proxy/relay/samevalues"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// An attempt that cannot go on is thrown away. Its transaction then starts over, or fails.

// rewind runs the transaction again from its start, if it still has that.
func (s *Session) rewind() {
	w := s.w
	if bar := ruling.RewindBar(&w.journal, &w.basis); bar != nil {
		s.failFrozen(bar)
		return
	}
	s.reset()
	w.history.Recover()
	s.wake()
}

// reset throws the attempt away, and goes back to where the transaction began.
func (s *Session) reset() {
	w := s.w
	w.cancel.Restart(w.clock.Began())
	s.undoDiscard()
	if w.journal.Told() {
		w.history.NoteMade(w.doubts.MadeSoFar())
	}
	if len(w.delta.Advanced) > 0 || w.overran && !w.displacement.Signalled() {
		s.forgetBackendsValues() // no rollback takes a draw back, and a stacked write's may be by a definition that is new
	}
	w.history.ThrowAway(&w.delta, w.executed, w.journal.Told())
	w.caughtUp.Over()
	w.forgetAttempt()
	w.basis.Restart()
	w.out.Discard()
	w.takeBackParameters()
	w.portals.KeepLocal(&w.startPortal)
	s.cursors.Rewind()
	samevalues.Rewind(&w.values, &w.journal)
	w.journal.Rewind()
	s.saveTold() // the client may have heard of some in this very turn
	s.statements.Undo(0)
}

// withdraw gives the attempt up, and reports whether it is proven to have left nothing.
// If not, the client has been told what is known instead. fatal ends the session after that.
func (s *Session) withdraw(fatal *wire.Error) bool {
	c := &s.w.commit
	if b := s.backend; b != nil && s.w.flight.Pending() > 0 && !c.Covered() { // it must be stopped before its client is told
		s.doom.Seal(fatal)
		b.lose(nil)
		return false
	}
	s.freeze()
	if c.GiveUp(); c.LeftNothing() {
		return true
	}
	s.r.counters.InDoubt++
	s.r.counters.DoubtUnknown++
	s.decide(fatal)
	return false
}

// rerun starts over with a transaction that has had no effect.
func (s *Session) rerun() {
	if s.withdraw(nil) {
		s.setLocksAside()
		s.abandon()
		s.rewind()
	}
}

// rerunAlone is rerun on the primary, on a backend of its own.
func (s *Session) rerunAlone() {
	s.w.avoid.Note(placing.FailedBeside)
	s.r.counters.Reruns++
	s.rerun()
}

// diverged follows a replay that has not given what its client saw. One that the session's own
// timeout has cut short proves nothing, and starts over if it holds no lock that its client counts on.
func (s *Session) diverged() {
	if w := s.w; w.cutShort && w.journal.Verifying() && w.basis.Locks() == replay.Unlocked && s.movable() && !w.cancelled() && w.history.CutShort() {
		s.rerun()
		return
	}
	if w := s.w; w.journal.Verifying() && (s.movable() || s.maySetLocksAside()) && !w.cancelled() && w.values.Retry() {
		s.rerun()
		return
	}
	cause := s.w.values.Divergence()
	s.r.counters.Diverged++
	s.listUnreplayable(cause)
	s.fail(failure.NotReplayed(cause))
}

// fail gives up the transaction, and tells the client why.
func (s *Session) fail(e *wire.Error) {
	var fatal *wire.Error
	if e.Severity == wire.SeverityFatal {
		fatal = e
	}
	if w := s.w; w.started && !w.replica && w.commit.Ending() && s.w.mayHaveWrittenUnmarked(s.class.db) {
		w.commit.Run(replay.Risk{Reach: replay.Itself})
	}
	if s.withdraw(fatal) {
		s.failFrozen(e)
	}
}

func (s *Session) failFrozen(e *wire.Error) {
	w := s.w
	if !w.HasBlock() {
		e = failure.ForPrepared(e, w.query)
	}
	told := s.request.Word(e) // later requests get e itself, since they have committed nothing
	if told.Code == failure.CodeOutcomeUnknown {
		s.seen.SawPrimary(&s.r.frontier) // the client's next read may be to find out
	}
	f := ruling.Fail(e, told, s.told != nil, s.client.Torn())
	s.doom.Seal(f.Doom)
	if failure.ForWantOfAServer(told) && !w.HasBlock() && s.isClients() && placing.OnlySetsUp(w.query) {
		s.doom.Seal(failure.SetRefused)
	}
	if e = f.Error; f.Ends {
		s.end(e)
		return
	}
	if s.setLocksAside(); s.locks.OwesUnlock() || w.started && s.backend != nil && (s.pin != 0 || w.doubts.Opaque() || s.locks.CountedOn() || w.lostOutOfSight(false) != nil) {
		s.doom.Seal(cmp.Or(s.lostState(), leftover.Lost(session.AdvisoryLocks)))
	}
	if e.Code == failure.CodeOutcomeUnknown && s.statements.ChangedBySQL(len(w.frozen.Known())) {
		s.doom.Add(ruling.ErrStatementsLost)
	}
	if w.commit.Phase() != replay.Proven {
		s.undoDiscard()
	}
	s.loseSequences()
	if w.started || s.pin == 0 {
		s.abandon()
	}
	ran := w.started || w.history.Recovered() || w.journal.Verifying()
	if ran {
		s.statements.Undo(0)
		s.statements.Redo(w.frozen.Known())
	}
	w.frozen.GiveUp(w.placeAfterLoss(*w.frozen.Place(), w.frozen.Owed()))
	owed, asServer := w.frozen.Owed(), failure.ServerWouldGive(e) && !ran
	onlyRead := e.Code == failure.CodeSerialization && !w.frozen.Place().HasBlock() && !w.history.Acted() && !w.snapshot
	onlyRead = onlyRead || e.Cause == string(replay.SnapshotIsolation) && w.frozen.Place().HasBlock() && !owed && w.onlyReadItsSnapshot()
	over := w.lost.Weigh(&w.frozen.Place().Client, onlyRead)

	if w.commit.Phase() != replay.Proven {
		w.takeBackParameters()
	}
	if w.standAt(w.frozen.Place()); owed || !ran {
		s.dropUnnamedAfter(w.journal.In, w.Pos())
	}
	w.clock.EndWait()
	w.out.Discard()
	w.portals.KeepLocal(&w.portals)
	s.cursors.ForgetUntold()
	s.endJournal()
	s.listening.Settle()
	if !w.HasBlock() {
		s.leaveBlock(false)
	}
	if w.HasBlock() {
		w.lost.Lose(&w.Client, e, w.Skips() || over)
	}
	if asServer {
		w.lost.FailAsServer()
	}
	switch {
	case owed, asServer, !w.HasBlock() && (!ran || w.Script.Active() || w.Skips()):
		s.raise(e)
	case !w.HasBlock():
		w.lost.LoseImplicit(e)
	}
	s.wake()
}

// abandon leaves the backend, whatever is running on it.
func (s *Session) abandon() {
	w, b := s.w, s.backend
	if s.locks.BackendGivenUp(s.pin != 0, s.backend != nil); b == nil {
		s.setPin(0)
		return
	}
	started := w != nil && w.started
	running := started && w.flight.Asked() > 0 && b.queue.Front().s == s
	if started {
		s.leaveUnjudged()
	}
	switch {
	case s.pin != 0:
		b.reuse.Taint()
	case !started, w.seat.Followed() && len(b.users) > 1:
	case w.plan.Read(), w.onlyPrepared():
		s.endSegment()
	case w.flight.Pending() > 0 || w.epilogue.Begun() || w.flags&(effects.Holds|effects.Opaque) != 0 || w.holdings.text.ran:
		b.reuse.Taint()
	default:
		s.run(sqlRollback, exchange.Support)
		s.endSegment()
	}
	s.setPin(0)
	b.orphan(s)
	if running && s.closed && len(b.users) == 1 && !b.reuse.Tainted() {
		b.signal()
	}
	s.release()
}
