package relay

import (
	"slices"
	"strconv"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// This file sends the schema check behind the statements, and takes its answer. Package schemawatch says what that is for,
// and schemawait.go has the sessions wait for the refresh that it calls for.

var firstCheck = wire.AppendText(nil, wire.Query, probe.SchemaCheck)

// needCheck follows a statement that is being executed.
func (s *Session) needCheck(st *effects.Statement) {
	w, db := s.w, s.class.db
	if !judgement.IsChecked(st) || db.Analyzer().Builtin() ||
		w.flags&effects.Opaque != 0 || s.pin == session.Unnamed { // those keep the backend
		return
	}
	if w.flags&effects.Schema != 0 {
		w.judgement.NeedRefreshAtEnd() // its own DDL would set a check off
		return
	}
	if w.judgement.HasNames() ||
		w.seat.Shared() && slices.ContainsFunc(s.backend.users, (*Session).owesCheck) {
		if w.judgement.NeedCheck(&s.backend.checks); w.HasBlock() && db.Analyzer().Untriggered() {
			w.judgement.NeedRefreshAtEnd() // see sendCheck
		}
		w.draws.NeedsCheck(st, w.plan.Read())
	}
}

func (s *Session) owesCheck() bool { return s.w.judgement.Owes(&s.backend.checks) }

// putsOffCheck reports whether the check that a request needs is left to the end of its block. Until then the block keeps
// its backend, with whatever a new definition has left there. But a statement may have gone without a setting, and
// an error within a savepoint gives the check up. Without the event trigger, any direct DDL would be found that late.
func (s *Session) putsOffCheck() bool {
	w := s.w
	if !s.owesCheck() {
		return false
	}
	if w.judgement.CatchUp(); s.promptChecks > 0 {
		s.promptChecks--
		return false
	}
	_, withoutTrigger := s.class.logins.Value("holdfast.event_trigger")
	if w.HasBlock() && !w.history.Recovered() && !w.draws.WillShowLate() && w.flags&needCheckFirst == 0 && !w.delta.HasSavepoint() &&
		s.class.db.Watched() && !withoutTrigger && !s.differsInSettings() {
		w.judgement.PutOff()
	}
	return w.judgement.IsPutOff()
}

// needCheckFirst is the effects that depend on what earlier statements did, cannot be undone, or would set a check off.
const needCheckFirst = commit.Lasting | effects.ReadsSequence

// checkedBefore has such statements, and a savepoint, wait for a check that was put off. It spares the session's next ones that round trip.
// If it returns false, the session is waiting, or has left its backend.
func (s *Session) checkedBefore(stmts []effects.Statement) bool {
	w := s.w
	if !w.judgement.IsPutOff() || !w.judgement.Unchecked() || w.Status() == wire.Failed ||
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&needCheckFirst != 0 || st.Kind == effects.Savepoint }) {
		return true
	}
	s.promptChecks = 100
	if s.checkSchema(exchange.Support); !s.caughtUp() || !s.judgedAgain() {
		return false
	}
	w.judgement.CatchUp()
	return true
}

// checkSchema sends the check that the session's statements need, and reports whether they needed one.
func (s *Session) checkSchema(role exchange.Role) bool {
	if !s.owesCheck() || s.w.plan.Read() && s.backend.checks.Gathering() {
		return false
	}
	if s.w.plan.Read() {
		role = exchange.Optional
	}
	s.sendCheck(role)
	return true
}

// sendCheck has it also look for the changes that only the event trigger would tell, or else for those to domains.
// Both would keep locks on the catalogs while a block's client is idle. So a block has a refresh at its end for the
// first, and leaves the second to its end unless a statement may have gone without a setting.
// With an argument, which is the name that it fails by, it is a failing check.
func (s *Session) sendCheck(role exchange.Role, args ...[]byte) {
	w, b := s.w, s.backend
	form, fails := judgement.Plain, args != nil
	b.checks.Send(fails)
	if sign := s.class.db.Analyzer().UnheardSign(); sign != "" && !w.HasBlock() {
		form, args = judgement.Signed, append(args, []byte(sign))
	} else if !w.HasBlock() || role != exchange.Support || s.differsInSettings() {
		if domains := b.domainsToCheck(); domains != nil {
			form, domains = s.class.db.domainChecks.Form(domains, fails)
			args = append(args, domains...)
		}
		w.judgement.DomainsChecked()
	}
	st := form.Answering
	if fails {
		st = form.Failing
	}
	s.run(st, role, args...).readAs(exchange.SchemaChecked)
}

// domainsToCheck returns the arguments of probe.DomainCheck for all that the backend's sessions rely on, or nil.
func (b *Backend) domainsToCheck() [][]byte {
	analyzer, onlyReads := b.class.db.Analyzer(), true
	var domains []effects.Domain
	for _, s := range b.users {
		if s.w != nil && s.w.judgement.OwesDomains() {
			onlyReads = onlyReads && s.w.plan.Read()
			domains = s.w.judgement.AppendDomains(domains, b.class.db.Copy)
		}
	}
	return analyzer.DomainCheckArguments(domains, onlyReads)
}

// checkReads follows the reads that a backend has been sent together. The last may have stopped
// short, to wait for some reply. Without a check, those ahead of it would then wait for the agent.
func (b *Backend) checkReads() {
	last := b.last()
	if b.checks.Gathered(); last == nil || !last.w.plan.Read() || !last.w.flight.Draining() || !slices.ContainsFunc(b.users, (*Session).owesCheck) {
		return
	}
	if !last.w.flight.Open() {
		last.sendCheck(exchange.Optional)
		last.send(syncMessage, exchange.Optional)
	} else if len(b.users) > 1 {
		last.sendCheck(exchange.Support)
		last.flush()
	}
}

// checkedForCommit comes ahead of the end of a transaction. What a new definition has left in the session can
// be found out afterwards. But a commit must not stand if the definition went without a setting, and
// nobody may run behind it meanwhile. So it fails by the check, or else waits for the answer.
func (s *Session) checkedForCommit(commits bool) bool {
	w, b := s.w, s.backend
	if w.judgement.LacksDomainCheck(&b.checks) && !w.plan.Read() && w.Status() != wire.Failed && b.domainsToCheck() != nil {
		w.judgement.CheckAgain(&b.checks)
	}
	switch {
	case !w.judgement.Unchecked() || w.Status() == wire.Failed:
		return true
	case s.owesCheck() && commits && s.mayFailByCheck():
		s.sendCheck(exchange.Loan, strconv.AppendInt([]byte(session.ReservedPrefix+"invalidated_"), int64(b.checks.Failures()), 10))
		return true
	case !commits || w.flags&commit.Markable == 0 || w.commit.ByItself() || !s.differsInSettings():
		s.checkSchema(exchange.Closing)
		return true
	}
	s.checkSchema(exchange.Support)
	return s.caughtUp() && s.judgedAgain()
}

// mayFailByCheck reports whether a write needs a check that fails it, which is likely to pass, and may run again if it does not.
func (s *Session) mayFailByCheck() bool {
	const crowd = 32 // sessions, none of which can expect a sequence's values to have no gap
	w, db, checks := s.w, s.class.db, &s.backend.checks
	able := w.plan.LoneWrite() && !w.avoid.Stacks() && !w.history.Recovered() && !w.journal.Dropped() && w.shape.Quick() &&
		(len(w.delta.Advanced) == 0 || len(s.backend.users) > 1 || s.class.sessions >= crowd)
	return (w.seat.Limited() || able && s.differsInSettings()) && w.judgement.LikelyToPass(db.Copy, checks) && s.leavesNothing()
}

// arm uses up a new backend's first check, which is always true, so that the refresh is over before a statement needs it.
func (b *Backend) arm() {
	if db := b.class.db; db.Loaded() && !db.Analyzer().Builtin() {
		b.checks.Send(false)
		b.link.Write(firstCheck)
		*b.queue.Push() = expect{sent: wire.Query, role: exchange.Optional, want: want{reads: exchange.SchemaChecked}}
	}
}

// differsInSettings reports whether a statement could tell the backend's custom settings from the session's,
// or its compiled types from those that the session would have got. Then no commit may precede the check.
func (s *Session) differsInSettings() bool {
	if s.user.BorrowsTypes() {
		return true
	}
	b, eager := s.backend, s.eagerSettings()
	for name, value := range s.settings.Unlike(&b.settings) {
		if !eager.Has(name) && !s.w.delta.Settled(name) && (value != session.Blank || !b.reuse.Defines(name)) {
			return true
		}
	}
	for name := range b.reuse.Defined() {
		if s.customs().Lacks(name) {
			return true
		}
	}
	return false
}

// gotCheck takes the row of a check.
func (b *Backend) gotCheck(msg []byte) {
	row, db := wire.Body(msg), b.class.db
	row.Uint16()
	if b.checks.Answer(); exchange.IsTrue(row.Value()) {
		b.invalidate(0)
	}
	b.checks.Cleared()
	if needed, _ := b.checks.Needed(); !b.replica && !db.Refreshes().CoverAll(needed) {
		// The refresh need not wait for a commit to end, or for a new backend to be confirmed.
		if len(b.users) == 0 && db.Refreshes().Next() <= needed {
			db.Refreshes().Request(effects.Changes{})
		} else if len(b.users) > 0 && b.users[0].w != nil {
			b.users[0].w.judgement.NeedRefresh(db.Copy, needed)
		}
		db.Advance()
	}
	for i := 0; i < len(b.users); i++ {
		if s := b.users[i]; s.w != nil && s.w.wait == flow.ForReplies && s.w.flight.Pending() == 0 { // a pinned session may be idle
			if s.wake(); s.backend != b {
				i--
			}
		}
	}
}

// checkFailed follows a check that was skipped or, if it ran, has failed. That may have used up the invalidation.
func (b *Backend) checkFailed(ran bool) {
	const mostFailures = 1000 // each may leave a setting
	if b.checks.Miss(ran); ran {
		if b.checks.Failures() > mostFailures {
			b.reuse.Taint()
		}
		b.invalidate(0)
	}
}

// invalidate follows a check that has found an invalidation, or check n if that is taken to have.
func (b *Backend) invalidate(n schemawatch.Check) {
	b.r.counters.Invalidations++
	if b.checks.Invalidate(n, b.class.db.Refreshes().Next()); b.replica {
		b.checks.AwaitPrimary(b.r.frontier.ReadTicket(), b.r.now+proof.SlowestFrontier)
	}
	if b.checks.Left() {
		b.reuse.LeftUnjudged()
	}
}
