package relay

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// forecast counts the transactions that a failover would not have carried over, by the rules that decide in one.
type forecast struct {
	barred map[barredShape]uint64

	// In a failover the log tells who has written to the tables that a write read. Here this proxy's own statements stand for that.
	written map[watchedChange]*lastWrites
	writes  uint64 // numbers those
}

// resting is an attempt's part.
type resting struct {
	firstResting *effects.Query // on tables that are known
	writesBefore uint64
}

type barredShape struct{ database, shape, reason string }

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

func (f *forecast) count(key barredShape) {
	const maxShapes = 1000
	if len(f.barred) >= maxShapes && f.barred[key] == 0 {
		key.database, key.shape = "", "(others)"
	}
	increment(&f.barred, key)
}

// listUnreplayable counts a transaction once, under the first reason.
func (s *Session) listUnreplayable(cause replay.Cause) { s.listAs(s.w.query, cause.Explain()) }

func (s *Session) listAs(q *effects.Query, reason string) {
	if s.w.listed {
		return
	}
	key := barredShape{database: s.class.Database, reason: reason}
	if s.w.listed = true; q != nil {
		key.shape = q.Shape
	}
	s.r.forecast.count(key)
}

// noteShown is told of each statement that has returned rows. A replay keeps no value of one whose text or objects it does not have, nor one that code makes.
func (s *Session) noteShown(stmts []effects.Statement) {
	if w := s.w; !w.block || w.listed {
		return
	}
	for i := range stmts {
		if body := s.executes(&stmts[i]); body != nil && len(body[0].Sequences) > 0 || generated.Unkeepable(&stmts[i], s.unseen(&stmts[i])) {
			s.listUnreplayable(replay.ShowsGenerated)
		}
	}
}

// foreseeLoss follows an answer to the client of a transaction that has a backend.
func (s *Session) foreseeLoss() {
	if w := s.w; w.executed && !w.listed && s.hub == nil {
		if lost := s.lostHoldings(false); lost != nil && (s.pin&^session.AdvisoryLocks != 0 || w.opaque) { // those locks are taken again
			s.listAs(w.query, lost.Message)
		}
	}
}

// watchTables follows a statement that is being executed, and rests on some.
func (s *Session) watchTables(restsOn []effects.TableChanges) {
	const mostWatched = 1 << 14
	f, w := &s.r.forecast, s.w
	for _, table := range restsOn {
		for _, change := range eachChange {
			if key := (watchedChange{s.class.Database, table.OID, change}); table.Changes&^table.Guarded&change != 0 && f.written[key] == nil && len(f.written) < mostWatched {
				f.written[key] = &lastWrites{}
			}
		}
	}
	if restsOn != nil && w.firstResting == nil {
		w.firstResting, w.writesBefore = w.query, f.writes
	}
}

// noteWrites follows any statement that is being sent.
func (s *Session) noteWrites(st *effects.Statement) {
	f := &s.r.forecast
	for i := 0; i < len(st.WritesTo) && len(f.written) > 0; i++ {
		if last := f.written[watchedChange{s.class.Database, st.WritesTo[i].OID, st.WritesTo[i].Changes}]; last != nil {
			if f.writes++; last.pid != s.key.PID {
				last.byOthers = last.own
			}
			last.pid, last.own = s.key.PID, f.writes
		}
	}
}

// foreseeChanges comes at the end of a transaction.
func (s *Session) foreseeChanges() {
	w := s.w
	if w.firstResting == nil || w.basis.Dependency() == effects.OnOwnRows {
		return
	}
	for _, table := range w.tenure.Tables() {
		for _, change := range eachChange {
			last := s.r.forecast.written[watchedChange{s.class.Database, table.OID, change & table.Changes &^ table.Guarded}]
			if last != nil && (last.byOthers > w.writesBefore || last.own > w.writesBefore && last.pid != s.key.PID) {
				s.listAs(w.firstResting, replay.RowsChanged.Explain())
			}
		}
	}
}
