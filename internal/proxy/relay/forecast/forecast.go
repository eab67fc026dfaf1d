// Package forecast counts the transactions that a failover would not have carried over, by the rules that decide in one.
package forecast

import (
	"iter"
	"maps"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/shared/effects"
)

// Forecast is one proxy's. The zero value is ready.
type Forecast struct {
	barred map[Shape]uint64
	ended  map[string]uint64 // all transactions, by database
	total  uint64            // of the barred ones, whatever has been reset
	rehearsals

	// In a failover the log tells who has written to the tables that a write read. Here this proxy's own statements stand for that.
	written map[watchedChange]*lastWrites
	writes  uint64 // numbers those
}

// Shape is a kind of statement, and why it has kept transactions from a replay.
type Shape struct{ Database, Statement, Reason string }

// Listing is a transaction's part.
type Listing struct {
	listed bool
	Trail  generated.Trail
}

// Listed reports whether it has been counted.
func (l Listing) Listed() bool { return l.listed }

// Resting is an attempt's part.
type Resting struct {
	first        *effects.Query // that rests on tables which are known
	writesBefore uint64
}

// Client is a session.
type Client struct {
	Database string
	PID      uint32
}

type watchedChange struct {
	database string
	table    uint32
	change   effects.RowChanges // just one
}

// lastWrites is the latest of one kind to a table, and the latest by any other session.
type lastWrites struct {
	pid           uint32
	own, byOthers uint64
}

var eachChange = [...]effects.RowChanges{effects.NewKey, effects.FreedKey, effects.OtherChange}

// Count counts a transaction once, under the first reason. q may be nil.
func (f *Forecast) Count(l *Listing, database string, q *effects.Query, reason string) {
	if l.listed {
		return
	}
	key := Shape{Database: database, Reason: reason}
	if l.listed = true; q != nil {
		key.Statement = q.Shape
	}
	f.add(key, 1)
}

func (f *Forecast) add(key Shape, n uint64) {
	const maxShapes = 1000
	if f.barred == nil {
		f.barred = map[Shape]uint64{}
	}
	if len(f.barred) >= maxShapes && f.barred[key] == 0 {
		key.Statement = "(others)"
	}
	f.barred[key], f.total = f.barred[key]+n, f.total+n
}

// CountAll counts transactions of any kind.
func (f *Forecast) CountAll(database string, n uint64) {
	if f.ended == nil {
		f.ended = map[string]uint64{}
	}
	f.ended[database] += n
}

// All returns that count, and Total that of the listed ones since the start.
func (f *Forecast) All(database string) uint64 { return f.ended[database] }
func (f *Forecast) Total() uint64              { return f.total }

// Reset forgets the counts of a database, or with "" of all.
func (f *Forecast) Reset(database string) {
	among := func(name string) bool { return database == "" || name == database }
	maps.DeleteFunc(f.barred, func(key Shape, _ uint64) bool { return among(key.Database) })
	maps.DeleteFunc(f.ended, func(name string, _ uint64) bool { return among(name) })
	for kind, v := range f.verdicts {
		if among(kind.Database) {
			v.waiting = 0
		}
	}
}

// Counts yields them all.
func (f *Forecast) Counts() iter.Seq2[Shape, uint64] { return maps.All(f.barred) }

// Watch follows a statement of a query that is being executed, and rests on some tables.
func (f *Forecast) Watch(r *Resting, database string, q *effects.Query, restsOn []effects.TableChanges) {
	const mostWatched = 1 << 14
	if f.written == nil {
		f.written = map[watchedChange]*lastWrites{}
	}
	for _, table := range restsOn {
		for _, change := range eachChange {
			if key := (watchedChange{database, table.OID, change}); table.Changes&^table.Guarded&change != 0 && f.written[key] == nil && len(f.written) < mostWatched {
				f.written[key] = &lastWrites{}
			}
		}
	}
	if restsOn != nil && r.first == nil {
		r.first, r.writesBefore = q, f.writes
	}
}

// Writes follows any statement that is being sent.
func (f *Forecast) Writes(by Client, st *effects.Statement) {
	for i := 0; i < len(st.WritesTo) && len(f.written) > 0; i++ {
		if last := f.written[watchedChange{by.Database, st.WritesTo[i].OID, st.WritesTo[i].Changes}]; last != nil {
			if f.writes++; last.pid != by.PID {
				last.byOthers = last.own
			}
			last.pid, last.own = by.PID, f.writes
		}
	}
}

// First returns the query from which on the attempt is watched, or nil.
func (r *Resting) First() *effects.Query { return r.first }

// Overtaken reports whether another session has made one of these changes since then.
func (f *Forecast) Overtaken(r *Resting, of Client, tables []effects.TableChanges) bool {
	for _, table := range tables {
		for _, change := range eachChange {
			last := f.written[watchedChange{of.Database, table.OID, change & table.Changes &^ table.Guarded}]
			if last != nil && (last.byOthers > r.writesBefore || last.own > r.writesBefore && last.pid != of.PID) {
				return true
			}
		}
	}
	return false
}
