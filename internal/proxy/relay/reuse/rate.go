package reuse

import (
	"math/bits"
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
)

// Asker is what only the rating of a backend needs to know of a session.
type Asker interface {
	// Has reports whether the backend is likely to have the request's statement, and whether the request begins by binding a named one.
	Has(b *pool.Backend) (has, named bool)
	// Insists reports whether a backend has been closed to make room for the request.
	Insists() bool
	// Migrating reports whether the session's last transaction changed the schema.
	Migrating() bool
	// HasLazySettings reports whether it has custom settings that not every statement needs.
	HasLazySettings() bool
}

// How well a backend suits. One that has lately served the same schemas has their tables in its caches, their plans and their search path.
// If none is idle, the one that has idled longest is taken, so that tenants do not drive each other out of one while others are unused.
const (
	unsuited         = 1 + iota
	ofAnother        // and up to mostAge more
	ofAnotherButWarm = iota + mostAge + 1
	ofTenant
	ofTenantAndWarm

	mostAge = 12 // doublings of a millisecond
)

// Rate prefers the backend that the session used last, which needs no change at all, then one of its tenant's, and then one that has its statement.
func (b *Backend) Rate(r *Request, o Offer, a Asker, pooled *pool.Backend) int {
	switch taken := b.Private() && !o.Last || b.temp.showsTo(r); {
	case r.Picky() && b.Fit(r, o) == Replace, taken && a.Insists():
		return -1
	case taken:
		return 0
	case b.IsApart() && !r.LikesTempSchema():
		return unsuited
	case o.Replica || !r.LikesTempSchema():
		return b.rateWarmth(r, o, a, pooled)
	case b.temp.exists:
		return max(b.rateWarmth(r, o, a, pooled), pool.Best-1)
	}
	return min(b.rateWarmth(r, o, a, pooled), pool.Best-2)
}

func (b *Backend) rateWarmth(r *Request, o Offer, a Asker, pooled *pool.Backend) int {
	own := r.Settings.Len() > 0 || a.Migrating()
	has, named := a.Has(pooled)
	another := !o.SameSchemas && (!o.Last || !a.Migrating()) // a migration would soil each tenant's in turn
	switch rating := b.spares(r, a); {
	case !b.compiled.suits(r, nil), !b.compiled.speaks(r), b.compiled.kept.mayMislead(r, nil):
		return unsuited
	case rating > 0:
		return ofTenantAndWarm + rating
	case another && has:
		return ofAnotherButWarm
	case another:
		return ofAnother + min(mostAge, bits.Len64(uint64((r.Now-pooled.Since)/time.Millisecond)))
	case !o.Last && (named && !has || !b.plans.suit(r)):
		return ofTenant
	case own && (!o.Last || r.sparing(a)):
		return ofTenantAndWarm
	}
	return pool.Best
}

// Spoils reports whether the session would meet the temporary schema of a backend that is not private, or give it a name that others have needed it to lack.
func (b *Backend) Spoils(r *Request) bool {
	return b.temp.showsTo(r) || slices.ContainsFunc(b.keptFrom, func(name string) bool { return r.Settings.Has(name) && !b.Knows(name) })
}

// sparing reports whether the session has custom settings, and others have lately needed backends without some.
func (r *Request) sparing(a Asker) bool {
	const recently = 5 * time.Second
	return r.Class.soughtAt != 0 && r.Now-r.Class.soughtAt <= recently && a.HasLazySettings()
}

// spares is then higher the less the backend would be spoilt for them, and zero if it has none of the session's.
func (b *Backend) spares(r *Request, a Asker) (known int) {
	if !r.sparing(a) {
		return 0
	}
	for name := range r.Settings.All() {
		if b.defined[name] {
			known++
		}
	}
	return min(known, 1) * (2*(maxDefined+known) - len(b.defined))
}
