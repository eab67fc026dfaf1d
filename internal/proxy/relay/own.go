package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The proxy's own statements join a transaction at four points. Each has a function here, which gives their order.
// None of those waits or fails. Statements that stand for one of the client's, as for RESET, are sent with that.
// test/cost counts what each kind of transaction gets.

// sendAtCheckout gives the backend the session's state, and begins its block.
func (s *Session) sendAtCheckout(stmts []effects.Statement, bind []byte) {
	s.chooseSync(stmts)
	if s.knock(); !s.prelude(stmts, bind) {
		if s.w.seat.Limit(stmts) {
			s.run(sqlLimitTime, exchange.Support).readAs(exchange.TimeLimited)
		}
	}
	s.returnCursors(stmts, bind, true)
	s.lendSequencesAhead(stmts)
	s.openBlock()
}

// sendBeforeStatements asks what a replay of them would need, and gives the backend what they may read.
func (s *Session) sendBeforeStatements(stmts []effects.Statement, bind []byte) {
	w := s.w
	s.nameAhead(stmts, bind)
	if reuse.Pins(s.pin, w.flags, stmts) {
		s.backend.reuse.NotePinHabits(s.needing(), stmts, bind)
	}
	short := s.short()
	if !short {
		s.heedReload(stmts, bind)
	}
	var facts probe.Facts
	if w.HasBlock() && len(stmts) > 0 && (bind == nil || len(bind) > 0) {
		facts = w.tenure.AskBefore(stmts, s.asAttempt())
	}
	if !w.tenure.PutsOffXID() {
		facts |= w.owedIsolation()
	}
	s.askFacts(facts, 0)
	if outline.NamesSettings(stmts) {
		s.backend.loadModules((*sender)(s), s.backend.reuse.Unloaded(s.needing(), stmts, bind, false), exchange.Support)
	}
	if !short || len(stmts) > 0 {
		s.returnCursors(stmts, bind, false)
		s.lend(stmts, bind)
	}
}

// sendAtRequestEnd asks what a failover would need to know of a transaction that stays
// open when its client is answered, and reports whether there was anything to ask.
func (s *Session) sendAtRequestEnd() bool {
	w := s.w
	s.noteUnrun()
	if !w.started || w.plan.Read() || w.commit.Ending() || w.erred || w.Status() == wire.Failed {
		return false
	}
	asked := w.holdings.text.watch.Unsampled() && w.holdings.text.watch.Sample(s.customs(), exchange.Support)
	asked = w.doubts.OwesMadeSoFar() && s.customs().AskMadeSoFar() || asked
	facts, putOff := w.tenure.AskAfter(s.asAttempt(), commit.Lasting)|w.owedIsolation()|w.sets.OwedHash(), s.putsOffCheck()
	if s.owesCheck() && (!putOff || w.draws.MayDrawLate()) && (facts&^probe.Isolation != 0 || w.draws.Unasked()) &&
		(!s.differsInSettings() || s.backend.domainsToCheck() == nil) {
		facts |= probe.Invalidated // there it takes no statement
		w.judgement.CatchUp()
	} else if !putOff && s.checkSchema(exchange.Support) {
		s.askWithLastValues(facts)
		return true
	}
	return s.askWithLastValues(facts) || asked
}

// sendAtCommit sends the marker, the end of the transaction and the epilogue. st is as for commit.
func (s *Session) sendAtCommit(st *effects.Statement, commits, marked bool) {
	w := s.w
	watched := commits && w.defersText() && !w.triggers.Fired()
	if watched {
		s.watchStatements()
	}
	switch w.closedBy = st; {
	case marked:
		s.mark()
	case commits:
		if w.commit.ByItself() && w.naming.Owed() && (w.flight.Implicit() || w.inBlock()) && !s.class.db.Analyzer().Builtin() {
			s.nameCaller(exchange.Closing) // in the marker's place, for a write that shares its attempt with a statement that commits by itself
		}
		w.history.Ends(!w.replica && !w.commit.ByItself() && w.executed)
		w.commit.End()
	default:
		w.commit.RollBack()
	}
	switch {
	case st != nil && !commits:
		s.closeBlock(sqlRollback)
	case st != nil, w.backendBlock.Wrapped(), w.backendBlock == block.ForTriggers:
		if w.seat.Limited() {
			commit.Secure((*sender)(s))
		}
		s.closeBlock(sqlCommit)
	}
	if watched {
		s.backend.statements.Doubt()
	}
	s.sendLastSync()
	s.sendEpilogue()
}
