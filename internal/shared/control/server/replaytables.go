package server

import (
	"context"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Keyed is a Database with foreign keys.
type Keyed interface {
	// WithNeighbours adds the names of the tables that a foreign key joins to these, in either direction.
	WithNeighbours(ctx context.Context, database string, tables []string) ([]string, error)
}

// narrowAfter is how long replays have the whole primary to themselves, if their tables can be named. Most are over sooner.
const narrowAfter = 100 * time.Millisecond

// narrowGate runs while the gate stands, and has it keep only the tables of the replays that are left.
func (t *term) narrowGate() {
	db, able := t.db.(Keyed)
	for able && wait.Sleep(t.ctx, narrowAfter) == nil && t.gate.stands() {
		if !t.gate.holdsWork() {
			continue
		}
		kept, named := &control.ReplayTables{Epoch: t.epoch, Names: map[string][]string{}}, true
		asked, err := t.fleet.pollEach(t.ctx, control.Question{ReplaysOf: t.epoch}, func(a control.Answer) {
			if named = named && a.Replays != nil; named {
				for database, tables := range a.Replays.Names {
					kept.Names[database] = append(kept.Names[database], tables...)
				}
			}
		})
		for database, tables := range kept.Names {
			if named && err == nil {
				kept.Names[database], err = db.WithNeighbours(t.ctx, database, tables)
			}
		}
		if !named || err != nil {
			continue
		}
		if t.gate.narrow(asked, time.Now()) {
			t.log.Info("the replays that are left keep only their tables", "epoch", t.epoch, "tables", kept.Names)
		}
		_, _ = t.fleet.pollEach(t.ctx, control.Question{Kept: kept}, func(control.Answer) {}) // one that does not hear goes on waiting
		if t.rivals.looks.Run != nil {
			_, _ = t.rivals.looks.Await(struct{}{}) // so that little WAL is left to read when a replay has caught up
		}
	}
}
