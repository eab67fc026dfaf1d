package replayqueue

import (
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// When replays take long, the primary's agent asks which tables they use, and lets the fleet go on with all others.
// A transaction that keeps to those can neither take a replay's lock nor change what it reads.

// CallsFunction reports whether input has a FunctionCall, as for a large object. No analysis names the tables of that.
func CallsFunction(in []byte) bool {
	for msg := range wire.Messages(in) {
		if msg[0] == wire.FunctionCall {
			return true
		}
	}
	return false
}

// Tables returns nil if other work must go on waiting, as when it could take the backend that a replay needs.
func (q *Queue[R]) Tables(epoch uint64, standing func(R) Standing) *control.ReplayTables {
	tables := &control.ReplayTables{Epoch: epoch, Names: map[string][]string{}}
	for _, r := range q.replays {
		s := standing(r)
		if !s.Locks.Awaited() {
			continue
		}
		used := effects.Changes{Names: tables.Names[s.Database]}
		for _, query := range q.firstRuns[r] {
			used = used.Add(s.Catalog.TablesOf(query))
		}
		if used.All || q.firstRuns[r] == nil || !s.HasBackend {
			return nil
		}
		tables.Names[s.Database] = used.Names
	}
	return tables
}

// Keep takes the tables of the whole fleet's replays, and reports whether those had all until now.
func (q *Queue[R]) Keep(tables *control.ReplayTables) (first bool) {
	first = q.kept == nil
	q.kept, q.yielding = map[string]effects.Changes{}, false
	for database, names := range tables.Names {
		q.kept[database] = effects.Changes{}.Add(effects.Changes{Names: names})
	}
	return first
}

// Kept returns those of a database. They are not named while the replays have all.
func (q *Queue[R]) Kept(database string) (tables effects.Changes, named bool) {
	return q.kept[database], q.kept != nil
}
