package catalog

import (
	"slices"
	"time"

	"holdfast/internal/shared/effects"
)

// A statement is judged again by every state of the catalog that it may have met, so those are kept while it runs.

const (
	mostPast   = 256
	pruneEvery = time.Second
)

// past is the states before the present one.
type past struct {
	states    []*effects.Analyzer // the oldest first
	forgotten effects.Version     // of the last that has been dropped
	prunedAt  time.Duration
}

func (p *past) add(a *effects.Analyzer) {
	if p.states = append(p.states, a); len(p.states) > mostPast {
		p.forget(p.states[0].Version())
	}
}

func (p *past) forget(upTo effects.Version) {
	for len(p.states) > 0 && p.states[0].Version() <= upTo {
		p.forgotten, p.states[0], p.states = p.states[0].Version(), nil, p.states[1:]
	}
}

// prunePast drops the states that no statement can have met since it was judged.
func (db *Copy) prunePast() {
	if now := db.all.proxy.Now(); len(db.past.states) > 0 && now-db.past.prunedAt >= pruneEvery {
		db.past.prunedAt = now
		db.past.forget(db.users.OldestJudged())
	}
}

// Between returns an analyzer, for one use, for the first state after that version and before the present
// that has changed one of those names, or nil. If states have been forgotten, it takes a text to do anything.
func (db *Copy) Between(after effects.Version, reached []string) *effects.Analyzer {
	if after < db.past.forgotten {
		return db.analyzer.Unsure()
	}
	if i := slices.IndexFunc(db.past.states, func(a *effects.Analyzer) bool { return a.Version() > after && a.Revises(reached) }); i >= 0 {
		return db.past.states[i].Apart()
	}
	return nil
}
