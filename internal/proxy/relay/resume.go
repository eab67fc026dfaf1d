package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/doom"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/interruption"
	"holdfast/internal/proxy/relay/reported"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// This file carries a session on from what package takeover has read of its checkpoint.

// TakeOver is Arrive for an inherited session. catchUp may give it more input, and must have it checkpointed.
func (r *Relay) TakeOver(in *takeover.Inherited, outdated *effects.Analyzer, attach func(*Session) (Link, error), catchUp func()) error {
	s, err := r.arrive(in.AsMoving(r.world.Clock()), in.Inherited, outdated, attach)
	if err != nil {
		return err
	}
	r.visibility.Inherit(&s.seen, in.Seen, in.Primary)
	s.activate()
	w, h := s.w, in.Heir(r.world.Clock())
	if w.journal.In = in.Input; in.Standing != s.told {
		w.oweParameters(in.Standing)
	}
	s.startKeeping()
	s.kept.Inherit(h, r.world)
	if s.statements.Redo(in.Untold); h.ForgotDraws {
		s.sequences = nil
	}
	s.request, s.doom = dialogue.InheritedRequest(h.MidRequest, h.PartlyDone), doom.Inherited(h.Doom, h.DoomIfCommitted)
	s.goTo(&h.Live, len(in.Input), &h.Times)
	h.Backlog.Restore(s.timing(), r.world, in.InputAt)
	if h.MidRequest || !h.Began.IsZero() { // the latter alone if it has waited for a replay
		s.timing().Adopt(h.MidRequest)
	}
	w.frozen, w.history = interruption.Freeze(w.cursor, h.Owed, nil), interruption.Inherited(&h.Progress)
	w.lost = block.Inherited(&w.Client, h.Lost, h.Untold, h.FailedBefore)
	waiting := s.park(flow.ForVerdict)
	h.Await(waiting.valid)
	if !r.meetCluster(in.Cluster) {
		s.kept = nil // its next checkpoint would name this view's
		catchUp()
		s.leaveCluster(h.MayCommit() || h.PartlyDone)
		return nil
	}
	catchUp()
	if !s.closed {
		if h.Adopt(&w.clock, w.unread(), r.now, r.limits(), r.world); h.Cancelled && w.clock.Began() != 0 {
			w.cancel.PutOff(w.clock.Began())
		}
		if by, came := r.keeping.early.Take(s.key); came {
			r.CancelBegunBy(s.key, by)
		}
		w.clock.WaitUntil(r.now + h.TimeForVerdict(r.limits()))
		s.guarded(func() { s.judgeInherited(h, waiting) })
	}
	return nil
}

// goTo takes a place in input of some length.
func (s *Session) goTo(at *takeover.Place, input int, t *takeover.Times) {
	place := at.Restore(input, sqlBegin, s.r.own.Of)
	if s.w.standAt(&place); at.Block {
		s.w.startBlockClock(s.r.now - t.BlockAge(s.r.world))
	}
}

// judgeInherited has the backend fenced first, since it may not yet have read the commit, and has the transaction's locks.
func (s *Session) judgeInherited(h *takeover.Heir, waiting waiter) {
	c := &s.w.commit
	judge := func(known, committed bool) {
		finish := func() { // until then the commit is in doubt, which is what a timeout must find
			if known {
				c.Judge(committed)
			}
			s.carryOn(h)
		}
		if known && committed {
			if len(h.Parameters) > 0 {
				s.w.oweParameters(reported.Apply(s.reported(), h.Parameters))
			}
			s.paySchemaDebts(h, waiting, finish)
			return
		}
		if h.Debts.SetBack { // no rollback undoes it
			s.class.db.Publish(h.Debts.Announcement(s.class.hasOIDs()), func() {})
		}
		finish()
	}
	if !h.Doubts(c) {
		judge(h.Proven, h.Proven)
		return
	}
	s.fence(h.Question(s.r.world, s.r.cfg.Hold), h.MayCommit(), func(v control.Verdict, err error) {
		if h.Waits() {
			h.Answered(v, err)
			s.guarded(func() { judge(h.Marked && err == nil, v.Committed) })
		}
	})
}

// carryOn is decide for a session that has no journal.
func (s *Session) carryOn(h *takeover.Heir) {
	w, c := s.w, &s.w.commit
	if c.GiveUp(); c.Phase() == replay.Void {
		s.doom.Acquit(h.Doom)
	}
	switch action, failure := h.Rule(c, s.doom.Cause(), w.cancelled(), w.frozen.GoesOn(w.journal.In)); {
	case action == replay.Acknowledge, h.Replied && h.RolledBack:
		s.replyInherited(h)
	case failure != nil:
		s.keepInheritedNames(h)
		s.failFrozen(failure)
	default:
		s.restartInherited(h)
	}
}

func (s *Session) replyInherited(h *takeover.Heir) {
	w := s.w
	s.loseSequences()
	s.keepInheritedNames(h)
	if !h.RolledBack && !h.OnlyRead {
		s.request.TakeEffect()
	}
	s.seen.SawPrimary(&s.r.frontier)
	w.out.Add(h.Reply)
	if s.deliver(); s.doom.Bereft() && !s.request.PartlyDone() { // mayEndRequest would take the Query, whose text is not kept, for one that has failed
		s.end(s.doom.Cause())
		return
	}
	s.leaveBlock(false)
	s.endJournal()
	w.clock.EndWait()
	s.wake()
	s.followAliases()
}

// keepInheritedNames is keepMade.
func (s *Session) keepInheritedNames(h *takeover.Heir) {
	s.w.doubts.Inherit(h.Computed) // for KeepComputed
	s.customs().KeepEarlier(h.Made, h.MayMake, !s.w.commit.LeftNothing() || s.w.frozen.Place().HasBlock())
}

func (s *Session) restartInherited(h *takeover.Heir) {
	w := s.w
	s.statements.Undo(0)
	s.goTo(&h.Start, h.InputNeeded(), &h.Times)
	if h.Ran {
		s.r.counters.Reruns++
	}
	w.forgetTransaction()
	w.clock.EndWait()
	w.history = interruption.Restarted(&h.Progress)
	if len(w.unread()) == 0 && !w.Script.Active() {
		w.clock.Answered()
		h.NothingToRun()
	}
	if s.followAliases(); !s.closed { // an upgrade reads them again
		s.wake()
	}
}

// refusesInherited fails the next message that could run or parse something, if there is a refusal for it, and reports whether it has.
func (s *Session) refusesInherited() bool {
	h := s.kept.Heir()
	if h.Refusal() == nil || !takeover.RunsNext(&s.w.cursor, s.w.unread()) {
		return false
	}
	if refusal := h.Refusal(); s.caughtUp() {
		h.Refused()
		if s.request.Begin(); !s.raisesLoss(wire.Query) { // a request gets one error
			s.refuse(refusal)
		}
	}
	return true
}
