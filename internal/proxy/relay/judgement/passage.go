package judgement

import (
	"slices"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/shared/effects"
)

// A statement may have run any definition that has stood since it was judged, also one that has been replaced again.
// So it is judged by each state of the catalog in turn, and is taken to have done what any of them says.

// passage is how far one text has come through those states.
type passage struct {
	version effects.Version
	reached []string          // by any of its analyses since it was last up to date
	begun   bool              // there is more than one of those
	due     *effects.Analyzer // for the next, unless that is the present one
}

func passageAt(q *effects.Query, db *catalog.Copy) passage {
	return passage{version: db.Analyzer().Version(), reached: q.Reached()}
}

// underWay reports whether it has begun, and has yet to come to the present.
func (p *passage) underWay(db *catalog.Copy) bool {
	return p.due != nil || p.begun && p.version != db.Analyzer().Version()
}

// next returns the analyzer that the text must be judged by, which stays the same until take if it is not the present one.
func (p *passage) next(db *catalog.Copy) *effects.Analyzer {
	if p.due == nil {
		if p.due = db.Between(p.version, p.reached); p.due == nil {
			return db.Analyzer()
		}
	}
	return p.due
}

// take follows that analysis. A function that was running when its caller was replaced can go on to call one that is no longer reached.
func (p *passage) take(q *effects.Query, by *effects.Analyzer) {
	if p.due = nil; by.Version() > p.version {
		if strays := by.Strays(p.reached, q); strays != nil {
			p.due = by.Apart(strays...)
		}
	}
	p.version, p.begun = by.Version(), true
	p.reached = slices.Compact(slices.Sorted(slices.Values(slices.Concat(p.reached, q.Reached()))))
}

// oldest returns the least of their versions and v.
func oldest(relied []Relied, v effects.Version) effects.Version {
	for i := range relied {
		v = min(v, relied[i].version)
	}
	return v
}

// Oldest returns the earliest version by which one of the attempt's statements stands judged, or v if that is earlier.
func (j *Attempt) Oldest(v effects.Version) effects.Version { return oldest(j.relied, v) }

// Oldest is the same for a lost one.
func (l *Lost) Oldest(v effects.Version) effects.Version { return oldest(l.relied, v) }
