package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/samevalues"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// This file sends the texts by which a replay keeps its generated values, or is guarded. See packages samevalues and tenure.

// keptStatement is the name under which such a text is prepared.
const keptStatement = session.ReservedPrefix + "kept"

var sqlLendClock, sqlReturnClock = session.Own(probe.LendClock), session.Own(probe.ReturnClock)

// orDefaultPath takes a session's search path, which is empty if it goes by the server's.
func (db *database) orDefaultPath(path string) string {
	if path == "" && db.config.Values()["search_path"] == sight.DefaultPathHash {
		return sight.DefaultPath
	}
	return path
}

// valuesRun is the attempt at the cursor.
func (s *Session) valuesRun() samevalues.Run {
	w := s.w
	return samevalues.Run{
		Reader: (*statementReader)(s), Values: &w.values, Trail: &w.listing.Trail, InBlock: w.HasBlock(), Pos: w.Pos(), Restarted: w.tenure.MayHaveRestarted(),
		MayShow: (w.HasBlock() || !w.plan.Read() && !w.plan.LoneWrite()) && w.Status() != wire.Failed,
	}
}

func (s *Session) statementText(index int) []byte {
	if s.w.Script.Message()[0] != wire.Query {
		return nil
	}
	return s.w.Script.PieceText(index, index+1, s.told.Lexing)
}

// noteBound follows a Bind that is being sent.
func (s *Session) noteBound(st *session.Statement, stmts []effects.Statement, bind []byte) generated.Ticket {
	if len(stmts) == 1 && tenure.HeedsTime(&stmts[0]) && s.w.tenure.Bound(&stmts[0], exchange.Parameters(bind), s.unseen(&stmts[0])) {
		s.restOn(effects.OnChance, nil)
	}
	return s.valuesRun().NoteBound(st, stmts, bind)
}

// planPiece comes between enter and the next statement of a Query. If it returns false, the session is parked.
func (s *Session) planPiece(stmts []effects.Statement) (*generated.Plan, bool) {
	w := s.w
	if !w.values.Keeps() || w.Script.Sets() != nil || w.skips(&stmts[0]) {
		return nil, true
	}
	return s.planValues(s.valuesRun().Describe(w.Script.Query(), &stmts[0], w.Script.Next(), s.statementText(w.Script.Next()), nil), s.told.Lexing)
}

// planBound is planPiece for a Bind.
func (s *Session) planBound(st *session.Statement, stmts []effects.Statement, bind []byte) (*generated.Plan, bool) {
	if w := s.w; !w.values.Keeps() || len(stmts) != 1 || w.skips(&stmts[0]) {
		return nil, true
	}
	return s.planValues(s.valuesRun().Describe(st.Query, &stmts[0], 0, samevalues.BoundText(st), bind), st.Parsed.Lexing)
}

func (s *Session) planValues(st generated.Statement, lexing effects.Lexing) (*generated.Plan, bool) {
	w := s.w
	scope := s.scope(lexing)
	if st.NoBlock = !w.HasBlock(); st.Query != nil && st.Query.Narrowed() {
		scope.Sight = s.sight()
	}
	plan := w.values.Plan(st, scope)
	if cause := plan.Refusal(); cause != "" {
		s.fail(failure.NotReplayed(cause))
		return nil, false
	} else if plan.Made() {
		return plan, true
	}
	waiting := s.park(flow.ForParser)
	s.r.world.Compute(plan.Make, func(finished bool) {
		switch {
		case !waiting.valid():
		case !finished:
			s.endAfterPanic(s.backend)
		default:
			w.values.Take(plan)
			waiting.wake()
		}
	})
	return nil, false
}

// knowsStart has the server tell when the attempt began, if a statement is to be lent a time. If it returns false, the session waits for that.
func (s *Session) knowsStart(plan *generated.Plan) bool {
	if plan.LentTime() == "" || s.w.values.Start() != nil || s.w.Status() == wire.Failed {
		return true
	}
	if s.caughtUp() {
		s.askFacts(probe.StartTime, 0)
		s.caughtUp()
	}
	return false
}

// checkValues comes just before statements are executed.
func (w *work) checkValues(stmts []effects.Statement, plan *generated.Plan, own *session.Sequences) flow.Step {
	cause := w.values.Admit(plan)
	for i := range stmts {
		for _, p := range w.portals.FetchedBy(&stmts[i]) {
			cause = cmp.Or(cause, p.Plan.FetchRefusal())
		}
	}
	if cause != "" {
		return flow.GiveUpWith(failure.NotReplayed(cause))
	}
	if plan != nil {
		w.delta.Advanced = own.Affected(w.delta.Advanced, w.values.Kept()) // among many tenants, the analysis does not name them
	}
	return flow.Step{}
}

// withClock sends a statement, between those that lend its code the kept time and take that back.
func (s *Session) withClock(plan *generated.Plan, send func()) {
	time := plan.LentTime()
	if time != "" {
		s.run(sqlLendClock, exchange.Support, s.class.db.ClockProofs(s.backend.id.PID, s.w.values.Start(), time)...)
	}
	if send(); time != "" {
		s.run(sqlReturnClock, exchange.Support)
	}
}

// prepareKept has the backend parse a plan's text in place of a client's statement.
func (s *Session) prepareKept(text []byte, st *session.Statement, stmts []effects.Statement) {
	if rewritten := s.rewriteToRun(text, stmts); rewritten != nil {
		text = rewritten.Text
	}
	kept := *st
	if kept.Text = text; s.w.toRevise.Has(st) {
		kept.Parsed = nil // the settings of its Parse are still those of the backend
	}
	s.sendClose('S', keptStatement, exchange.Support)
	s.parseAs(keptStatement, &kept, exchange.Support)
}

// noteValues takes a reply to a client's statement, or part of a row, before it joins the output.
func (w *work) noteValues(most int, e *expect, p []byte, isRow bool) {
	end := w.journal.Passed() + w.out.Len() + len(p)
	if isRow {
		w.values.Rows(e.values, p, end, most)
	} else if p[0] == wire.CommandComplete {
		tag := wire.Body(p)
		if w.values.Completed(e.values, tag.String(), end); len(e.fx) > 1 {
			e.values++
		}
	}
}

// withCurrvals returns the text to send for inserts whose backend lacks the currval that a column's default asks for, or nil.
func withCurrvals(s *Session, written func() []byte, stmts []effects.Statement, lexing effects.Lexing) []byte {
	w := s.w
	if len(s.sequences) == 0 || !currval.Reads(stmts) || w.values.Keeps() || effects.ShowsText(stmts) || w.query == nil {
		return nil
	}
	lacked := func(oid uint32) bool {
		return s.sequences.Has(oid) && s.sequences.Away(oid) && !slices.Contains(w.delta.Advanced, oid)
	}
	if !s.class.db.Analyzer().DefaultsToCurrval(w.query, lacked) {
		return nil
	}
	return s.valuesRun().SpellCurrvals(written(), stmts, s.scope(lexing), &s.sequences, lacked)
}

// withGuard returns the text to send for statements that end at a place in the input, or nil for their own.
func (w *work) withGuard(rewritten, own []byte, stmts []effects.Statement, lexing effects.Lexing, end int) []byte {
	return w.tenure.WithGuard(stmts, tenure.Text{Own: own, Rewritten: rewritten, Lexing: lexing, Answered: end <= w.answeredTo}, &w.basis, w.journal.Verifying())
}

// guardedBind is withCurrvals and withGuard for the Bind at the cursor, which must be executed before the next.
func (s *Session) guardedBind(rewritten []byte, stmts []effects.Statement) []byte {
	w := s.w
	if st := w.executing; rewritten == nil && st.Parsed != nil {
		rewritten = withCurrvals(s, func() []byte { return samevalues.BoundText(st) }, stmts, st.Parsed.Lexing)
	}
	if w.basis.Suspects() == "" {
		return rewritten
	}
	if n := tenure.UpToExecute(w.unread()); n > 0 {
		return w.withGuard(rewritten, samevalues.BoundText(w.executing), stmts, w.executing.Parsed.Lexing, w.Pos()+n)
	}
	w.tenure.BoundUnguarded()
	return rewritten
}

// guardedPiece is the same for the next statements of a Query.
func (s *Session) guardedPiece(rewritten []byte, stmts []effects.Statement) []byte {
	if c := &s.w.Script; rewritten == nil && c.Sets() == nil && c.Message()[0] == wire.Query {
		rewritten = withCurrvals(s, func() []byte { return s.w.Script.PieceText(c.Next(), c.Next()+len(stmts), s.told.Lexing) }, stmts, s.told.Lexing)
	}
	if s.w.basis.Suspects() == "" {
		return rewritten
	}
	return s.w.withGuard(rewritten, s.statementText(s.w.Script.Next()), stmts, s.told.Lexing, s.w.Pos())
}

// scope is what the names in a text mean for the session.
func (s *Session) scope(lexing effects.Lexing) effects.Scope {
	c := s.class
	path := sight.KnownPath(c.db.orDefaultPath(s.searchPath()), c.User, &c.logins, &s.settings, &s.w.delta, s.mayHaveOwnObjects())
	return effects.Scope{Analyzer: c.db.Analyzer(), Lexing: lexing, Path: path}
}
