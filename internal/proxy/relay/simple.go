package relay

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/shared/wire"
)

// script is a Query or a FunctionCall in progress. A Query of several
// statements runs in pieces, cut where the proxy has to step in.
type script struct {
	active    bool
	stopped   bool // by an error
	malformed *wire.Error
	msg       []byte
	query     *effects.Query
	analyzer  *effects.Analyzer
	spans     []effects.Span // only once a piece needs them
	next      int
	total     int          // the number of statements in the split that next is an index into
	sets      *dividedSets // if the proxy does some of its SETs, and a backend the rest

	counted, characters int // see charactersBefore
}

func (c *script) stop() { c.stopped = true }
func (c *script) unfinished() bool {
	return c.active && !c.stopped && (c.query == nil || c.next < len(c.query.Statements))
}

var errSplitChanged = failure.Explained(failure.Because(replay.WorkerDied, failure.New(failure.CodeSerialization, "could not serialize access due to a change within the proxy")),
	"The rest of the query did not run, since the proxy could no longer tell where its statements begin.", "Run the transaction again.")

// keepPlace follows an analysis of the text. An analyzer cuts a text at its semicolons, or leaves it whole if its grammar
// refuses any part. Two may differ in that, as when a worker has yet to learn the server's version, and then their counts differ.
func (c *script) keepPlace() {
	switch total := len(c.query.Statements); {
	case c.next == 0:
		c.total, c.sets = total, nil
	case total == c.total:
	case c.next >= c.total:
		c.next, c.total = total, total
	default:
		c.query, c.malformed = nil, errSplitChanged
	}
}

// text is empty for a FunctionCall that is.
func (c *script) text() []byte { return c.msg[wire.HeaderSize:max(wire.HeaderSize, len(c.msg)-1)] }

// charactersBefore takes the offset of a statement. It counts on from the last, since there may be very many.
func (c *script) charactersBefore(offset int) int {
	if offset < c.counted {
		c.counted, c.characters = 0, 0
	}
	c.counted, c.characters = offset, c.characters+utf8.RuneCount(c.text()[c.counted:offset])
	return c.characters
}

func (s *Session) startQuery(msg []byte) {
	w, body := s.w, wire.Body(msg)
	w.script = script{active: true, msg: msg}
	w.pos += len(msg)
	if body.String(); body.Short || len(body.Rest) > 0 {
		w.script.malformed = failure.Malformed(&body)
	}
}

var (
	largeObjectCall = &effects.Query{Confirmed: true, Shape: "large object call", Statements: []effects.Statement{{Flags: effects.Writes | effects.PrimaryOnly}}}
	largeObjectOpen = &effects.Query{Confirmed: true, Shape: "large object open", Statements: []effects.Statement{{Flags: effects.Writes | effects.PrimaryOnly, Dependency: effects.OnOtherRows}}}
	unknownCall     = &effects.Query{Confirmed: true, Shape: "function call", Statements: []effects.Statement{{Flags: effects.Unknown &^ effects.OwnTransaction, RunsCode: true}}}

	// largeObjectFunctions are what drivers use FunctionCall for, with loOpen.
	largeObjectFunctions = []int{715, 953, 954, 955, 956, 957, 958, 964, 1004, 3170, 3171, 3172, 3457, 3458, 3459, 3460}
)

// loOpen takes the snapshot under which its object is read later.
const loOpen = 952

func (s *Session) startCall(msg []byte) {
	w, body := s.w, wire.Body(msg)
	w.script = script{active: true, msg: msg, query: unknownCall}
	w.pos += len(msg)
	if oid := body.Int32(); oid == loOpen {
		w.script.query = largeObjectOpen
	} else if slices.Contains(largeObjectFunctions, oid) {
		w.script.query = largeObjectCall
	}
}

// runScript runs the next piece, or ends the script.
func (s *Session) runScript() {
	w := s.w
	c := &w.script
	if a := s.class.db.analyzer; c.msg[0] == wire.Query && c.analyzer != a && !c.stopped && c.malformed == nil {
		if c.query = s.analyze(c.text()); c.query == nil {
			return
		}
		c.analyzer = a
		c.keepPlace()
	}
	switch {
	case c.stopped:
		s.endScript()
	case c.malformed != nil:
		s.refuse(c.malformed)
	case c.next == 0 && !s.joinsPipeline():
	case len(c.query.Statements) == 0 && c.next == 0:
		if s.caughtUp() {
			c.next++
			s.answer(wire.EmptyQueryResponse)
		}
	case c.next >= len(c.query.Statements):
		s.endScript()
	case !s.assignLocally():
		s.runPiece()
	}
}

func (s *Session) endScript() {
	switch w := s.w; {
	case !w.staysOpen() && (w.wrapped() || w.open && !w.block):
		s.commit(nil)
	case w.open, w.pending > 0:
		s.endSegment()
	case s.mayAnswer() && s.mayEndRequest():
		s.closeScript()
		s.ready()
	}
}

func (s *Session) closeScript() {
	if s.w.script.msg[0] == wire.Query {
		if s.w.keepQuery(); s.w.portals.unnamed.delegated != nil {
			s.w.portals.remove(nil)
		}
		s.statements.Put("", nil)
	}
	s.w.script = script{}
}

// alone reports whether a statement must be a piece of its own.
func (s *Session) alone(st *effects.Statement) bool {
	return st.Kind != effects.Plain || st.Needs&^constantNeeds != 0 || st.Flags&(effects.CopyIn|effects.ResetsAll) != 0 ||
		s.w.values.Keeps() ||
		s.locks.MayBeLockStatement(st) || s.cursors != nil && (st.Fetches || st.IsCursor || st.Flags == effects.PrimaryOnly|effects.Holds) ||
		precedesSnapshot(st) || // what the proxy sends ahead of the next may take it
		s.maySkipNew(st) || // its neighbours could keep it from having a marker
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
	c := &w.script
	all, end := c.query.Statements, c.next+1
	if c.sets != nil || c.next == 0 && effects.GoesWhole(all) {
		end = len(all)
	}
	for newRole := false; end < len(all) && !s.alone(&all[end-1]) && !s.alone(&all[end]) && !s.awaitsOutcome(all[c.next:end], all[end:]); end++ {
		if newRole = newRole || setsRole(all[end-1]); newRole && all[end].TypeSchemas != nil {
			break // see checkSchemaRights
		}
	}
	stmts, last := all[c.next:end], end == len(all)
	if c.sets != nil {
		stmts = c.sets.remote
	}
	if c.next > 0 && readsDifferently(s.pieceText(c.next, end), s.told.Lexing, s.reported().Lexing) {
		s.refuse(failure.LexingChanged)
		return
	}
	handled, done := s.cursorCommand(c.query, stmts, !last, nil, 0)
	if !handled {
		handled, done = s.command(c.query, stmts, !last)
	}
	if handled {
		if done {
			c.next = end
		}
		return
	}
	lock := s.lockStepOf(stmts, nil)
	if lock != nil && !s.mayRunLockStep(lock) {
		return
	}
	if !s.choosesIsolationAhead(&stmts[0]) || !s.keepsStartup(stmts, nil) || !s.readyToIntrospect(stmts) || !s.enter(c.query, stmts, nil) || !s.supply(stmts) {
		return
	}
	plan, ok := s.planPiece(stmts)
	if !ok || !s.lendNeeds(stmts, nil) || !s.admitValues(plan) {
		return
	}
	if s.needsWrapper(stmts, len(all) > 1, last) {
		s.wrap(forQuery)
	}
	msg, values := s.pieceMessage(c.next, end, s.guardedPiece(plan.Rewritten(), stmts)), s.notePiece(stmts, c.next)
	w.before, c.next = risks{w.flags, w.commit.Risk()}, end
	s.note(stmts)
	for i := range stmts {
		if stmts[i].Needs&effects.Notifies != 0 && c.sets == nil {
			s.copyNotification(&stmts[i], s.statementText(end-len(stmts)+i), nil, nil, s.told.Lexing)
		}
	}
	s.noteRun(stmts, nil)
	s.completeSetsBefore(len(stmts))
	joined := w.implicit && !w.inBlock()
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
	s.copyCursor(stmts, c.text())
	s.followIntrospection(stmts)
	switch {
	case last && !w.open && leavesBlockAsItIs(&stmts[0]) && s.runsAhead(w.pos):
		s.runAhead()
		s.closeScript()
	case stmts[0].Flags&(effects.CopyIn|effects.Unparsed) != 0:
		s.endSegment()
	case w.block, w.staysOpen():
		s.sendAtRequestEnd()
		s.endSegment()
	case !last:
		s.endSegment()
	case w.wrapped():
		// The commit follows at once, unless a replay must be verified first.
	default:
		w.unmarked = w.unmarked || !w.replica && w.flags&effects.Writes == 0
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
		!several && (s.flagsOf(st)&effects.OwnTransaction != 0 || failsOutsideBlock(w.script.query)), // even behind an Execute with no Sync
		w.flags&markable == 0 && flags&(effects.OwnTransaction|effects.NeedsBlock) != 0:
		return false
	}
	return flags&markable != 0 || w.distrust || s.undoesStartup(st) || s.needsMarker(stmts)
}

// failsOutsideBlock reports whether a Query's one statement is LOCK, or DECLARE without HOLD. The others that need a block only warn.
func failsOutsideBlock(q *effects.Query) bool {
	flags := q.Statements[0].Flags
	return flags&effects.NeedsBlock != 0 && flags&effects.Unparsed == 0 && (startsWith(q, "lock") || startsWith(q, "declare"))
}

// pieceMessage returns the message that runs the statements from start to end. kept, if any, takes the place of their text.
func (s *Session) pieceMessage(start, end int, kept []byte) []byte {
	w := s.w
	c := &w.script
	w.shift, w.rewritten = 0, nil
	if c.msg[0] != wire.Query {
		return c.msg
	}
	if c.sets != nil {
		return c.sets.message
	}
	text, stmts := s.pieceText(start, end), c.query.Statements[start:end]
	if start > 0 {
		w.shift = c.charactersBefore(c.spans[start].Start)
	}
	if kept != nil {
		text = kept
	}
	if w.rewritten = s.rewriteToRun(text, stmts); w.rewritten != nil {
		text = w.rewritten.Text
	} else if kept == nil && len(text) == len(c.text()) {
		return c.msg
	}
	return wire.AppendText(nil, wire.Query, text)
}

func (s *Session) pieceText(start, end int) []byte {
	c := &s.w.script
	if end-start == len(c.query.Statements) {
		return c.text()
	}
	if c.spans == nil {
		c.spans = sqltext.Split(c.text(), s.told.Lexing, nil)
	}
	from := 0
	if start > 0 {
		from = c.spans[start].Start
	}
	return c.text()[from:c.spans[end-1].End]
}

// readsDifferently reports whether a piece means something else under the settings that
// earlier pieces have left. The server would have read all of the Query before it ran any.
func readsDifferently(text []byte, then, now effects.Lexing) bool {
	return then.Encoding != now.Encoding && !effects.IsASCII(text) ||
		then.BackslashEscapes != now.BackslashEscapes && bytes.IndexByte(text, '\\') >= 0
}
