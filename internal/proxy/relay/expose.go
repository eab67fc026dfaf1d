package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exposure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// exposed is an attempt on one backend.
type exposed struct {
	s *Session
	b *Backend
}

// openExposure is a request that the agent has, and its session's latest wait for it.
type openExposure struct {
	*exposure.Request[exposed]
	waiting waiter
}

// checkExposure says what the fleet must hold before the statements are sent to the session's backend.
func (s *Session) checkExposure(stmts []effects.Statement, bind []byte) flow.Step {
	var needs exposure.Needs
	w, inReach := s.w, s.class.db.Analyzer().WithinReach()&effects.Outside != 0
	for i := range stmts {
		run := exposure.Of(&stmts[i], s.flagsOf(&stmts[i]), s.executes(&stmts[i]))
		if run.Exposes() {
			needs.AddExposing(run, exposure.Doubts{
				HidesText: run.Runs().Splices && s.w.hidesText(s.class.db.Analyzer(), run.Runs(), bind), ChangedWait: w.delta.Touches(exposure.IsCommitWait), UnknownSettings: w.doubts.Opaque() || s.pin == session.Unnamed,
			})
		}
		if run.Sends(inReach, inReach && s.unseen(run.Runs())) && !w.skips(run.Runs()) {
			needs.AddSending(run, inReach)
		}
	}
	return flow.ExposeFor(needs)
}

// checkCommitExposure is checkExposure for what only the whole transaction shows. The catalog does not say what its own DDL has
// its deferred triggers defer in turn, so they are left to the commit. And a cursor WITH HOLD runs to its end
// within the commit, where a cancel must reach it even if the transaction has written.
func (w *work) checkCommitExposure(a *effects.Analyzer) flow.Step {
	var skips control.Certainty
	switch {
	case w.commit.ByItself() || w.erred || w.commit.Failed() || a.Builtin():
		return flow.Step{}
	case w.flags&effects.Schema != 0 && w.schema.BesideWrites():
		if w.mayHaveDone(effects.Exposes | effects.Deferred); w.doubts.MadeDeferrable() {
			skips = control.Unseen
		}
	case !w.tenure.MayHoldCursor() || w.flags&effects.Writes == 0:
		return flow.Step{}
	}
	return flow.ExposeFor(exposure.OfCommit(skips))
}

// awaitsExposure asks for one, if the attempt has yet to, and parks the session unless that is granted.
func (s *Session) awaitsExposure(kind control.Exposure) bool {
	r := s.r
	e, isNew := s.w.exposures.Need(exposed{s, s.backend}, kind)
	if isNew {
		open := &openExposure{Request: e}
		kind, r.exposures = e.Kind(), append(r.exposures, open)
		kind.Backend, kind.Serial = s.backend.id, r.tokens.Serial()
		e.Sent(r.world.Expose(kind, func() {
			r.tick()
			e.Grant()
			open.waiting.wake()
		}))
	}
	if e.Use() {
		return false
	}
	s.timing().BeginWait()
	waiting := s.park(flow.ForPrimary)
	for _, open := range r.exposures {
		if open.Request == e {
			open.waiting = waiting
		}
	}
	return true
}

// endExposures tells the agent of those that are over. It must run before idle backends are given new work.
func (r *Relay) endExposures() {
	r.exposures = slices.DeleteFunc(r.exposures, func(e *openExposure) bool {
		s, b, state := e.On().s, e.On().b, exposure.Free
		has := s.w != nil && s.w.exposures.Has(e.Request)
		switch {
		case b.State >= pool.Closing:
			state = exposure.Closing
		case s.backend == b && has:
			state = exposure.Seated
		case b.queue.Len() > 0 || b.status != wire.Idle:
			state = exposure.Working
		}
		ended := e.End(state)
		if ended && has && !s.w.started {
			s.w.exposures.Forget(e.Request)
		}
		return ended
	})
}
