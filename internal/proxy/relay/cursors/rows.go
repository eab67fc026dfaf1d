package cursors

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// rowsStatement is the name under which rows are read back.
const rowsStatement = session.ReservedPrefix + "rows"

// An array's NULL is read back as such only under array_nulls. A portal that is bound before that is turned on holds the value to go back to.
const (
	arrayNullsPortal  = session.ReservedPrefix + "array_nulls"
	restoreArrayNulls = `select pg_catalog.set_config('array_nulls', case when ('{NULL}'::pg_catalog.text[])[1] is null then 'on' else 'off' end, true)`
)

var nullElement = regexp.MustCompile(`NULL[,}]`)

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

func quoteName(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }

// none is an empty list in a message. As formats, it says that all is text.
var none = []byte{0, 0}

func execute(portal string, rows uint32) []byte {
	return wire.End(binary.BigEndian.AppendUint32(wire.AppendString(wire.Begin(nil, wire.Execute), portal), rows), 0)
}

// ReadBack has a backend read rows back into values, for a statement that begins as given. formats is the end of a Bind.
func ReadBack(to exchange.Sender, start string, result *session.Result, rows [][]byte, formats []byte, role exchange.Role, reads exchange.Reading) {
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
		bindOnce(to, arrayNullsPortal, restoreArrayNulls, none, slices.Concat(none, none), role)
		to.Lend("array_nulls", "on", role)
	}
	closePortal := wire.AppendText(nil, wire.Close, "P"+exchange.OwnPortal)
	to.Message(closePortal, role, exchange.PortalClosed)
	bindOnce(to, exchange.OwnPortal, text, types, append(values, formats...), role)
	if mayHaveNulls {
		to.Message(execute(arrayNullsPortal, 0), role, exchange.Nothing)
		to.Close('P', arrayNullsPortal, role)
	}
	to.Message(execute(exchange.OwnPortal, 0), role, reads)
	to.Message(closePortal, role, exchange.PortalClosed)
	to.Close('S', rowsStatement, role)
}

// bindOnce parses a text as rowsStatement, and binds it. rest is the Bind's values, as text, and its results' formats.
func bindOnce(to exchange.Sender, portal, text string, types, rest []byte, role exchange.Role) {
	to.Close('S', rowsStatement, role) // an error may have left it
	to.Message(wire.End(append(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Parse), rowsStatement), text), types...), 0), role, exchange.Nothing)
	to.Message(wire.End(slices.Concat(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Bind), portal), rowsStatement), none, rest), 0), role, exchange.Nothing)
}

// Formats returns the end of a Bind. Without one, all is text.
func Formats(bind []byte) []byte {
	if bind == nil {
		return none
	}
	values := exchange.Parameters(bind)
	for range values.Uint16() {
		values.Value()
	}
	if len(values.Rest) < len(none) {
		return none
	}
	return values.Rest
}

// Describe returns the RowDescription of a result that is fetched in those formats.
func Describe(result *session.Result, formats []byte) []byte {
	description, formats := bytes.Clone(result.Description), formats[2:]
	for i, col := range columnsOf(description) {
		copy(description[col.format:col.format+2], formats[max(0, min(2*i, len(formats)-2)):])
	}
	return description
}
