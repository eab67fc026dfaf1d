package relay

import (
	"cmp"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// enter does all that must precede sending statements to the backend: it waits
// for a primary, gets a backend, and gives it the session's state. bind is the
// Bind message, if they come with one. If it returns false, the session is
// parked or the request has failed.
func (s *Session) enter(q *effects.Query, stmts []effects.Statement, bind []byte) bool {
	r, w := s.r, s.w
	if w.meet(q, stmts); !s.take(flow.RaiseWith(w.lost.Cause())) {
		return false
	}
	if w.dead() {
		w.plan.FailInPlace()
	}
	if !s.take(flow.GiveUpWith(s.doom.Cause())) {
		return false
	}
	if q != nil && q != w.query {
		w.query = q
		s.countAgainstTables(q)
	}
	if !s.short() && !s.checkedBefore(stmts) || !s.judged(q, stmts) {
		return false
	}
	if !s.take(flow.If(s.locks.Claim() != nil || s.yieldsToReplays(stmts), flow.WaitAtGate)) {
		return false
	}
	if len(stmts) > 0 && !s.take(w.checkCancel()) {
		return false
	}
	if !s.take(flow.If(s.backend == nil, flow.FindBackend)) {
		return false
	}
	short := s.short()
	if !short && !s.take(flow.RefuseWith(limits.Names(stmts, bind))) {
		return false
	}
	s.putBackBefore(stmts, bind != nil && len(bind) == 0)
	if (w.delegate != nil || w.reads.Detached()) && !s.take(s.checkVisible()) || !s.take(s.askDoubts(stmts, bind)) {
		return false
	}
	if s.noteReads(stmts, bind); !s.take(s.checkSnapshot(stmts)) {
		return false
	}
	if short && w.started {
		if !s.take(s.checkNames(stmts, bind)) {
			return false
		}
	} else if needing := s.needing(); !s.take(s.checkFit(needing, stmts, bind)) || !s.take(s.backend.reuse.CheckCompiled(needing, stmts)) {
		return false
	}
	if !s.take(s.backend.checkRoom()) || !s.take(s.checkTerms(stmts)) || !s.take(s.checkCursors(stmts, bind)) {
		return false
	}
	// No row may be half passed on while statements commit, or act outside the transaction.
	if !short {
		if _, _, flags := s.needsOf(stmts); flags&(effects.OwnTransaction|effects.Outside|effects.Unparsed) != 0 && !s.take(s.checkRows()) {
			return false
		}
	}
	if !s.backend.login.Exact() && !s.take(s.backend.login.CheckDefaults(s.outline(), stmts, bind)) {
		return false
	}
	if !short && (!s.take(s.checkSettingsLimit(stmts, bind)) || !s.take(s.checkExposure(stmts, bind))) {
		return false
	}
	w.reads.Entered()
	if w.vouch.Ask(&r.rounds, &s.backend.withheld, s.vouching()); !w.journal.Verifying() {
		w.clock.EndWait()
	}
	if !w.started {
		w.started, w.sentAt, w.initial = true, r.now, cmp.Or(w.initial, s.reported())
		w.queued = r.now - w.since
		if s.sendAtCheckout(stmts, bind); w.Status() == wire.Failed {
			s.failBlock()
			return false
		}
		if w.history.RanBefore() && w.snapshot && !w.plan.OnlyReads() {
			return s.take(flow.GiveUpWith(failure.NotReplayed(replay.SnapshotIsolation))) // the server's default has changed
		}
	} else if !short && s.backend.reuse.Admit(s.needing(), &s.backend.checks.Checks, stmts, bind) {
		s.runAheadOf(stmts, s.discardPlans)
	}
	if !s.short() && (!s.take(s.checkSchemaRights(stmts, bind)) || !s.take(s.askUnnamed(stmts, bind))) {
		return false
	}
	w.tenure.Entered(r.frontier.Latest.Safe)
	if w.Status() != wire.Failed {
		if !w.putBack.Queried() && effects.AnyQuery(stmts) {
			w.putBack.Query()
		}
		s.sendBeforeStatements(stmts, bind)
	}
	return true
}

// checkRoom waits for a backend that is not taking what it is sent, or that a cancel is on its way to.
func (b *Backend) checkRoom() flow.Step {
	if b.link.Buffered() > highWater || b.cancels > 0 {
		return flow.WaitUntil(flow.ForRoom)
	}
	return flow.Step{}
}

// checkGate has the session wait unless it may use the server now.
func (s *Session) checkGate(needsCatalog bool) flow.Step {
	r, w, db := s.r, s.w, s.class.db
	open := r.serving() && (w.started || w.history.Recovered() || !r.holding(db) && !r.awaitsFence(db) && (!w.HasBlock() || !r.switchover.BetweenPulses(r.view.Epoch, r.now)) || s.goesFirst() || s.pin == session.Channels || s.mayFinish() || s.holdsUpPause()) && (!needsCatalog || db.Current(w.judgement.Before()))
	return flow.If(!open, flow.WaitAtGate)
}

func (s *Session) waitAtGate() {
	r, w := s.r, s.w
	if !w.started && s.pin == 0 {
		s.release()
	}
	if !s.timing().BeginWait() && r.now >= w.clock.Due() && !r.serving() { // its time has gone in another wait
		s.timedOut()
		return
	}
	r.keepAtGate(s.park(flow.ForPrimary))
}

// checkTerms holds statements to the terms on which the attempt was started, which a change of the catalog can break.
func (s *Session) checkTerms(stmts []effects.Statement) flow.Step {
	w := s.w
	for i := range stmts {
		switch st := &stmts[i]; {
		case !w.plan.Admits(st):
			return flow.Step{Kind: flow.RestartAsWrite}
		case w.sets.Borrower() != nil && !w.plan.Read() && !placing.StackableWrite(st): // what it has borrowed may no longer do
			return flow.Step{Kind: flow.RestartUnstacked}
		case st.Kind != effects.Prepare && (w.history.Unmarked() && st.Flags&effects.Writes != 0 || (w.journal.Verifying() || w.history.SentWhole()) && st.Flags&effects.Outside != 0):
			return flow.GiveUpWith(failure.EffectUnknown) // the live catalog shows that the first run was no mere read
		case (st.Flags&placing.Pinning != 0 && st.Flags&effects.Unparsed == 0 || s.hub != nil) && !s.mayPin():
			return flow.WaitUntil(flow.ForPin)
		}
	}
	return flow.Step{}
}

// checkSettingsLimit refuses statements that could take the session past its limit.
func (s *Session) checkSettingsLimit(stmts []effects.Statement, bind []byte) flow.Step {
	return flow.RefuseWith(limits.Settings(s.r.cfg.MaxSettings, &s.settings, &s.w.delta, stmts, func(set effects.Setting) string {
		name, _ := s.outline().SettingName(set, bind)
		return name
	}))
}
