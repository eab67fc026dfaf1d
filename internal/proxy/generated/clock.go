package generated

import (
	"bytes"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/sqltext"
)

const (
	wholeTime = "pg_catalog.timestamptz"

	zonelessLayout = "2006-01-02 15:04:05.999999"
	timeLayout     = zonelessLayout + "-07"
)

// keywordTypes is in the order of SQLValueFunctionOp.
var keywordTypes = [...]string{"", "pg_catalog.date", "pg_catalog.timetz", "pg_catalog.timetz", wholeTime, wholeTime, "time", "time", "timestamp", "timestamp"}

// clockType returns the type as which an expression gives the transaction's time, if that is all it does.
func (m *planner) clockType(n *pg.Node) string {
	keyword := n.GetSqlvalueFunction()
	switch name, args := m.called(n); {
	case (name == "now" || name == "transaction_timestamp") && len(args) == 0:
		return wholeTime
	case keyword == nil || int(keyword.Op) >= len(keywordTypes):
		return ""
	case keyword.Typmod >= 0:
		return keywordTypes[keyword.Op] + "(" + strconv.Itoa(int(keyword.Typmod)) + ")"
	}
	return keywordTypes[keyword.Op]
}

func (p *Plan) timeText() string { return p.time.UTC().Format(timeLayout) }

func (m *planner) keepTime(n *pg.Node) {
	if as := m.clockType(n); as != "" && !m.time.IsZero() {
		if m.times[as] == nil {
			m.times[as] = parseExpression("'" + m.timeText() + "'::" + wholeTime + "::" + as)
		}
		m.replace(n, clone(m.times[as]))
	}
}

// time gives the zero time for what is no timestamptz, in binary, the ISO style or JSON's.
func (v value) time() time.Time {
	if !v.binary {
		v.data = bytes.Replace(v.data, []byte("T"), []byte(" "), 1)
	}
	var t pgtype.Timestamptz
	if (&pgtype.TimestamptzCodec{}).PlanScan(nil, pgtype.TimestamptzOID, v.format(), &t).Scan(v.data, &t) != nil {
		return time.Time{}
	}
	return t.Time
}

// showsTime reports whether rows seem to have a time. That only spares a replay with the new one.
func showsTime(rows []byte, t time.Time) bool {
	if len(rows) == 0 || t.Nanosecond() == 0 {
		return false
	}
	encoded, _ := (&pgtype.TimestamptzCodec{}).PlanEncode(nil, pgtype.TimestamptzOID, pgtype.BinaryFormatCode, pgtype.Timestamptz{}).
		Encode(pgtype.Timestamptz{Time: t, Valid: true}, nil) // which cannot fail
	return bytes.Contains(rows, encoded) || bytes.Contains(rows, t.UTC().AppendFormat(nil, ":05.999999"))
}

// bindsTime reports whether a parameter may stand for the transaction's time.
func bindsTime(bind []byte) bool {
	return slices.ContainsFunc(decodeBind(bind).Parameters, sqltext.MayBeNow)
}

// blankProse empties the constants that are assigned or compared and are no time. To the analysis, any with the word "now" may be.
func blankProse(tree *pg.Node) {
	spared := map[*pg.A_Const]bool{} // an argument may be a name, or SQL
	for call := range find[*pg.FuncCall](tree) {
		for c := range find[*pg.A_Const](call) {
			spared[c] = true
		}
	}
	for c := range find[*pg.A_Const](tree) {
		if text := c.GetSval(); text != nil && !spared[c] && !sqltext.MayBeNow([]byte(text.Sval)) {
			text.Sval = ""
		}
	}
}
