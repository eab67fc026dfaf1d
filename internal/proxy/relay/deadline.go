package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/exposure"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
)

func (r *Relay) limits() deadline.Limits {
	return deadline.Limits{Hold: r.cfg.Hold, Queue: r.cfg.QueueTimeout, Absence: r.starvation.Expected(r.now) + r.rota.Gap()}
}

func (r *Relay) longWait() time.Duration  { return r.limits().LongWait() }
func (r *Relay) holdLimit() time.Duration { return r.limits().HoldLimit() }

// timing gathers the facts on which the request's limits depend, as they are now.
func (s *Session) timing() deadline.Request {
	r, w := s.r, s.w
	return deadline.Request{
		Limits: r.limits(), Now: r.now, Frontier: &r.frontier, Clock: &w.clock, Client: &s.carried,
		ReadyAt: s.readyAt, Since: w.since, Adopted: s.kept.Heir().WaitedEarlier(&w.clock), ForPrimary: w.wait == flow.ForPrimary || w.wait == flow.ForVerdict,
	}
}

// checkSessions is the part of a sweep that is for those with work.
func (r *Relay) checkSessions(elapsed time.Duration) {
	elapsed, due := r.rota.Due(elapsed, sweepEvery, len(r.active), r.limits())
	if !due {
		return
	}
	r.usage.BeginSweep()
	for i := len(r.active) - 1; i >= 0; i-- {
		if i < len(r.active) {
			s := r.active[i]
			s.guarded(func() {
				if s.checkDeadline(elapsed); !s.closed && s.w != nil && s.w.wait == flow.ForInput {
					s.shelve()
					s.leaveAfterPreparing()
				}
			})
		}
	}
}

// checkDeadline refuses the session's request if it has waited too long.
func (s *Session) checkDeadline(elapsed time.Duration) {
	r, w := s.r, s.w
	if w.respite.TimesOut(r.now) || w.cancel.Owed(w.clock.Began()) {
		if s.cancel(); s.closed || s.w != w || !w.cancel.AnyOwed() {
			return
		}
	}
	if s.abandonedInQueue() {
		s.terminate()
		return
	}
	if s.kept != nil {
		s.kept.FollowWait(s.waitSoFar(), elapsed)
	}
	if s.outlastsBlock() {
		return
	}
	q := s.timing()
	if w.hold.Waiting() && (w.wait <= flow.ForRoom || w.wait == flow.ForSafe) {
		if w.hold.Check(q, elapsed) == deadline.TimeOut {
			s.timedOut()
			return
		}
		if w.wait == flow.ForSafe && !w.journal.Verifying() { // a replay has its own limit too
			return
		}
	}
	switch paused := r.isPaused(s.class.db) && r.serving(); w.wait {
	case flow.ForPrimary, flow.ForFresh, flow.ForBackend, flow.ForSafe:
		if paused {
			if q.Postpone(); w.wait == flow.ForPrimary && !w.started && s.holdsUpPause() {
				s.wake()
			}
			return
		}
		var turn *pool.Request
		if w.wait == flow.ForBackend {
			turn = &w.request
		}
		switch step := q.CheckWait(elapsed, turn); {
		case step == deadline.TimeOut:
			s.timedOut()
		case step == deadline.LeaveQueue:
			s.fail(failure.NoBackend)
		case w.wait == flow.ForBackend:
			if placing.NeedsRescue(turn, &s.class.Primary, r.now-w.since) && s.isClients() &&
				placing.Rescues(w.first, w.HasBlock(), s.told == nil && !s.class.logins.Private(), r.sched.WaitsForLocks()) {
				placing.Rescue(turn, &r.sched, r.now)
			}
			s.leaveStalledPool()
		}
	case flow.ForVerdict:
		switch {
		case q.CheckVerdict(elapsed, w.owesClient() && !s.kept.Heir().Waits()) == deadline.WaitOn: // a new worker needs time to reach an agent
		case s.kept.Heir().Waits():
			s.carryOn(s.kept.Heir())
		default:
			s.giveUpVerdict()
		}
	case flow.ForTask:
		if w.schema.Publishing() && q.OutageOutlasts(elapsed) {
			s.acknowledge() // with no primary nobody is judged, and every proxy reads the next one's catalog
		}
	case flow.ForNews:
		s.checkNews(elapsed)
	case flow.ForHub:
		if paused {
			return
		}
		if refusal := q.CheckSubscription(elapsed); refusal != nil {
			s.listening.DropUnheard()
			s.wakeToRefuse(refusal)
		}
	case flow.ForReplies, flow.ForRoom:
		if w.commit.Ending() && w.flight.Asked() == 0 && !r.serving() {
			q.NoteWait(0) // its commit may yet be answered, and more of the request may follow
		}
		if s.backend != nil && w.flight.Pending() > 0 && q.GivesUpReply() {
			s.backend.lose(nil)
		} else if w.journal.Verifying() && q.CheckReplay(!w.clientIdle() && s.client.Buffered() == 0) == deadline.TimeOut {
			s.fail(failure.NotReplayed(replay.TooSlow))
		}
	case flow.ForPin:
		if r.usage.CountPinWaiter(); s.mayPin() {
			s.wake()
		} else if s.told == nil {
			if r.now-w.since >= r.limits().JustShortOf(r.cfg.QueueTimeout) {
				s.end(login.ErrTooManyLogins)
			}
		} else if q.CheckQueue(elapsed) == deadline.LeaveQueue {
			s.wakeToRefuse(failure.TooManyPins)
		} else if !w.started && s.backend != nil && r.now-w.since >= pool.Stall && s.class.Primary.First() != nil {
			s.release() // those who have the pins may need another backend to get on
			w.turn.GaveBack()
		}
	}
}

// owesClient reports whether the client waits for a recovery. Nothing of its request need have reached the lost backend.
func (w *work) owesClient() bool { return !w.clientIdle() || w.journal.Verifying() }

// clientIdle reports whether the client of a replay is waiting for nothing.
func (w *work) clientIdle() bool {
	return w.frozen.Idle(w.journal.In)
}

func (s *Session) timedOut() {
	switch w := s.w; {
	case w.journal.Verifying() && w.clientIdle():
		s.fail(failure.NotReplayed(replay.NoPrimary))
	case w.wait == flow.ForBackend && s.r.serving():
		s.fail(failure.NoBackend) // a primary came in time, but its queue was too long
	case w.wait == flow.ForSafe && s.r.serving() && s.timing().SpentInQueues():
		s.fail(failure.NoBackend) // a queue has left it only a moment for the quorum
	case w.wait == flow.ForPrimary && s.r.serving() && w.exposures.Awaits():
		s.fail(exposure.ErrNoTurn)
	case !w.started && !w.history.Recovered():
		s.fail(w.clock.Refusal())
	default:
		s.fail(failure.NoPrimary)
	}
}
