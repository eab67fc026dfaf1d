package cursors

import (
	"bytes"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The most that is kept of one cursor.
const (
	mostCursorRows   = 2000
	MostBytes        = 1 << 20
	mostCursorValues = 1<<16 - 1 // which is as many parameters as a statement can have
	mostCursors      = 64        // of one session
	cursorsPart      = 32        // of the proxy's memory, for all sessions
	rowCost          = 32        // besides its bytes
)

// keptTypes have a text that any backend reads back to the same value, whatever DDL has run since. Their arrays follow them.
var keptTypes = []uint32{
	16, 17, 19, 20, 21, 23, 25, 26, 114, 650, 700, 701, 829, 869, 1042, 1043, 1082, 1083, 1114, 1184, 1186, 1266, 1560, 1562, 1700, 2950, 3614, 3802,
	3904, 3906, 3908, 3910, 3912, 3926,
	199, 1000, 1001, 1005, 1007, 1009, 1014, 1015, 1016, 1021, 1022, 1041, 1115, 1182, 1185, 1231, 2951, 3807,
}

// Store is what all sessions' cursors share.
type Store struct {
	bytes int
	unfit map[uint64]bool // the shapes of the queries whose cursors have not fitted
}

// Copy is one that an attempt is reading.
type Copy struct {
	cursor       session.Cursor
	shape        uint64
	unfit, whole bool
	closed       bool // on the backend
}

// GotScrolls takes the row of probe.Scrolls.
func (c *Copy) GotScrolls(row *wire.Reader) {
	c.cursor.Scrolls = exchange.IsTrue(row.Value())
	for _, name := range probe.OutputSettings {
		c.cursor.Shaping.Set(name, string(row.Value()))
	}
	digits, _ := c.cursor.Shaping.Get("extra_float_digits")
	c.unfit = roundsFloats(digits)
}

func roundsFloats(digits string) bool {
	return strings.HasPrefix(digits, "0") || strings.HasPrefix(digits, "-")
}

// Take takes a reply to the Describe or the Execute.
func (c *Copy) Take(msg []byte) {
	switch c.cursor.Size += len(msg) + rowCost; {
	case c.unfit:
	case msg[0] == wire.RowDescription:
		c.cursor.Description = bytes.Clone(msg)
		columns := columnsOf(msg)
		c.cursor.Shaping = shaping(&c.cursor.Shaping, columns)
		c.unfit = len(columns) == 0 || slices.ContainsFunc(columns, func(col column) bool { return !slices.Contains(keptTypes, col.oid) })
	case msg[0] == wire.DataRow:
		row := wire.Body(msg)
		c.cursor.Rows = append(c.cursor.Rows, bytes.Clone(msg))
		c.unfit = c.cursor.Size > MostBytes || len(c.cursor.Rows)*row.Uint16() > mostCursorValues
	case msg[0] == wire.CommandComplete:
		c.whole = true
	}
}

var sqlScrolls = session.Own(probe.Scrolls, exchange.OIDText)

// Spoil says that a reply was too large to be taken.
func (c *Copy) Spoil() { c.unfit = true }

// Declaration is a DECLARE that is all of its transaction, in a session that has nothing on its backend.
type Declaration struct {
	Statement *effects.Statement
	Text      []byte
	Told      *session.Parameters
	Settings  *session.Settings
}

// MayRunTwice reports whether a DECLARE does nothing but make its cursor.
func MayRunTwice(st *effects.Statement) bool {
	const harmless = effects.PrimaryOnly | effects.Holds | effects.Acquires | effects.ForceMarker | effects.ReadsAnySetting | effects.TransactionTime
	return st.Flags&^harmless == 0 && len(st.Sets) == 0 && st.Needs == 0
}

// Copy returns nil unless the DECLARE may run twice, its values' text says all of them, and there is room beside the session's other cursors. memory is the proxy's.
func (k *Kept) Copy(d Declaration, store *Store, memory int) *Copy {
	st, lexing := d.Statement, d.Told.Lexing
	digits, _ := d.Settings.Get("extra_float_digits")
	switch {
	case !MayRunTwice(st):
		return nil
	case k.Any() && len(k.now) >= mostCursors, store.bytes >= memory/cursorsPart:
		return nil
	case !strings.HasPrefix(d.Told.Get("DateStyle"), "ISO"), d.Told.Get("IntervalStyle") == "sql_standard", roundsFloats(digits):
		return nil
	}
	declared, shape := st.CursorCommand(d.Text, lexing), effects.CursorShape(d.Text, lexing)
	if declared.Verb != effects.DeclareCursor || declared.Binary || !effects.IsASCII(declared.Name) || store.unfit[shape] {
		return nil
	}
	return &Copy{cursor: session.Cursor{Result: &session.Result{Encoding: lexing.Encoding}, Name: declared.Name}, shape: shape}
}

// Name is the cursor's.
func (c *Copy) Name() string { return c.cursor.Name }

// Read asks for the cursor's kind and rows, for GotScrolls and Take.
func (c *Copy) Read(to exchange.Sender) {
	name := c.cursor.Name
	to.Ask(sqlScrolls, exchange.Closing, exchange.CursorScrolls, "", []byte(name))
	to.Message(wire.AppendText(nil, wire.Describe, "P"+name), exchange.Closing, exchange.CursorRows)
	to.Message(execute(name, mostCursorRows+1), exchange.Closing, exchange.CursorRows)
}

// Open reports whether Finish is yet to succeed.
func (c *Copy) Open() bool { return c != nil && !c.closed }

// Finish follows the last reply. It reports whether the cursor is kept, and must be closed on the backend.
func (c *Copy) Finish() bool {
	c.closed = c.whole
	return c.whole
}

// Refuse leaves cursors of that one's shape to their backends.
func (s *Store) Refuse(c *Copy) {
	const mostShapes = 1024
	if s.unfit == nil {
		s.unfit = map[uint64]bool{}
	}
	bounded.Put(s.unfit, mostShapes, c.shape, true)
}
