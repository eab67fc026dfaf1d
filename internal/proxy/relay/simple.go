package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/replayqueue"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/relay/startup"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// runScript runs the next piece, or ends the script.
func (s *Session) runScript() {
	w := s.w
	c := &w.Script
	if a := s.class.db.Analyzer(); c.NeedsAnalysis(a) && !c.Analyzed(a, s.analyze(c.Text())) {
		return
	}
	switch {
	case c.Stopped():
		s.endScript()
	case c.Malformed() != nil:
		s.refuse(c.Malformed())
	case c.Next() == 0 && (s.awaitsDelegate() || !s.joinsPipeline() || !joinsExecuted(s)):
	case len(c.Query().Statements) == 0 && c.Next() == 0:
		if s.caughtUp() {
			c.RunTo(1)
			s.answer(wire.EmptyQueryResponse)
		}
	case c.Next() >= len(c.Query().Statements):
		s.endScript()
	case s.wouldLoseTrack(&c.Query().Statements[0]):
		s.refuse(errUnfollowed)
	case !answersReset(s, c.Query()) && !s.assignLocally():
		s.runPiece()
	}
}

func (s *Session) endScript() {
	switch w := s.w; {
	case !w.backendBlock.StaysOpen() && (w.backendBlock.Wrapped() || w.flight.Open() && !w.HasBlock()):
		s.commit(nil)
	case w.flight.Open(), w.flight.Pending() > 0:
		s.endSegment()
	case s.mayAnswer() && s.mayEndRequest():
		s.closeScript()
		s.ready()
	}
}

func (s *Session) closeScript() {
	if s.w.Script.Message()[0] == wire.Query {
		s.w.executing, s.w.supplied = nil, false
		if s.w.keepQuery(); s.w.portals.Unnamed().Delegated != nil {
			s.w.portals.Remove(nil)
		}
		s.statements.Put("", nil)
	}
	s.w.CloseScript()
}

// alone reports whether a statement must be a piece of its own.
func (s *Session) alone(st *effects.Statement) bool {
	return st.Kind != effects.Plain || st.Needs&^effects.ConstantNeeds != 0 || st.Flags&(effects.CopyIn|effects.ResetsAll) != 0 ||
		s.w.values.Keeps() ||
		s.locks.MayBeLockStatement(st) || s.cursors.Any() && (st.Fetches || st.IsCursor || st.Flags == effects.PrimaryOnly|effects.Holds) ||
		block.PrecedesSnapshot(st) || // what the proxy sends ahead of the next may take it
		s.customs().MaySkipNew(st) || // its neighbours could keep it from having a marker
		slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return set.Reset })
}

func (s *Session) runPiece() {
	w := s.w
	c := &w.Script
	newRole := false
	stmts, end := c.NextPiece(func(piece, rest []effects.Statement) bool {
		draws, latest := script.Draws{Advanced: w.delta.Advanced, Unseen: func(st *effects.Statement) bool { return s.drawing().MayDrawUnseen(st) }, Read: currval.Reads}, &piece[len(piece)-1]
		newRole = newRole || reuse.SetsRole(*latest) // see checkSchemaRights
		return s.alone(latest) || s.alone(&rest[0]) || len(s.sequences) > 0 && draws.AwaitsOutcome(piece, rest) || newRole && rest[0].TypeSchemas != nil
	})
	last := end == len(c.Query().Statements)
	if c.Next() > 0 && c.ReadsDifferently(end, s.told.Lexing, s.reported().Lexing) {
		s.refuse(failure.LexingChanged)
		return
	}
	handled, done := s.cursorCommand(c.Query(), stmts, !last, nil, 0)
	if !handled {
		handled, done = s.command(c.Query(), stmts, !last)
	}
	if handled {
		if done {
			c.RunTo(end)
		}
		return
	}
	lock := s.lockStepOf(stmts, nil)
	if lock != nil && !s.mayRunLockStep(lock) {
		return
	}
	if !s.choosesIsolationAhead(&stmts[0]) || !s.keepsStartup(stmts, nil) || !s.readyToIntrospect(stmts) || !s.enter(c.Query(), stmts, nil) ||
		!s.take(s.checkStandIns(stmts)) || !s.supply(stmts) || !supplyExecuted(s) {
		return
	}
	plan, ok := s.planPiece(stmts)
	if !ok || !s.knowsStart(plan) || !s.short() && !s.lendNeeds(stmts, nil) || !s.take(w.checkValues(stmts, plan, &s.sequences)) {
		return
	}
	if !w.inBlock() {
		wrapping := c.Wrapping(stmts, last, w.flags, s.flagsOf)
		if wrapping == script.Wrapped || wrapping == script.IfSession && (w.avoid.Distrusted() || startup.Undoes(&s.startup, &stmts[0]) || s.customs().NeedsMarker(stmts)) {
			s.wrap(block.ForQuery)
		}
	}
	piece := c.Piece(c.Next(), end, s.guardedPiece(plan.Rewritten(), stmts), s.told.Lexing, s.rewriteToRun)
	w.shift, w.rewritten = piece.Shift, piece.Rewritten
	values := s.valuesRun().NotePiece(c, stmts, s.statementText)
	w.before = risks{w.flags, w.commit.Risk()}
	c.RunTo(end)
	s.note(stmts)
	for i := range stmts {
		if stmts[i].Needs&effects.Notifies != 0 && c.Sets() == nil {
			s.copyNotification(&stmts[i], s.statementText(end-len(stmts)+i), nil, nil, s.told.Lexing)
		}
	}
	s.noteRun(stmts, nil)
	s.w.completeSetsBefore(len(stmts))
	joined := w.flight.Implicit() && !w.inBlock()
	s.withClock(plan, func() { s.forward(piece.Message).wants(want{fx: stmts, values: values, lock: lock}) })
	if joined && stmts[0].Flags&effects.CopyIn == 0 {
		// From PostgreSQL 18 only a Sync ends that transaction, and one that
		// comes straight after the Query leaves it half ended.
		s.run(sqlNothing, exchange.Support)
		s.send(syncMessage, exchange.Support)
	}
	s.afterExecute(stmts)
	s.sentLockStep(lock, stmts)
	s.copyCursor(stmts, c.Text())
	if !s.short() {
		s.followIntrospection(stmts)
	}
	switch {
	case last && !w.flight.Open() && replayqueue.LeavesBlockAsItIs(&stmts[0]) && w.runsAhead(w.Pos()):
		s.w.runAhead(s.backend)
		s.closeScript()
	case stmts[0].Flags&(effects.CopyIn|effects.Unparsed) != 0:
		s.endSegment()
	case w.HasBlock(), w.backendBlock.StaysOpen():
		s.sendAtRequestEnd()
		s.endSegment()
	case !last:
		s.endSegment()
	case w.backendBlock.Wrapped():
		// The commit follows at once, unless a replay must be verified first.
	default:
		w.history.Ends(!w.replica && w.flags&effects.Writes == 0)
		s.checkSchema(exchange.Optional)
		s.sendEpilogue()
		s.endSegment()
	}
}
