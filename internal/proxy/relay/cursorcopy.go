package relay

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A cursor WITH HOLD that is declared outside a block is read whole before its commit, and closed. The proxy then keeps its
// rows, and cursors.go answers for it, so that it needs no backend. One that turns out not to fit is declared again, and pins its session.

// The most that is kept of one cursor.
const (
	mostCursorRows   = 2000
	mostCursorBytes  = 1 << 20
	mostCursorValues = 1<<16 - 1 // which is as many parameters as a statement can have
	mostCursors      = 64        // of one session
	cursorsPart      = 32        // of the proxy's memory, for all sessions
	rowCost          = 32        // besides its bytes
)

const rowsStatement = session.ReservedPrefix + "rows"

// An array's NULL is read back as such only under array_nulls. A portal that is bound before that is turned on holds the value to go back to.
const (
	arrayNullsPortal  = session.ReservedPrefix + "array_nulls"
	restoreArrayNulls = `select pg_catalog.set_config('array_nulls', case when ('{NULL}'::pg_catalog.text[])[1] is null then 'on' else 'off' end, true)`
)

var nullElement = regexp.MustCompile(`NULL[,}]`)

var sqlScrolls = session.Own(probe.Scrolls, exchange.OIDText)

// keptTypes have a text that any backend reads back to the same value, whatever DDL has run since. Their arrays follow them.
var keptTypes = []uint32{
	16, 17, 19, 20, 21, 23, 25, 26, 114, 650, 700, 701, 829, 869, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1266, 1560, 1562, 1700, 2950, 3614, 3802,
	3904, 3906, 3908, 3910, 3912, 3926,
	199, 1000, 1001, 1005, 1007, 1009, 1014, 1015, 1016, 1021, 1022, 1041, 1115, 1182, 1185, 1231, 2951, 3807,
}

// cursorCopy is one that an attempt is reading.
type cursorCopy struct {
	session.Cursor
	shape        uint64
	unfit, whole bool
	closed       bool // on the backend
}

// cursorStore is the relay's part.
type cursorStore struct {
	bytes int
	unfit map[uint64]bool // the shapes of the queries whose cursors have not fitted
}

// copyCursor follows statements that have just been sent.
func (s *Session) copyCursor(stmts []effects.Statement, text []byte) {
	if len(stmts) != 1 || !tenure.HoldsCursor(&stmts[0]) || !s.mayCopyCursor(&stmts[0]) {
		return
	}
	w := s.w
	declared, shape := stmts[0].CursorCommand(text, s.told.Lexing), effects.CursorShape(text, s.told.Lexing)
	if declared.Verb != effects.DeclareCursor || declared.Binary || !effects.IsASCII(declared.Name) || s.r.cursors.unfit[shape] {
		return
	}
	result := &session.Result{Encoding: s.told.Lexing.Encoding}
	w.holdings.cursor = &cursorCopy{Cursor: session.Cursor{Result: result, Name: declared.Name}, shape: shape}
	s.run(sqlScrolls, exchange.Closing, []byte(declared.Name)).reads = exchange.CursorScrolls
	s.send(s.r.named(wire.Describe, 'P', declared.Name), exchange.Closing).reads = exchange.CursorRows
	s.sendExecuteOf(declared.Name, mostCursorRows+1, exchange.Closing).reads = exchange.CursorRows
}

func (s *Session) sendExecuteOf(portal string, rows uint32, role exchange.Role) *expect {
	return s.send(wire.End(binary.BigEndian.AppendUint32(wire.AppendString(wire.Begin(nil, wire.Execute), portal), rows), 0), role)
}

// mayCopyCursor reports whether the DECLARE is all of its transaction and may run twice, and its values' text says all of them.
func (s *Session) mayCopyCursor(st *effects.Statement) bool {
	const harmless = effects.PrimaryOnly | effects.Holds | effects.Acquires | effects.ForceMarker | effects.ReadsAnySetting | effects.TransactionTime
	r, w := s.r, s.w
	digits, _ := s.settings.Get("extra_float_digits")
	single := w.Script.Active() && len(w.Script.Query().Statements) == 1 && w.backendBlock.CommitsQuery() || !w.Script.Active() && bytes.HasPrefix(w.unread(), syncMessage)
	return single && !w.HasBlock() && w.holdings.statements == 1 && !w.cursorUnfit && s.pin == 0 && !s.locks.Any() && s.reported() == s.told &&
		st.Flags&^harmless == 0 && len(st.Sets) == 0 && st.Needs == 0 && !s.class.db.Analyzer().Builtin() &&
		len(s.cursors.all()) < mostCursors && r.cursors.bytes < r.cfg.MaxMemory/cursorsPart &&
		strings.HasPrefix(s.told.Get("DateStyle"), "ISO") && s.told.Get("IntervalStyle") != "sql_standard" && !roundsFloats(digits)
}

// gotScrolls takes the row of probe.Scrolls.
func (c *cursorCopy) gotScrolls(row *wire.Reader) {
	c.Scrolls = isTrue(row.Value())
	for _, name := range probe.OutputSettings {
		c.Shaping.Set(name, string(row.Value()))
	}
	digits, _ := c.Shaping.Get("extra_float_digits")
	c.unfit = roundsFloats(digits)
}

func roundsFloats(digits string) bool {
	return strings.HasPrefix(digits, "0") || strings.HasPrefix(digits, "-")
}

// take takes a reply to the Describe or the Execute.
func (c *cursorCopy) take(msg []byte) {
	switch c.Size += len(msg) + rowCost; {
	case c.unfit:
	case msg[0] == wire.RowDescription:
		c.Description = bytes.Clone(msg)
		columns := columnsOf(msg)
		c.Shaping = shaping(&c.Shaping, columns)
		c.unfit = len(columns) == 0 || slices.ContainsFunc(columns, func(col column) bool { return !slices.Contains(keptTypes, col.oid) })
	case msg[0] == wire.DataRow:
		row := wire.Body(msg)
		c.Rows = append(c.Rows, bytes.Clone(msg))
		c.unfit = c.Size > mostCursorBytes || len(c.Rows)*row.Uint16() > mostCursorValues
	case msg[0] == wire.CommandComplete:
		c.whole = true
	}
}

// column is one of a RowDescription.
type column struct {
	name   string
	oid    uint32
	format int // where the message has that
}

func columnsOf(description []byte) (columns []column) {
	body := wire.Body(description)
	for range body.Uint16() {
		name, rest := body.String(), body.Bytes(18)
		columns = append(columns, column{string(name), binary.BigEndian.Uint32(rest[6:]), len(description) - len(body.Rest) - 2})
	}
	return columns
}

// copiedCursor comes before the commit. If it returns false, the session is waiting or starts over.
func (s *Session) copiedCursor() bool {
	w, c := s.w, s.w.holdings.cursor
	if c == nil || c.closed {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	if w.flags &^= effects.Holds | effects.Acquires | effects.ForceMarker; !c.whole {
		s.declareAgain()
		return false
	}
	c.closed = true
	s.sendClose('P', c.Name, exchange.Closing)
	return true
}

// declareAgain leaves the cursor to the backend, as it will others of its shape.
func (s *Session) declareAgain() {
	const mostShapes = 1024
	store := &s.r.cursors
	if store.unfit == nil {
		store.unfit = map[uint64]bool{}
	}
	s.w.cursorUnfit = bounded.Put(store.unfit, mostShapes, s.w.holdings.cursor.shape, true)
	s.rerun()
}

// keepCursor follows a transaction whose outcome is known.
func (s *Session) keepCursor() {
	if s.w.commit.Failed() {
		s.takeCursorsBack()
	}
	if c := s.w.holdings.cursor; c != nil && c.closed && !s.w.commit.Failed() {
		if s.cursors == nil {
			s.cursors = &keptCursors{}
		}
		s.cursors.now = s.cursors.now.With(c.Cursor)
	}
}

// sendRows has the backend read rows back into values, for a statement that begins as given. formats is the end of a Bind.
func (s *Session) sendRows(start string, result *session.Result, rows [][]byte, formats []byte, role exchange.Role) *expect {
	columns, rest := columnsOf(result.Description), ""
	if len(rows) == 0 {
		nulls := append(make([]byte, wire.HeaderSize+2), bytes.Repeat([]byte{0xff}, 4*len(columns))...)
		rows, rest = [][]byte{nulls}, " where false"
	}
	count := binary.BigEndian.AppendUint16(nil, uint16(len(rows)*len(columns)))
	types, values, tuples := bytes.Clone(count), count, make([]string, len(rows))
	list := make([]string, len(columns))
	for i, row := range rows {
		for j, col := range columns {
			list[j], types = fmt.Sprint("$", i*len(columns)+j+1), binary.BigEndian.AppendUint32(types, col.oid)
		}
		tuples[i], values = "("+strings.Join(list, ",")+")", append(values, row[wire.HeaderSize+2:]...)
	}
	for j, col := range columns {
		list[j] = fmt.Sprintf("column%d as %s", j+1, quoteName(col.name))
	}
	text := start + "select " + strings.Join(list, ", ") + " from (values " + strings.Join(tuples, ",") + ") v" + rest
	mayHaveNulls := nullElement.Match(values)
	if mayHaveNulls {
		s.bindOnce(arrayNullsPortal, restoreArrayNulls, noParameters, slices.Concat(noParameters, noParameters), role)
		s.set("array_nulls", new("on"), true, role)
	}
	s.send(closeOwnPortal, role).reads = exchange.PortalClosed
	s.bindOnce(ownPortal, text, types, append(values, formats...), role)
	if mayHaveNulls {
		s.sendExecuteOf(arrayNullsPortal, 0, role)
		s.sendClose('P', arrayNullsPortal, role)
	}
	s.send(executeOwnPortal, role)
	s.send(closeOwnPortal, role).reads = exchange.PortalClosed
	s.sendClose('S', rowsStatement, role)
	return s.backend.queue.At(s.backend.queue.Len() - 3)
}

// bindOnce parses a text as rowsStatement, and binds it. rest is the Bind's values, as text, and its results' formats.
func (s *Session) bindOnce(portal, text string, types, rest []byte, role exchange.Role) {
	s.sendClose('S', rowsStatement, role) // an error may have left it
	s.send(wire.End(append(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Parse), rowsStatement), text), types...), 0), role)
	s.send(wire.End(slices.Concat(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Bind), portal), rowsStatement), noParameters, rest), 0), role)
}

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// needsCursors reports whether statements may use the session's cursors in a way that only a backend can answer.
func (s *Session) needsCursors(stmts []effects.Statement) bool {
	if !slices.ContainsFunc(s.cursors.all(), func(c session.Cursor) bool { return !c.Returned }) || len(stmts) == 0 || s.w.Status() == wire.Failed {
		return false
	}
	_, _, flags := s.needsOf(stmts)
	return flags&effects.Opaque != 0 && flags&effects.Unparsed == 0 ||
		slices.ContainsFunc(slices.Concat(stmts, s.executes(&stmts[0])), func(st effects.Statement) bool {
			return st.Fetches && !st.IsFetch || st.RunsCode && (st.Splices || st.Flags&(effects.Holds|effects.Acquires|effects.Schema|effects.SessionLock) == effects.Holds)
		})
}

// namesCursor reports whether the statements at hand, or their parameters, spell the name of a kept cursor.
func (s *Session) namesCursor(bind []byte) bool {
	text := s.w.text
	if s.w.Script.Active() {
		text = s.w.Script.Text()
	}
	words := func(of string) string {
		return " " + strings.Join(strings.FieldsFunc(strings.ToLower(of), func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }), " ") + " "
	}
	spelt := words(string(text))
	if len(bind) > 0 {
		values := exchange.Parameters(bind)
		for range values.Uint16() {
			spelt += words(string(values.Value()))
		}
	}
	return slices.ContainsFunc(s.cursors.now, func(c session.Cursor) bool { return strings.Contains(spelt, words(c.Name)) })
}

// returnsCursors is needsCursors. But a rollback would close those that are declared within a transaction, so there it passes over code that most likely has its own.
func (s *Session) returnsCursors(stmts []effects.Statement, bind []byte, ahead bool) bool {
	return s.cursors != nil && s.needsCursors(stmts) &&
		(ahead || s.namesCursor(bind) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Fetches && !st.RunsCode }))
}

// checkCursors has such statements run on a backend that the session may keep.
func (s *Session) checkCursors(stmts []effects.Statement, bind []byte) step {
	switch w := s.w; {
	case !s.returnsCursors(stmts, bind, !w.started):
	case w.read:
		return step{kind: restartAsWrite}
	case w.lone && !w.avoid.Stacks():
		return step{kind: restartUnstacked}
	case !s.mayPin():
		return waitUntil(forPin)
	}
	return step{}
}

// returnCursors declares them on the backend, and so pins the session. Ahead of its transaction, no rollback can undo that.
func (s *Session) returnCursors(stmts []effects.Statement, bind []byte, ahead bool) {
	if !s.returnsCursors(stmts, bind, ahead) {
		return
	}
	role := exchange.Support
	if ahead {
		role = exchange.Prelude
		s.run(sqlBeginPrelude, role)
	}
	var failed, lent session.Cursors
	for _, c := range s.cursors.now {
		if c.Failed {
			failed = append(failed, session.Cursor{Result: c.Result, Name: c.Name, Failed: true, Returned: true})
		}
		if c.Returned {
			continue
		}
		lent = append(lent, c)
		scroll := " no scroll"
		if c.Scrolls {
			scroll = " scroll"
		}
		if s.sendRows("declare "+quoteName(c.Name)+scroll+" cursor with hold for ", c.Result, c.Rows, noParameters, role); c.Position > 0 {
			s.run(s.r.control(fmt.Appendf(nil, "move %d in %s", c.Position, quoteName(c.Name))), role)
		}
	}
	if ahead {
		s.run(sqlCommit, role)
		s.w.flight.Committed()
	}
	s.cursors.now = failed
	if s.settleCursors(); !ahead {
		s.cursors = cmp.Or(s.cursors, &keptCursors{})
		s.cursors.lent = lent
		s.w.delta.Append(session.LentCursors, "")
	}
	s.setPin(s.pin | session.HeldCursors)
	s.w.flags |= effects.Holds
	s.backend.reuse.Soil(&s.user)
}

// noteUseOfLent follows statements that are being sent, or an Execute or a Close with none. No rollback moves a cursor back, so the copies stand only after a mere look at pg_cursors.
func (s *Session) noteUseOfLent(stmts []effects.Statement) {
	if s.cursors == nil || s.cursors.lent == nil {
		return
	}
	mayUse := func(st effects.Statement) bool {
		hides := st.RunsCode || st.Secured || st.Flags&effects.Writes != 0 || st.Traits&effects.ReadsView != 0
		return st.IsFetch || st.Splices || st.Kind == effects.Execute || st.Flags&(effects.Holds|effects.Opaque) != 0 ||
			st.Fetches && (hides || bytes.Contains(bytes.ToLower(s.w.running()), []byte("cursor_to_xml")))
	}
	if len(stmts) == 0 || slices.ContainsFunc(stmts, mayUse) {
		s.cursors.lent = nil
	}
}

// takeCursorsBack follows a rollback that has closed those.
func (s *Session) takeCursorsBack() {
	if k := s.cursors; k != nil && k.lent != nil {
		for _, c := range k.lent {
			k.now = k.now.With(c)
		}
		s.settleCursors()
	}
}
