package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// fitness is what it takes for a backend to serve a session.
type fitness uint8

const (
	use     fitness = iota // only the session's settings
	reset                  // as by DISCARD ALL, first
	replace                // no SQL will do, so it takes another backend
)

// needs is what a transaction asks of its backend, beyond what its session always does.
type needs struct {
	unset   []string // custom settings that it must never have had
	noTemp  bool     // it must have had no temporary table, which fixes temp_buffers
	path    bool     // it must have compiled no function whose types another search path chose
	noPath  bool     // nor any whose types a search path did, since the transaction changes its own
	startup []string // it must have logged in with the session's values of these settings
	modules bool     // it has started over to load a module first
	spare   bool     // unset is only a precaution, and not worth a login that fails

	noTempSchema bool // it must have no temporary schema, or the session one of its own
}

// picky reports whether a backend can fail them for good.
func (n *needs) picky() bool {
	return len(n.unset) > 0 || n.noTemp || n.noTempSchema || n.path || n.noPath
}

// require adds to the needs of the transaction's later attempts.
func (s *Session) require(more needs) {
	w := s.w
	n := &w.needs
	if len(more.unset) > 0 {
		n.spare = more.spare && (n.spare || len(n.unset) == 0)
	}
	n.unset, n.noTemp, n.modules = sortedUnion(n.unset, more.unset), n.noTemp || more.noTemp, n.modules || more.modules
	n.path, n.noPath, n.noTempSchema = n.path || more.path, n.noPath || more.noPath, n.noTempSchema || more.noTempSchema
	if more.startup != nil {
		s.joinWithStartup(more.startup)
	}
	if len(more.unset) > 0 {
		s.r.counters.UnsetMoves++
		s.class.names.soughtAt = s.r.now
	}
	if w.started && !more.spare {
		s.noteHabits(more.unset, false)
	}
}

func sortedUnion(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// Fit says whether the backend suits a session, as far as the needs of its transaction are known.
func (b *Backend) Fit(s *Session) fitness {
	n := &s.w.needs
	switch {
	case s.pin != 0:
		return use
	case b.private && b.lastUser != s, n.noTemp && b.usedTemp, s.seeksFresh() && !b.compiled.isFreeFor(s),
		b.temp.showsTo(s), n.path && !b.compiled.suits(s, nil), n.noPath && !b.compiled.path.isFreeFor(s),
		slices.ContainsFunc(n.unset, b.knows) && (!n.spare || b.loginFailedAt() < s.w.clock.Began()):
		return replace
	case b.soiledBy != nil && b.soiledBy != s:
		return reset
	case b.use.any && b.use.only != s && b.use.since != s.class.db.analyzer.Version():
		return reset // a change that came through no proxy is found late, and may have put code where none was seen
	}
	return use
}

// loginFailedAt returns when the class last failed to open a backend like this one.
func (b *Backend) loginFailedAt() time.Duration {
	if b.replica {
		return b.class.failedAt
	}
	return b.class.primaryFailedAt
}

// checkFit says whether statements may run on the session's backend.
func (s *Session) checkFit(stmts []effects.Statement, bind []byte) step {
	w := s.w
	if w.Status() == wire.Failed {
		return step{}
	}
	if !w.started && s.pin == 0 && !w.needs.noTemp && s.changesTempBuffers(stmts) {
		return restartWith(needs{noTemp: true})
	}
	if next := s.checkTemporarySchema(stmts); next.kind != proceed {
		return next
	}
	if next := s.checkText(stmts); next.kind != proceed {
		return next
	}
	if next := s.checkShadowed(stmts); next.kind != proceed {
		return next
	}
	if next := s.checkComputed(stmts, bind); next.kind != proceed {
		return next
	}
	if next := s.checkUnnamed(stmts, bind); next.kind != proceed {
		return next
	}
	if next := s.checkNames(stmts, bind); next.kind != proceed {
		return next
	}
	if !w.started && w.needs.picky() && s.backend.Fit(s) == replace {
		return restartWith(needs{})
	}
	return s.checkModules(stmts, bind)
}

// changesTempBuffers reports whether the backend would refuse the session's temp_buffers.
func (s *Session) changesTempBuffers(stmts []effects.Statement) bool {
	const name = "temp_buffers"
	if !s.backend.usedTemp {
		return false
	}
	want, wanted := s.settings.Get(name)
	have, _ := s.backend.settings.Get(name)
	return wanted && want != have || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return slices.Contains(st.Sets, effects.Setting{Name: name})
	})
}

// usesUpBackend reports whether statements may leave what nobody can name, or run code that makes a temporary object.
func usesUpBackend(stmts []effects.Statement) bool {
	return effects.AnyOf(stmts, effects.Opaque) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return mayMakeTemporary(&st) && !makesTempSchema(&st) })
}

// isPicky reports whether the session's request may find no backend that will do.
func (s *Session) isPicky() bool { return s.w.needs.picky() || s.seeksFresh() }

// Rate prefers the backend that the session used last, which needs no change at all, and then one that has its statement.
func (a *asker) Rate(pb *pool.Backend) int {
	s, b := (*Session)(a), backendOf(pb)
	switch taken := b.private && b.lastUser != s || b.temp.showsTo(s); {
	case s.isPicky() && b.Fit(s) == replace, taken && s.w.request.Urgent && !s.w.recovered: // the latter has had one closed for it
		return -1
	case taken:
		return 0
	case b.replica || !s.likesTempSchema():
		return a.rateWarmth(b)
	case b.temp.exists:
		return max(a.rateWarmth(b), pool.Best-1)
	}
	return min(a.rateWarmth(b), pool.Best-2)
}

func (a *asker) rateWarmth(b *Backend) int {
	s := (*Session)(a)
	own := s.settings.Len() > 0 || s.migrating
	switch rating := s.spares(b); {
	case !b.compiled.suits(s, nil), !b.compiled.speaks(s):
		return 1
	case rating > 0:
		return 2 + rating
	case b.lastUser != s && (!a.Warm(&b.Backend) || !b.plans.suit(s)):
		return 1
	case own && (b.lastUser != s || s.sparing()):
		return 2
	}
	return pool.Best
}

// Spoils reports whether the session would take a backend from its owner, or give it a name that others have needed it to lack.
func (a *asker) Spoils(pb *pool.Backend) bool {
	s, b := (*Session)(a), backendOf(pb)
	if b.private {
		return b.lastUser != s && !b.lastUser.closed
	}
	return b.temp.showsTo(s) || slices.ContainsFunc(b.keptFrom, func(name string) bool { return s.settings.Has(name) && !b.knows(name) })
}

// sparing reports whether the session has custom settings, and others have lately needed backends without some.
func (s *Session) sparing() bool {
	const recently = 5 * time.Second
	return s.class.names.soughtAt != 0 && s.r.now-s.class.names.soughtAt <= recently && s.settings.Len() != s.eagerSettings().Len()
}

// spares is then higher the less the backend would be spoilt for them, and zero if it has none of the session's.
func (s *Session) spares(b *Backend) (known int) {
	if !s.sparing() {
		return 0
	}
	for name := range s.settings.All() {
		if b.defined[name] {
			known++
		}
	}
	return min(known, 1) * (2*(maxDefined+known) - len(b.defined))
}
