package schemawatch

import (
	"slices"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Refresh numbers a database's refreshes, from 1. Whoever waits for one can do with any later one.
type Refresh uint64

// Refreshes is the requests that the agent read some of a database's objects now. One runs at a time.
type Refreshes struct {
	wanted, asked control.Look // the next, and the one under way
	due           bool
	begun, ended  Refresh
	failed        bool
	answer        control.Looked // its generation ends the one under way, and is zero until it is known

	all           Refresh            // the last that covered every name
	byName        map[string]Refresh // the last that read one
	byPlace       map[place]Refresh  // or its objects in one schema
	quietSince    Refresh            // the first since which the catalog had not changed, when the last began
	invalidations uint64
}

type place struct{ name, schema string }

// Next returns the first refresh that has yet to begin.
func (r *Refreshes) Next() Refresh { return r.begun + 1 }

// Ended reports whether the proxy's catalog has the result of that refresh.
func (r *Refreshes) Ended(n Refresh) bool { return r.ended >= n }

// Invalidations is the agent's count of the times that it has found the catalog changed, as of the last refresh.
func (r *Refreshes) Invalidations() uint64 { return r.invalidations }

// Request has the next refresh read some objects, and returns its number. Those that are only doubted need no reading if the agent can vouch for all.
func (r *Refreshes) Request(at effects.Changes, doubted ...string) Refresh {
	return r.request(at, effects.Changes{Names: doubted})
}

func (r *Refreshes) request(at, doubted effects.Changes) Refresh {
	r.wanted.At, r.due = r.wanted.At.Add(at), true
	doubted = doubted.Merge(r.wanted.Doubts())
	r.wanted.Doubted, r.wanted.DoubtedIn = doubted.Names, doubted.In
	return r.Next()
}

// Cancel drops what has been requested.
func (r *Refreshes) Cancel() { r.wanted, r.due = control.Look{}, false }

// Begin returns the request that should be sent to the agent now, if any.
func (r *Refreshes) Begin() (request control.Look, begins bool) {
	if begins = r.due && (r.begun == r.ended || r.failed); begins {
		r.begun, r.asked, r.wanted, r.due, r.failed = r.Next(), r.wanted, control.Look{}, false, false
	}
	return r.asked, begins
}

// Answered takes the agent's answer. After a failure, the next refresh also does for those who wait for this one.
func (r *Refreshes) Answered(answer control.Looked, err error) {
	if r.answer = answer; err != nil {
		r.answer, r.failed = control.Looked{}, true
		r.request(r.asked.At, r.asked.Doubts())
	}
}

// Generation returns that of the catalog which the proxy must fetch to end the refresh under way, or zero.
func (r *Refreshes) Generation() uint64 { return r.answer.Generation }

// ForgetGeneration is for a new agent, whose generations cannot be compared. Any fetch from now on is late enough.
func (r *Refreshes) ForgetGeneration() { r.answer.Generation = min(r.answer.Generation, 1) }

// Fetched ends the refresh under way, if a catalog of that generation has its result.
func (r *Refreshes) Fetched(generation uint64) {
	const mostNames = 1 << 16
	if r.answer.Generation == 0 || generation < r.answer.Generation {
		return
	}
	if r.ended = r.begun; r.answer.Invalidations != r.invalidations {
		r.quietSince, r.invalidations = r.ended, r.answer.Invalidations
	}
	if r.answer.All {
		r.all = r.ended
	}
	if r.byName == nil || len(r.byName)+len(r.byPlace) > mostNames {
		r.byName, r.byPlace = map[string]Refresh{}, map[place]Refresh{}
	}
	for _, name := range r.asked.Doubted {
		if r.asked.DoubtedIn[name] == nil {
			r.byName[name] = r.ended
		}
		for _, schema := range r.asked.DoubtedIn[name] {
			r.byPlace[place{name, schema}] = r.ended
		}
	}
	r.answer = control.Looked{}
}

// CoverAll reports whether every name is known as it was at that refresh, or later.
func (r *Refreshes) CoverAll(earliest Refresh) bool { return r.all >= earliest }

// Cover is CoverAll for the objects that a statement uses.
func (r *Refreshes) Cover(q *effects.Footprint, earliest Refresh) bool {
	if r.CoverAll(earliest) || !q.HasNames() {
		return true
	}
	if !r.Ended(earliest) {
		return false
	}
	seen := q.Looked()
	if Refresh(seen.AsOf) != r.ended {
		*seen = effects.Looked{AsOf: uint64(r.ended), Earliest: uint64(r.ended)}
		for _, name := range q.Names() {
			seen.Earliest = min(seen.Earliest, uint64(r.byName[name]))
		}
	}
	since := min(earliest, r.quietSince)
	return Refresh(seen.Earliest) >= since || len(r.byPlace) > 0 && r.coverPlaces(q.Objects(), since)
}

func (r *Refreshes) coverPlaces(objects effects.Changes, since Refresh) bool {
	return !slices.ContainsFunc(objects.Names, func(name string) bool {
		older := func(schema string) bool { return r.byPlace[place{name, schema}] < since }
		return r.byName[name] < since && (objects.In[name] == nil || slices.ContainsFunc(objects.In[name], older))
	})
}

// Needed returns a refresh to wait for, or zero if q is covered. It may fall short, so ask again when it has ended.
func (r *Refreshes) Needed(q *effects.Footprint, earliest Refresh) Refresh {
	switch {
	case r.Cover(q, earliest):
		return 0
	case r.begun > r.ended && r.begun >= earliest:
		return r.begun
	case r.all > 0 && r.all == r.ended, r.quietSince < r.ended && r.Cover(q, r.ended):
		return r.Request(effects.Changes{}) // most likely it vouches for all again, or nothing has changed since
	}
	return r.request(effects.Changes{}, q.Objects())
}
