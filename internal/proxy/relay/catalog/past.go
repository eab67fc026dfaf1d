package catalog

import (
	"time"

	"holdfast/internal/shared/effects"
)

// A statement is judged again by every state of the catalog that it may have met, so those are kept while it runs.

const (
	mostPast   = 256
	pruneEvery = time.Second
)

// state is one that a change has led to.
type state struct {
	*effects.Analyzer
	unannounced []string // these functions may have had other definitions on the way, which the agent has not read
}

// past is the latest states, up to the present one.
type past struct {
	states    []state         // the oldest first
	forgotten effects.Version // of the last that has been dropped
	prunedAt  time.Duration
}

func (p *past) add(a *effects.Analyzer, announced *effects.Changes) {
	if p.states = append(p.states, state{a, a.Unannounced(announced)}); len(p.states) > mostPast {
		p.forget(p.states[0].Version())
	}
}

func (p *past) forget(upTo effects.Version) {
	for len(p.states) > 0 && p.states[0].Version() <= upTo {
		p.forgotten, p.states[0], p.states = p.states[0].Version(), state{}, p.states[1:]
	}
}

// prunePast drops the states that no statement can have met since it was judged.
func (db *Copy) prunePast() {
	if now := db.all.proxy.Now(); len(db.past.states) > 0 && now-db.past.prunedAt >= pruneEvery {
		db.past.prunedAt = now
		db.past.forget(db.users.OldestJudged())
	}
}

// Between returns an analyzer, for one text, for the first state after that version that has changed one of those names.
// It returns nil if the present analyzer will do. If states have been forgotten, it takes the text to do anything.
func (db *Copy) Between(after effects.Version, reached []string) *effects.Analyzer {
	if after < db.past.forgotten {
		return db.analyzer.Unsure()
	}
	for _, s := range db.past.states {
		switch {
		case s.Version() <= after:
		case effects.Reaches(reached, s.unannounced):
			return s.Wary()
		case s.Version() != db.analyzer.Version() && s.Revises(reached):
			return s.Apart()
		}
	}
	return nil
}
