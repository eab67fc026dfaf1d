package relay

import (
	"errors"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/cancels"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Cancel interrupts the statement of the session that has this key, and
// reports whether this relay has such a session.
func (r *Relay) Cancel(key control.CancelKey) bool { return r.CancelBegunBy(key, r.world.Now()) }

// CancelBegunBy is Cancel for one that may be late. It spares a request that began after that reading of World.Now.
func (r *Relay) CancelBegunBy(key control.CancelKey, by time.Duration) bool {
	s := r.sessions[key] // by a seeded hash of all of it, so timing gives no part away
	if s == nil {
		r.keeping.early.Add(key, by)
		return false
	}
	if s.w != nil && s.kept.Heir().TrulyBegan(&s.w.clock) > by {
		return true
	}
	r.tick()
	r.counters.Cancels++
	if w := s.w; w != nil && w.clock.Began() != 0 && !w.Skips() && (s.request.UnderWay() || w.history.Recovered() || w.journal.Verifying() || w.wait == flow.ForVerdict) {
		s.cancel()
	}
	return true
}

// LinkOf returns the connection of the session that has this key, or nil.
func (r *Relay) LinkOf(key control.CancelKey) Link {
	if s := r.sessions[key]; s != nil {
		return s.client.Link()
	}
	return nil
}

func (s *Session) cancel() {
	w, b := s.w, s.backend
	s.kept.Touch()
	w.cancel.TakeUp()
	at := cancels.Request{Wait: w.wait, Seat: w.seat, Started: w.started, Read: w.plan.Read(), Replaying: w.journal.Verifying(), Train: w.train.Joined() > 0, Pending: w.flight.Pending() > 0}
	at.Queued = at.Pending && b != nil
	at.Running = at.Queued && b.running() == s
	switch at.Answer() {
	case cancels.PutOff:
		if w.cancel.PutOff(w.clock.Began()); w.wait == flow.ForDelegate {
			w.delegate.GiveUp()
		}
	case cancels.Signal:
		b.evict() // a cancel hits whichever statement is running when it lands
		b.signal()
		fallthrough
	case cancels.KeepForLoss:
		w.cancel.Signal(w.clock.Began())
	case cancels.Fail:
		s.fail(w.respite.Cancelled())
	case cancels.Refuse:
		if w.wait == flow.ForHub {
			s.listening.DropUnheard()
		}
		s.wakeToRefuse(w.respite.Cancelled())
	}
}

// forgetLateCancel comes between two steps. What a client sends once it has all its replies is spared, though no Sync came before it.
func (w *work) forgetLateCancel() {
	if w.cancelled() && !w.Script.Active() && len(w.unread()) == 0 && w.flight.Pending() == 0 && w.out.Len() == 0 && !w.journal.Verifying() {
		w.cancel.Lapse()
	}
}

// missedSignal reports whether the request goes on although it was signalled. A server drops a signal that comes
// between two statements, or overtakes one. Code that may trap a cancel gets only one.
func (w *work) missedSignal() bool {
	return w.cancel.Signalled(w.clock.Began()) && !w.cutShort && w.flags&(effects.SeesTimeout|effects.Opaque) == 0
}

// cancelled reports whether the client has asked for the present request to stop. It is then never started afresh.
func (w *work) cancelled() bool {
	return w.cancel.Asked(w.clock.Began())
}

// checkCancel refuses a statement that was cancelled while it waited to be sent.
func (w *work) checkCancel() flow.Step {
	if w.clock.Began() == 0 || !w.cancel.Owed(w.clock.Began()) && (!w.started || !w.missedSignal()) || w.journal.Verifying() || w.started && (w.plan.Read() || w.seat != placing.Alone) {
		return flow.Step{}
	}
	if w.flight.Pending() > 0 {
		return flow.WaitUntil(flow.ForReplies)
	}
	w.cancel.TakeUp()
	return flow.RefuseWith(w.respite.Cancelled())
}

// signal cancels the backend's statement, unless that is a commit.
func (b *Backend) signal() {
	b.cancels++
	b.probes.Cancelled()
	b.r.world.Cancel(b.id, func(err error) {
		b.r.tick()
		if b.cancels--; errors.Is(err, control.ErrNothingToCancel) {
			b.signalCameEarly()
		} else if err != nil {
			b.signalFailed(err)
		}
		b.wakeBlocked()
		b.offer()
	})
}

// signalCameEarly has a cancel tried again that no statement can have had, if the statement would not otherwise get a second.
func (b *Backend) signalCameEarly() {
	if s := b.served(); s != nil && s.w != nil && !b.paused {
		if w := s.w; w.cancelled() && !w.missedSignal() && !w.cutShort && !w.Skips() && w.flight.Asked() > 0 {
			w.cancel.PutOff(w.clock.Began())
		}
	}
}

// signalFailed has the client's cancel tried again, for as long as its request lasts.
func (b *Backend) signalFailed(err error) {
	if !b.reuse.Tainted() {
		b.r.log.Warn("cannot cancel a statement yet", "node", b.id.Node, "pid", b.id.PID, "error", err)
	}
	b.reuse.Taint() // the signal may yet come
	for _, s := range b.users {
		if w := s.w; w != nil && w.cancelled() && !w.Skips() {
			w.cancel.PutOff(w.clock.Began())
		}
	}
}

// desert hangs up on a backend that is working for nobody, and stops any client's statement there.
func (b *Backend) desert() {
	running := false
	for i := range b.queue.Len() {
		e := b.queue.At(i)
		running = running || e.role == exchange.Client && e.reads != exchange.ReplicaPosition
	}
	if b.retire(); running {
		b.r.stopDeserted(b.id, b.r.now+b.r.cfg.Hold)
	}
}

// stopDeserted keeps trying until then, as the agent may be restarting.
func (r *Relay) stopDeserted(id control.Backend, until time.Duration) {
	r.world.Cancel(id, func(err error) {
		if err != nil && !errors.Is(err, control.ErrNothingToCancel) && r.world.Now() < until {
			r.stopDeserted(id, until)
		}
	})
}

// outlastsCancel reports whether the session's statement is to be signalled again.
func (s *Session) outlastsCancel() bool {
	if s == nil {
		return false
	}
	w := s.w
	if w.plan.Read() && !w.plan.CallsCode() {
		return w.cancel.Signalled(w.clock.Began())
	}
	return w.missedSignal() && w.flight.Asked() > 0 && !w.flight.Copying() && (w.plan.Read() || w.seat == placing.Alone)
}

// stopWastedReads cancels long reads whose result nobody will get, and what has outlasted its cancel.
// Only reads are ever sent behind a read, and such a write is alone, so the cancel can hit nothing else.
func (r *Relay) stopWastedReads() {
	for i := 0; i < len(r.backends); i++ {
		b := r.backends[i]
		if b.State != pool.Busy || b.queue.Len() == 0 || b.cancels > 0 || r.now-b.Progress < max(pool.Stall, b.Line.Patience()) {
			continue
		}
		if s := b.queue.Front().s; s != nil && b.replica && b.probes.Reached(&s.w.proof) {
			s.checkFresh() // no more evidence can come
		}
		if b.State == pool.Busy && b.queue.Len() > 0 && (b.queue.Front().wasted || b.queue.Front().s.outlastsCancel()) {
			b.evict()
			b.signal()
			b.Progress = r.now
		}
	}
}
