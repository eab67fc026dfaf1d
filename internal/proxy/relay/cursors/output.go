package cursors

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A kept cursor's rows are text, as the settings of its DECLARE shaped them. If they are wanted in binary, or under other settings,
// a backend writes them out again. Only a backend knows those settings, which a reload changes too. SHOW asks without taking a snapshot.

// shapedTypes gives, for each of probe.OutputSettings, those of keptTypes whose text it shapes.
var shapedTypes = map[string][]uint32{
	"extra_float_digits": {700, 701, 1021, 1022},
	"bytea_output":       {17, 1001},
	"datestyle":          {1082, 1114, 1184, 3908, 3910, 3912, 1115, 1182, 1185},
	"timezone":           {1184, 3910, 1185},
	"intervalstyle":      {1186},
}

// shaping returns those of the settings that bear on the columns.
func shaping(all *session.Settings, columns []column) session.Settings {
	return all.Only(func(name string) bool {
		return slices.ContainsFunc(columns, func(col column) bool { return slices.Contains(shapedTypes[name], col.oid) })
	})
}

func hasOtherThanASCII(row []byte) bool {
	values := wire.Body(row)
	for range values.Uint16() {
		if !effects.IsASCII(values.Value()) {
			return true
		}
	}
	return false
}

// Output is what a backend has answered for the fetch that is under way.
type Output struct {
	rewritten [][]byte
	shown     *session.Settings
}

// Need is what rows lack before the client can have them.
type Need uint8

// The needs.
const (
	Nothing  Need = iota
	Encoding      // the request fails with ErrEncoding
	Show          // by AskShaping, for GotShown
	Rewrite       // by ReadBack, for GotRow
)

// Shape gives an answer its rows as the client is to have them, if it can. It uses up what has been gathered.
// recodes says that the client's encoding may be another than that of the rows.
func (o *Output) Shape(a *Answer, result *session.Result, formats []byte, recodes bool) Need {
	again, shown := o.rewritten, o.shown
	o.Forget()
	asText := !slices.ContainsFunc(formats[2:], func(b byte) bool { return b != 0 })
	switch {
	case again != nil:
		a.rows = again
		return Nothing
	case recodes && slices.ContainsFunc(a.rows, hasOtherThanASCII):
		return Encoding
	case asText && (result.Shaping.Len() == 0 || shown != nil && result.Shaping.Within(shown)):
		return Nothing
	case asText && shown == nil:
		return Show
	}
	return Rewrite
}

// AskShaping asks for the settings that have shaped a result.
func AskShaping(to exchange.Sender, result *session.Result) {
	for name := range result.Shaping.All() {
		to.Ask(to.Command([]byte("SHOW "+name)), exchange.Support, exchange.OutputSetting, name)
	}
}

// GotShown takes the value of a setting.
func (o *Output) GotShown(name string, value []byte) {
	o.shown = cmp.Or(o.shown, &session.Settings{})
	o.shown.Set(name, string(value))
}

// GotRow takes a row that has been written out again.
func (o *Output) GotRow(msg []byte) { o.rewritten = append(o.rewritten, bytes.Clone(msg)) }

// Forget drops both, as after an error.
func (o *Output) Forget() { *o = Output{} }

// MayRecode reports whether a transaction's changes may have given the session another encoding than was last reported.
func MayRecode(d *session.Delta, settings, startup *session.Settings) bool {
	set, _ := settings.Get("client_encoding")
	first, _ := startup.Get("client_encoding")
	return d.Has(session.Changed, "client_encoding") || d.Has(session.Changed, "") || d.Any(session.ResetAll) && set != first
}

// Answer is the answer to a command.
type Answer struct {
	rows  [][]byte
	tag   string // without its count
	moved int
}

// Fetch moves a cursor that has not failed. Kept.Moved makes that last.
func Fetch(c *session.Cursor, command effects.CursorCommand) *Answer {
	rows := c.Fetch(command)
	if command.Verb == effects.MoveCursor {
		return &Answer{tag: string(command.Verb), moved: len(rows)}
	}
	return &Answer{tag: string(command.Verb), rows: rows}
}

// Rows returns those that have yet to be given.
func (a *Answer) Rows() [][]byte { return a.rows }

// ForExecute makes it the answer to an Execute that names the cursor as its portal.
func (a *Answer) ForExecute() { a.tag = "SELECT" }

// Give takes off up to limit rows, or with zero all. tag is that of the CommandComplete, or empty if the portal is suspended.
func (a *Answer) Give(limit int) (rows [][]byte, tag string) {
	if rows = a.rows; limit > 0 && limit <= len(rows) {
		a.rows = rows[limit:]
		return rows[:limit], ""
	}
	a.rows = nil
	return rows, fmt.Sprint(a.tag, " ", len(rows)+a.moved)
}

// ErrFetchedEarly is for a block whose snapshot a Rewrite has taken.
var ErrFetchedEarly = failure.Explained(failure.New(failure.CodeUnsupported, "the snapshot has been taken too early"),
	"A query has written out the rows of a held cursor, in binary or under other settings.", "Fetch them first in the block, or after its first query.")
