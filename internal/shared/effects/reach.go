package effects

import (
	"slices"
	"strings"
)

// BeyondRows is the effects by which a statement may lock, or change, more than the rows of the tables that it names.
const BeyondRows = Outside | Opaque | Holds | Schema | OwnTransaction | Unparsed | SessionLock | Locks | SetsSequence

// StaysWithinTables reports whether all that q may read, write or lock is rows of the tables among its
// Names, or of those that a foreign key joins to them. Large objects apart.
func (q *Query) StaysWithinTables() bool {
	return !q.ComputesNames() && !slices.ContainsFunc(q.Statements, func(st Statement) bool {
		return st.Flags&BeyondRows != 0 || st.Unseen || st.LooksUp || st.Traits&Unread != 0
	})
}

// TablesOf returns the names of those tables, or All if q may use more than them.
func (a *Analyzer) TablesOf(q *Query) Changes {
	names := q.Names()
	if !q.StaysWithinTables() || slices.ContainsFunc(names, func(name string) bool { return strings.HasPrefix(name, "lo_") || name == "lowrite" }) {
		return Changes{All: true}
	}
	return Changes{Names: slices.DeleteFunc(names, func(name string) bool { return !a.IsRelation(name) })}
}
