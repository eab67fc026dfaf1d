package relay

import (
	"slices"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// When replays take long, the primary's agent asks which tables they use, and lets the fleet go on with all others.
// A transaction that keeps to those can neither take a replay's lock nor change what it reads.

// replayTables is the relay's part in that, for one epoch.
type replayTables struct {
	firstRuns map[*Session][]*effects.Query // of the replays whose tables can be named
	kept      map[string]effects.Changes    // for the fleet's replays, by database; nil while they have all
}

// noteFirstRun follows the loss of a backend whose locks must be got back.
func (t *replayTables) noteFirstRun(s *Session) {
	w := s.w
	if delete(t.firstRuns, s); !s.keepsToRows() || len(w.relied) >= mostRelied/2 {
		return
	}
	for msg := range wire.Messages(w.journal.In) {
		if msg[0] == wire.FunctionCall { // as for a large object
			return
		}
	}
	if t.firstRuns == nil {
		t.firstRuns = map[*Session][]*effects.Query{}
	}
	for _, on := range w.relied {
		if s.class.db.analyzer.ChangedSince(on.query, on.version) {
			delete(t.firstRuns, s)
			return
		}
		t.firstRuns[s] = append(t.firstRuns[s], on.query)
	}
}

// keepsToRows reports whether the analyses that the attempt relies on tell all that it locks.
func (s *Session) keepsToRows() bool {
	w := s.w
	return w.flags&effects.BeyondRows == 0 && s.pin == 0 && s.locks == nil && !w.stale && !w.journal.Dropped()
}

// tablesOfReplays returns nil if other work must go on waiting: it could take the backend that a replay needs, or notify unheard.
func (r *Relay) tablesOfReplays(epoch uint64) *control.ReplayTables {
	if r.frontier.Latest.Epoch != epoch || r.claimsBehind() > 0 || len(r.claims) > 0 {
		return nil
	}
	tables := &control.ReplayTables{Epoch: epoch, Names: map[string][]string{}}
	for _, s := range r.replays {
		if !s.awaitsLocks() {
			continue
		}
		db := s.class.db
		used := effects.Changes{Names: tables.Names[db.name]}
		for _, q := range r.tables.firstRuns[s] {
			used = used.Add(db.analyzer.TablesOf(q))
		}
		if used.All || r.tables.firstRuns[s] == nil || s.backend == nil {
			return nil
		}
		tables.Names[db.name] = used.Names
	}
	return tables
}

// keepForReplays lets work on all other tables go on.
func (r *Relay) keepForReplays(tables *control.ReplayTables) {
	if tables.Epoch != r.frontier.Latest.Epoch || !r.frontier.Latest.Replaying {
		return
	}
	first := r.tables.kept == nil
	r.tables.kept, r.yielding = map[string]effects.Changes{}, false
	for database, names := range tables.Names {
		r.tables.kept[database] = effects.Changes{}.Add(effects.Changes{Names: names})
	}
	if first {
		r.resume()
	} else {
		r.openGate()
	}
}

// avoidsReplays reports whether the attempt, with these statements, keeps off the tables of all the fleet's replays.
func (s *Session) avoidsReplays(stmts []effects.Statement) bool {
	if s.r.tables.kept == nil || !s.keepsToRows() || effects.AnyOf(stmts, effects.BeyondRows) || !s.class.db.whole {
		return false
	}
	kept := s.r.tables.kept[s.class.db.name]
	return !slices.ContainsFunc(s.w.relied, func(on relied) bool { return on.query.DependsOn(&kept) || !on.query.StaysWithinTables() })
}
