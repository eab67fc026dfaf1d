package relay

import (
	"cmp"
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/interruption"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/reported"
	"holdfast/internal/proxy/relay/ruling"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// lose gives up a backend and has its sessions recover. cause is the FATAL
// that the server sent, if any. It is nothing to those who were waiting their turn there.
func (b *Backend) lose(cause *wire.Error) {
	if b.State >= pool.Closing {
		return
	}
	if b.State != pool.Dialing {
		b.r.counters.BackendsLost++
	}
	served := b.served()
	for _, s := range b.evacuate() {
		if s == served {
			s.interrupted(b, cause)
		} else {
			s.interrupted(b, nil)
		}
	}
}

// served returns the session that the backend is working or waiting for, if any. Once it has answered everything,
// that is the last one that sent anything. Those ahead of it are done with the backend, though they may not have left it yet.
func (b *Backend) served() *Session {
	if b.queue.Len() > 0 && b.queue.Front().reads != exchange.SignOfLife {
		return b.queue.Front().s
	}
	for i, s := range slices.Backward(b.users) {
		if i == 0 || s.w != nil && s.w.started {
			return s
		}
	}
	return nil
}

// turnedAway gives up a backend that had ended before it read any of the first request.
func (b *Backend) turnedAway() {
	b.r.counters.BackendsLost++
	first := b.served()
	for _, s := range b.evacuate() {
		if s != first || s.closed {
			s.interrupted(b, nil)
			continue
		}
		s.w.history.TurnedAway()
		s.w.commit.Skip()
		s.rerun()
	}
}

// misfit gives up a backend that has refused a message of the proxy's own
// before the client's request could run.
func (b *Backend) misfit(culprit *Session, e *expect, err *wire.Error) {
	for _, s := range b.evacuate() {
		switch w, bystander := s.w, s != culprit || e.role != exchange.Prelude; {
		case s.closed:
		case bystander && (w == nil || !w.plan.Read()):
			s.interrupted(b, nil) // its commit may be on its way
		case bystander:
			s.rerunAlone()
		case s.told == nil && err.Code != failure.CodeCanceled && !s.metAnothersSetting(err.Code):
			s.end(err)
		case s.pin != 0:
			s.end(leftover.Lost(s.pin))
		case err.Code == failure.CodeCanceled && w.commit.Phase() <= replay.Marked:
			s.preludeCancelled(err)
		case w.commit.Phase() > replay.Marked || !w.history.Misfit():
			s.end(failure.StateLost(replay.SessionSettings, "the server refuses one of its settings: "+err.Message))
		default:
			w.avoid.Note(placing.Unfit)
			w.commit.Skip()
			s.rerun()
		}
	}
}

// preludeCancelled follows a timeout or a cancel, which says nothing about the session's settings. The timeout
// may be one that another session has left there. So the request gets the error only when its own time is up.
func (s *Session) preludeCancelled(err *wire.Error) {
	w := s.w
	w.commit.Skip()
	limit := cmp.Or(s.class.logins.Timeout(&s.settings, "statement_timeout"), s.r.holdLimit())
	if w.history.PreludeCancelled(s.r.now-cmp.Or(w.clock.Began(), w.since) >= min(limit, s.r.holdLimit())) {
		w.avoid.Note(placing.Unfit)
		s.rerun()
	} else {
		s.fail(failure.New(err.Code, "%s", err.Message))
	}
}

// silentReplica is how long a read can have waited for a replica that has stopped, before that is noticed.
const silentReplica = 1500 * time.Millisecond

// interrupted starts the recovery of a session whose backend is gone.
func (s *Session) interrupted(b *Backend, cause *wire.Error) {
	r, w := s.r, s.w
	if s.hub != nil && !s.closed {
		s.hub.noteGap(b)
	}
	switch {
	case s.closed, w != nil && s.endedItself(cause):
		return
	case w != nil && w.started:
		if s.onlyAwaitsLock() {
			w.history.OnlyWaited()
		}
		s.claimLocks(b)
	case s.pin != 0 && s.claimLocks(b):
		if w != nil && w.wait == flow.ForRoom {
			s.wake()
		}
		return
	case s.pin != 0 && s.request.UnderWay() && s.request.PartlyDone():
		s.doom.Seal(leftover.Lost(s.pin))
		s.setPin(0)
		return
	case s.pin != 0:
		s.end(leftover.Lost(s.pin))
		return
	default:
		s.wake()
		return
	}
	s.freeze()
	if s.doubtLocks(b); b.replica {
		s.timing().NoteWait(min(r.now-max(b.Progress, w.sentAt), silentReplica))
	}
	s.timing().LimitRecovery(w.owesClient(), &w.hold)
	if !b.replica && s.w.mayHaveWrittenUnmarked(s.class.db) {
		w.commit.Run(replay.Risk{Reach: replay.Itself})
	}
	w.commit.Lose()
	w.out.Withdraw()
	if b.replica {
		w.avoid.Note(placing.ReplicaLost)
	}
	if b.replica || w.commit.Phase() == replay.Proven || b.id.Epoch != r.view.Epoch && b.id.Node != r.view.Primary && !ruling.NeedsVerdict(&w.commit, &w.basis) {
		s.decide(nil)
		return
	}
	s.resolve(b.id, ruling.Meant(cause, func() bool {
		return w.hold.Waiting() || w.wait == flow.ForPrimary || w.backendBlock == block.ToRollBack || !w.HasBlock() && !w.backendBlock.StaysOpen() ||
			w.reprieve.Grant(w.hold.Last(), r.cfg.Hold, s.readyAt, r.now)
	}))
}

// mayHaveWrittenUnmarked reports whether what was sent as a read may have run a new definition of a function, and committed.
func (w *work) mayHaveWrittenUnmarked(db *database) bool {
	switch {
	case !w.history.Unmarked() || w.HasBlock() || w.commit.Token != 0:
		return false
	case w.released != nil: // it has been judged again
		return w.flags&effects.Writes != 0
	}
	return slices.ContainsFunc(w.judgement.Relied(), func(on judgement.Relied) bool {
		uses := on.Footprint(db.Copy)
		return on.Query().RunsCode() && (uses.Meets(db.Changing()) || uses.ChangedSince(w.firstJudged))
	})
}

// resolve has the backend fenced, and its commit judged if it has one.
func (s *Session) resolve(backend control.Backend, fatal *wire.Error) {
	w := s.w
	q := ruling.Ask(backend, fatal, &w.commit, w.released != nil, s.appendToken)
	w.tenure.AskAboutLocks(&q.Doubt, &w.basis, w.flags)
	waiting := s.park(flow.ForVerdict)
	s.fence(q.Doubt, q.MayCommit(&w.commit), func(v control.Verdict, err error) {
		if waiting.valid() {
			killed := q.Answered(v, err, &w.commit, &w.basis)
			s.guarded(func() { s.decide(killed) })
		}
	})
}

// giveUpVerdict is for one that is late. The call for it has the same limit, but may not return on time.
func (s *Session) giveUpVerdict() {
	s.w.basis.Judge(false)
	s.decide(nil)
}

// freeze notes what the client knows, before the attempt is thrown away.
func (s *Session) freeze() {
	w := s.w
	if w.journal.Verifying() {
		return // it knows what it did when the replay began
	}
	w.tenure.WeighPortals(&w.basis, w.journal.Told(), w.commit.Ending() && w.flight.Asked() == 0)
	live, owed := w.clientsPlace()
	w.frozen = interruption.Freeze(live, owed, s.statements.Changes(w.out.Told))
}

// clientsPlace returns where the client would stand if the attempt were thrown away, and whether it awaits a reply to something before that.
func (w *work) clientsPlace() (live cursor, owed bool) {
	if w.journal.Verifying() {
		return *w.frozen.Place(), w.frozen.Owed()
	}
	live, owed = w.cursor, w.started && (w.flight.Asked() > 0 || w.out.Len() > 0 || w.commit.Ending())
	if owed {
		live.KnowOnly(w.awaited.Savepoint())
	}
	if w.closedBy != nil || w.atCommit {
		live.ReachEnd()
	} else if w.train.Joined() > 0 {
		live = w.checkpoint // only its first request can fail
	}
	return live, owed
}

// decide acts on an interrupted transaction. killed is the server's FATAL, if
// it ended the connection on purpose; the proxy does not undo that.
func (s *Session) decide(killed *wire.Error) {
	w, c := s.w, &s.w.commit
	if killed == nil && (s.awaitsClaim() || !s.judgedAfterLoss()) {
		return
	}
	c.GiveUp()
	w.basis.Blame(s.r.rounds.LostAt)
	lost := cmp.Or(killed, s.lostState())
	action, failure := ruling.Findings{
		ReplyKnown: w.flight.Asked() == 0 && s.backend == nil && !w.mayLackNotices() && !w.LacksChain(w.closedBy, &w.delta),
		Cancelled:  w.cancelled(), GoesOn: w.frozen.GoesOn(w.journal.In), Attempts: w.history.Replays(), Lost: lost,
		Bar: ruling.Bar(w.basis.Refusal(w.asRun()), s.r.now >= w.clock.Due() && !w.clientIdle(), func() *wire.Error { return memory.Exhausted(s.r.cfg.MaxMemory) }),
	}.Rule(c)
	s.abandon()
	s.doom.Seal(lost)
	if w.oweParameters(w.initial); c.Phase() == replay.Proven {
		w.out.Outlived()
		w.oweParameters(reported.IfCommitted(&w.delta, w.params, s.greeted, s.told))
		s.loseSequences()
		s.keepChanges(&session.Settings{})
	}
	switch {
	case action == replay.Acknowledge:
		w.backendBlock.Yield()
		s.conclude()
	case c.LeftNothing() && lost == nil && s.overAnyway():
	case failure != nil:
		s.failFrozen(failure)
	default:
		w.history.Replay()
		s.r.counters.Replays++
		s.rewind()
	}
}

// stakes is the session state that would go with the backend.
func (s *Session) stakes(mayHaveCommitted bool) ruling.Stakes {
	w := s.w
	return ruling.Stakes{
		MayHaveCommitted: mayHaveCommitted, Flags: w.flags, Pin: s.pin, Opaque: w.doubts.Opaque(), Blind: w.doubts.Blind(),
		MayHaveAcquired: w.flags&(effects.Acquires|effects.Holds) != 0 && !w.holdings.IsNothing() && w.holdings.MayHaveAcquired(w.flags, s.searchPath(), &w.delta),
		HasLocks:        s.locks.Any(), CountsOnLocks: s.locks.CountedOn(), OutOfSight: w.lostOutOfSight(mayHaveCommitted),
	}
}

// lostState names session state that has gone with the backend, if any has.
func (s *Session) lostState() *wire.Error {
	w := s.w
	switch lost := s.stakes(w.commit.Phase() != replay.Void).Holdings(); {
	case lost != nil:
		return lost
	case s.leftUnjudged():
		return judgement.ErrLeftState
	}
	return ruling.Changes(&w.commit, &w.delta)
}

// overAnyway finishes a transaction that had failed, was being rolled back or had nothing to commit,
// and reports whether it was one. There is no point in replaying it, unless it
// took a session lock, which a rollback leaves and the client will count on.
func (s *Session) overAnyway() bool {
	w := s.w
	switch {
	case w.journal.Verifying() || w.flight.Asked() > 0 || w.out.Unproven() && !w.draws.ShowsNone() || w.flags&effects.SessionLock != 0 || w.LacksChain(w.closedBy, &w.delta):
		return false
	case w.draws.Drew() && w.out.Len() > 0 && s.unsealed(w.draws.MayShow()):
		return false // its replies may show a value that the new primary will issue again
	case (w.closedBy != nil || w.backendBlock == block.ToRollBack && !w.overran) && w.commit.Failed():
		s.loseSequences()
		w.out.Outlived() // it was held for those values, if at all
		s.conclude()
	case w.closedBy != nil && (w.onlyReadItsSnapshot() || w.reads.OnlyLocked()):
		s.conclude()
	case w.Status() == wire.Failed && !w.frozen.Owed() && !w.delta.HasSavepoint():
		s.loseSequences()
		s.endJournal()
		s.wake()
	default:
		return false
	}
	return true
}
