package reuse

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Fitness is what it takes for a backend to serve a session.
type Fitness uint8

const (
	Use     Fitness = iota // only the session's settings
	Reset                  // as by DISCARD ALL, first
	Replace                // no SQL will do, so it takes another backend
)

// Needs is all that a transaction has come to ask of its backend.
type Needs struct {
	flow.Needs
	likesFresh bool // see wouldLikeFresh
}

// Picky reports whether a backend can fail them for good.
func (n *Needs) Picky() bool {
	return len(n.Unset) > 0 || n.NoTemp || n.NoTempSchema || n.Path || n.NoPath || n.Kept
}

// Require adds to the needs of the transaction's later attempts.
func (r *Request) Require(more flow.Needs) {
	n := r.Needs
	if len(more.Unset) > 0 {
		n.Spare = more.Spare && (n.Spare || len(n.Unset) == 0)
	}
	n.Unset, n.NoTemp, n.Modules = outline.SortedUnion(n.Unset, more.Unset), n.NoTemp || more.NoTemp, n.Modules || more.Modules
	n.Path, n.NoPath, n.NoTempSchema = n.Path || more.Path, n.NoPath || more.NoPath, n.NoTempSchema || more.NoTempSchema
	n.Kept = n.Kept || more.Kept
}

// Sought follows a transaction that has had to move for a backend which lacks some names.
func (c *Class) Sought(now time.Duration) { c.soughtAt = now }

// Picky reports whether the request may find no backend that will do.
func (r *Request) Picky() bool { return r.Needs.Picky() || r.SeeksFresh() }

// An Offer is where a backend stands in its pool, for one session.
type Offer struct {
	Last    bool // the session has used it last
	Replica bool
	// SameSchemas says that the search path of its last user led where the session's does.
	SameSchemas bool
}

// Fit says whether the backend suits a session, as far as the needs of its transaction are known.
func (b *Backend) Fit(r *Request, o Offer) Fitness {
	n, u := r.Needs, r.User
	switch {
	case r.Pin != 0:
		return Use
	case b.Private() && !o.Last, n.NoTemp && b.usedTemp, r.SeeksFresh() && !b.compiled.IsFreeFor(u),
		b.temp.showsTo(r), n.Path && !b.compiled.suits(r, nil), n.NoPath && !b.compiled.path.IsFreeFor(u),
		n.Kept && b.compiled.kept.mayMislead(r, nil),
		slices.ContainsFunc(n.Unset, b.Knows) && (!n.Spare || !r.Server.LoginFailed(o.Replica)):
		return Replace
	case b.soiledBy != nil && b.soiledBy != u:
		return Reset
	case b.use.any && b.use.only != u && b.use.since != r.Analyzer.Version():
		return Reset // a change that came through no proxy is found late, and may have put code where none was seen
	}
	return Use
}

// CheckTempBuffers moves a transaction whose temp_buffers the backend, which has those settings, would refuse.
func (b *Backend) CheckTempBuffers(r *Request, held *session.Settings, stmts []effects.Statement) flow.Step {
	const name = "temp_buffers"
	if r.Started || r.Pin != 0 || r.Needs.NoTemp || !b.usedTemp {
		return flow.Step{}
	}
	want, wanted := r.Settings.Get(name)
	have, _ := held.Get(name)
	if wanted && want != have || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return slices.Contains(st.Sets, effects.Setting{Name: name})
	}) {
		return flow.RestartWith(flow.Needs{NoTemp: true})
	}
	return flow.Step{}
}

// UsesUpBackend reports whether statements may leave what nobody can name, or run code that makes a temporary object.
func UsesUpBackend(stmts []effects.Statement) bool {
	return effects.AnyOf(stmts, effects.Opaque) || effects.Any(stmts, func(st *effects.Statement) bool { return mayMakeTemporary(st) && !makesTempSchema(st) })
}
