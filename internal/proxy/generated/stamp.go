package generated

import (
	"regexp"
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// A stamp is a value of clock_timestamp() or statement_timestamp(). The call is given whatever stores the value that was shown.
// Like a uuidv7(), it needs the transaction's time to be kept too, and nothing unseen that came before it may be made anew.

// fullTime is a timestamp, with or without a zone, in the ISO style or JSON's.
var fullTime = regexp.MustCompile(`^\d{4}-\d\d-\d\d[ T]\d\d:\d\d:\d\d(\.\d+)?([+-]\d\d(:\d\d)?)?$`)

// stamp returns the input for a time that a column of some effects.Target.TimeType has shown, or nothing.
func (v value) stamp(timeType string) string {
	const binarySize = 8
	switch t := v.time(); {
	case fullTime.Match(v.data):
		return string(v.data)
	case !v.binary || len(v.data) != binarySize || t.IsZero() || timeType == "":
		return ""
	case timeType == "timestamp":
		return t.UTC().Format(zonelessLayout)
	default:
		return t.UTC().Format(timeLayout)
	}
}

// lendStamp finds the stamp that a trigger has given all the rows of the statement's write. text is that of Plan.rest.
func (m *planner) lendStamp(text []byte) {
	if m.written == nil || m.NoBlock || !m.shown.completed || len(m.shown.rows) == 0 || m.rest.Fresh&effects.StoresWallClock == 0 {
		return
	}
	table, column := m.scope.Target(m.written.Schemaname, m.written.Relname), m.scope.StampedColumn(text)
	if table == nil || column == "" || table.Place(column) < 0 {
		return
	}
	place := table.Place(column)
	values, loose := m.reply.of(origin{table: m.written, place: place})
	if len(values) == 0 {
		return
	}
	stamp := values[0].stamp(table.TimeType(place))
	switch {
	case loose || stamp == "" || slices.ContainsFunc(values, func(v value) bool { return v.stamp(table.TimeType(place)) != stamp }):
		m.showsUnkept = true
	case !m.keepsTime:
		m.needsTime = true
	case !m.time.IsZero() && m.scope.TakesLentClock(text):
		m.lendsClock, m.stamp, m.stamped, m.keepsStamp = true, stamp, column, true
	}
}

// writtenOnce returns the table of a write that fires its row triggers once for each row, which an upsert does not.
func writtenOnce(node any) *pg.RangeVar {
	switch n := node.(type) {
	case *pg.UpdateStmt:
		return n.Relation
	case *pg.InsertStmt:
		if n.OnConflictClause.GetAction() != pg.OnConflictAction_ONCONFLICT_UPDATE {
			return n.Relation
		}
	}
	return nil
}
