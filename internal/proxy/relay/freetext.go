package relay

import (
	"maps"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/textwatch"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/seed"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Free text in dynamic SQL can take a lock, make a temporary table, hold a cursor, listen or prepare, and no analysis shows it. So the epilogue
// asks for all of those. Unless the text is in plain sight they are also asked for behind its statement, in case the backend is lost before then.
// So are the session's statements. Package textwatch finds a seed and LOAD, and package listen UNLISTEN.

var (
	sqlHoldingsSoFar = session.Own(probe.HoldingsSoFar)
)

// freeText is what an attempt knows of that.
type freeText struct {
	ran     bool
	unasked bool
	found   session.Holdings // by the latest answer, whatever took them
	watch   textwatch.Watch
	mirror  listen.Mirror
}

// sendAhead readies the backend to show what unseen code does there. lasting is as for textwatch.Watch.
func (t *freeText) sendAhead(s *Session, stmts []effects.Statement, lasting bool) {
	if s.listening.Any() {
		s.runAheadOf(stmts, func(role exchange.Role) {
			s.listening.MirrorAhead(&t.mirror, &s.w.delta, (*sender)(s), role)
		})
	}
	base := &s.backend.baseline
	if plan, due := t.watch.Ahead(s.customs(), base, stmts, lasting); due {
		s.runAheadOf(stmts, func(role exchange.Role) {
			s.backend.loadModules((*sender)(s), plan.Modules, role)
			t.watch.Send((*sender)(s), base, plan, role)
		})
	}
}

// gotWatched takes a row that answers the watch.
func (s *Session) gotWatched(answer exchange.Reading, row *wire.Reader) {
	switch w := s.w; w.holdings.text.watch.Read(s.customs(), &s.backend.baseline, answer, row) {
	case seed.Reseeded:
		w.epilogue.Outdate()
	case seed.Spoilt:
		s.doom.Seal(textwatch.ErrSpoilt)
	}
}

// hidesText reports whether a statement's free text may be more than plain words and constants.
func (w *work) hidesText(a *effects.Analyzer, st *effects.Statement, bind []byte) bool {
	hides := !st.SplicesGiven || a.CallsIn(w.running()) > 1
	for value := range outline.BoundValues(bind) {
		hides = hides || a.CallsIn(value) > 0
	}
	return hides
}

// readyForText comes just ahead of statements.
func (s *Session) readyForText(stmts []effects.Statement, bind []byte) {
	if s.backend.triggers.MayBeMet(stmts) && !s.class.db.Analyzer().Builtin() {
		s.w.holdings.text.sendAhead(s, stmts, true)
	}
	var texts [][]byte
	seeds := false
	fetches := false // from a cursor whose query may have some, or fires triggers that may
	for i := range stmts {
		st, own := &stmts[i], [][]byte(nil)
		body := s.executes(st)
		seeds = seeds || (st.MaySeed() || body != nil && body[0].MaySeed()) && !s.w.skips(st)
		if body != nil && body[0].Splices {
			st, own = &body[0], append(own, s.statements.Get([]byte(st.Name)).Written())
		}
		if fetches = fetches || st.Fetches && s.w.holdings.text.ran || s.w.firesText(st); !st.Splices || s.w.skips(st) || !s.w.hidesText(s.class.db.Analyzer(), st, bind) && own == nil {
			continue
		}
		if c := &s.w.Script; c.Active() && c.Message()[0] == wire.Query {
			own = append(own, s.statementText(c.Next()+i))
		} else {
			own = append(own, s.w.running())
		}
		texts = append(texts, own...)
	}
	if watch := &s.w.holdings.text.watch; seeds && watch.AheadOfSeed(s.customs(), stmts) {
		s.runAheadOf(stmts, func(role exchange.Role) { watch.Send((*sender)(s), &s.backend.baseline, textwatch.Plan{}, role) })
	}
	if texts == nil && !fetches {
		return
	}
	s.backend.statements.MirrorNamedIn((*preparing)(s), &s.statements, slices.AppendSeq(texts, outline.BoundValues(bind)))
	s.watchStatements(stmts...)
}

// watchStatements comes ahead of statements with hidden text, or with none ahead of deferred triggers. It has the
// session's statements read back behind the text. The backend's must be doubted once that has been sent.
func (s *Session) watchStatements(stmts ...effects.Statement) {
	s.w.holdings.text.sendAhead(s, stmts, false)
	s.barStatements(stmts)
	if !s.w.exposed.Any() { // or an earlier DEALLOCATE ALL would be covered up
		s.backend.statements.Ensure((*preparing)(s), prepared.Sentinel, exchange.Support)
	}
	s.w.exposed.Take(&s.statements)
}

func (s *Session) askWhatTextHolds() {
	t := &s.w.holdings.text
	if t.unasked && s.class.db.Analyzer().ListsLocks() {
		s.run(sqlHoldingsSoFar, exchange.Support).readAs(exchange.HoldingsOfText)
	}
	t.unasked = false
}

// gotWhatTextHolds takes either answer. The proxy cannot move a channel on which the backend itself listens.
func (l *leftBehind) gotWhatTextHolds(b *Backend, role exchange.Role, row *wire.Reader) {
	if role == exchange.Epilogue {
		b.reuse.GotHoldings(*row)
	}
	found, listens, prepared := leftover.In(row), exchange.IsTrue(row.Value()), prepared.ParseList(row.Value())
	maps.DeleteFunc(prepared, func(name string, _ []byte) bool { return b.statements.Has(name) || frontend.Reserved([]byte(name)) })
	if found&session.TemporaryObjects != 0 {
		b.reuse.FoundTemporary()
	}
	if listens || len(prepared) > 0 {
		found = session.Unnamed
	}
	if l.text.found = found; role == exchange.Epilogue {
		l.Got(found)
	}
}

// checkLeftovers comes before a commit. One that survives its backend must not be the only word of what the transaction has left.
func (w *work) checkLeftovers() flow.Step {
	if !w.doubts.RanUnnamed() || w.plan.Read() || w.erred {
		return flow.Step{}
	}
	return flow.WaitUntil(flow.ForReplies)
}

// lostOutOfSight names what the session loses with its backend, of the state that no analysis has shown.
func (w *work) lostOutOfSight(mayHaveCommitted bool) *wire.Error {
	const outlastsRollback = session.AdvisoryLocks | session.Unnamed
	switch found := w.holdings.text.found; {
	case found&outlastsRollback != 0, found != 0 && mayHaveCommitted:
		return leftover.Lost(found)
	case w.holdings.text.mirror.Unread() && mayHaveCommitted:
		return leftover.Lost(session.Channels)
	case w.doubts.Unsettled() != "" && mayHaveCommitted:
		return failure.StateLost(replay.SessionSettings, "the setting "+w.doubts.Unsettled())
	case w.doubts.RunsLate() && mayHaveCommitted && !w.holdings.Read():
		return failure.StateLost(replay.UnknownState, "whatever a deferred trigger may have left in it")
	}
	return nil
}
