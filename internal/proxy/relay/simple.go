package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/replayqueue"
	"holdfast/internal/proxy/relay/reuse"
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
	case c.Next() == 0 && !s.joinsPipeline():
	case len(c.Query().Statements) == 0 && c.Next() == 0:
		if s.caughtUp() {
			c.RunTo(1)
			s.answer(wire.EmptyQueryResponse)
		}
	case c.Next() >= len(c.Query().Statements):
		s.endScript()
	case !s.assignLocally():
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
		if s.w.keepQuery(); s.w.portals.unnamed.delegated != nil {
			s.w.portals.remove(nil)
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
		precedesSnapshot(st) || // what the proxy sends ahead of the next may take it
		s.customs().MaySkipNew(st) || // its neighbours could keep it from having a marker
		slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return set.Reset })
}

// awaitsOutcome reports whether the rest of a Query needs to know which sequences a piece has drawn on, or would keep it from its own values.
func (s *Session) awaitsOutcome(piece, rest []effects.Statement) bool {
	const far = 64 // statements, so that a long Query costs no more than its length
	if len(s.sequences) == 0 {
		return false
	}
	piece, next := piece[max(0, len(piece)-far):], &rest[0]
	drawsUnseen := func(st effects.Statement) bool {
		return s.mayDrawUnseen(&st) || st.Flags&effects.Defines == effects.Defines
	}
	// A piece is lent no value that any of its statements may change.
	if (drawsUnseen(*next) || slices.ContainsFunc(next.Sequences, func(oid uint32) bool { return !slices.Contains(s.w.delta.Advanced, oid) })) && readsSequence(piece) {
		return true
	}
	return readsSequence(rest[:1]) && len(next.Sequences) == 0 && slices.ContainsFunc(piece, drawsUnseen)
}

func (s *Session) runPiece() {
	w := s.w
	c := &w.Script
	all, end := c.Query().Statements, c.Next()+1
	if c.Sets() != nil || c.Next() == 0 && effects.GoesWhole(all) {
		end = len(all)
	}
	for newRole := false; end < len(all) && !s.alone(&all[end-1]) && !s.alone(&all[end]) && !s.awaitsOutcome(all[c.Next():end], all[end:]); end++ {
		if newRole = newRole || reuse.SetsRole(all[end-1]); newRole && all[end].TypeSchemas != nil {
			break // see checkSchemaRights
		}
	}
	stmts, last := all[c.Next():end], end == len(all)
	if c.Sets() != nil {
		stmts = c.Sets().Remote
	}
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
	if !s.choosesIsolationAhead(&stmts[0]) || !s.keepsStartup(stmts, nil) || !s.readyToIntrospect(stmts) || !s.enter(c.Query(), stmts, nil) || !s.supply(stmts) {
		return
	}
	plan, ok := s.planPiece(stmts)
	if !ok || !s.lendNeeds(stmts, nil) || !s.admitValues(plan) {
		return
	}
	if s.needsWrapper(stmts, len(all) > 1, last) {
		s.wrap(block.ForQuery)
	}
	msg, values := s.pieceMessage(c.Next(), end, s.guardedPiece(plan.Rewritten(), stmts)), s.valuesRun().NotePiece(c, stmts, s.statementText)
	w.before = risks{w.flags, w.commit.Risk()}
	c.RunTo(end)
	s.note(stmts)
	for i := range stmts {
		if stmts[i].Needs&effects.Notifies != 0 && c.Sets() == nil {
			s.copyNotification(&stmts[i], s.statementText(end-len(stmts)+i), nil, nil, s.told.Lexing)
		}
	}
	s.noteRun(stmts, nil)
	s.completeSetsBefore(len(stmts))
	joined := w.flight.Implicit() && !w.inBlock()
	e := s.forward(msg)
	e.fx, e.values, e.lock = stmts, values, lock
	if joined && stmts[0].Flags&effects.CopyIn == 0 {
		// From PostgreSQL 18 only a Sync ends that transaction, and one that
		// comes straight after the Query leaves it half ended.
		s.run(sqlNothing, exchange.Support)
		s.send(syncMessage, exchange.Support)
	}
	s.afterExecute(stmts)
	s.sentLockStep(lock, stmts)
	s.copyCursor(stmts, c.Text())
	s.followIntrospection(stmts)
	switch {
	case last && !w.flight.Open() && replayqueue.LeavesBlockAsItIs(&stmts[0]) && w.runsAhead(w.Pos()):
		s.runAhead()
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

// needsWrapper reports whether a piece outside a block must run in one of the
// proxy's making, so that a marker, or the next piece, can join its transaction.
func (s *Session) needsWrapper(stmts []effects.Statement, several, last bool) bool {
	w := s.w
	if w.inBlock() {
		return false
	}
	flags := w.flags
	for i := range stmts {
		flags |= s.flagsOf(&stmts[i])
	}
	st := &stmts[0]
	switch {
	case st.Kind == effects.Savepoint, st.Kind == effects.Release, st.Kind == effects.RollbackTo:
		return false // it fails, as it should
	case !last, several && flags&(effects.OwnTransaction|effects.NeedsBlock) != 0:
		return true
	case st.Kind == effects.DiscardAll, st.Kind == effects.PrepareTransaction,
		!several && (s.flagsOf(st)&effects.OwnTransaction != 0 || failsOutsideBlock(w.Script.Query())), // even behind an Execute with no Sync
		w.flags&markable == 0 && flags&(effects.OwnTransaction|effects.NeedsBlock) != 0:
		return false
	}
	return flags&markable != 0 || w.avoid.Distrusted() || startup.Undoes(&s.startup, st) || s.customs().NeedsMarker(stmts)
}

// failsOutsideBlock reports whether a Query's one statement is LOCK, or DECLARE without HOLD. The others that need a block only warn.
func failsOutsideBlock(q *effects.Query) bool {
	flags := q.Statements[0].Flags
	return flags&effects.NeedsBlock != 0 && flags&effects.Unparsed == 0 && (startsWith(q, "lock") || startsWith(q, "declare"))
}

// pieceMessage returns the message that runs the statements from start to end. kept, if any, takes the place of their text.
func (s *Session) pieceMessage(start, end int, kept []byte) []byte {
	w := s.w
	c := &w.Script
	w.shift, w.rewritten = 0, nil
	if c.Message()[0] != wire.Query {
		return c.Message()
	}
	if c.Sets() != nil {
		return c.Sets().Message
	}
	text, stmts := c.PieceText(start, end, s.told.Lexing), c.Query().Statements[start:end]
	w.shift = c.Shift(start)
	if kept != nil {
		text = kept
	}
	if w.rewritten = s.rewriteToRun(text, stmts); w.rewritten != nil {
		text = w.rewritten.Text
	} else if kept == nil && len(text) == len(c.Text()) {
		return c.Message()
	}
	return wire.AppendText(nil, wire.Query, text)
}
