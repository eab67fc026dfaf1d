package relay

import (
	"bytes"
	"math"
	"time"

	"holdfast/internal/effects"
	"holdfast/internal/session"
)

const (
	noGeneration = math.MaxUint64
	catalogRetry = 20 * time.Millisecond
)

// database is what the relay knows of one database's catalog.
type database struct {
	name       string
	classes    int
	analyzer   *effects.Analyzer
	version    uint64 // of the analyzer's snapshot
	generation uint64 // the Frontier.Catalog under which it was fetched
	loading    bool
	retryAt    time.Duration
}

// catalogCurrent reports whether statements in db may be judged now. If not,
// it starts a fetch, whose end opens the gate.
func (r *Relay) catalogCurrent(db *database) bool {
	epoch, generation := r.view.Epoch, r.frontier.Latest.Catalog
	if db.generation == generation {
		return true
	}
	if db.loading || r.now < db.retryAt {
		return false
	}
	db.loading = true
	r.world.Catalog(db.name, db.version, func(a *effects.Analyzer, version uint64, err error) {
		r.now, db.loading = r.world.Now(), false
		if err != nil {
			r.log.Warn("cannot load the catalog", "database", db.name, "error", err)
			db.retryAt = r.now + catalogRetry
			return
		}
		if a != nil {
			db.analyzer, db.version = a, version
		}
		if epoch == r.view.Epoch {
			db.generation = generation
		}
		r.openGate()
	})
	return false
}

// analyze returns what text does, by the catalog that is at hand; enter makes
// sure that it is current. It returns nil if the session must wait.
func (s *Session) analyze(text []byte) *effects.Query {
	w, a, lexing := s.w, s.class.db.analyzer, s.told.Lexing
	if q := a.Quick(text, lexing); q != nil {
		return q
	}
	if done := &w.analyzed; done.analyzer == a && bytes.Equal(done.text, text) {
		return done.query
	}
	waiting, text := s.park(forTask), bytes.Clone(text)
	s.r.world.Analyze(a, text, lexing, func(q *effects.Query) {
		if waiting.valid() {
			w.analyzed = analysis{a, text, q}
			waiting.wake()
		}
	})
	return nil
}

// analysis is the result for a costly text, which the cache need not have kept.
type analysis struct {
	analyzer *effects.Analyzer
	text     []byte
	query    *effects.Query
}

// effectsOf is analyze for a prepared statement.
func (s *Session) effectsOf(st *session.Statement) *effects.Query {
	if a := s.class.db.analyzer; st.Analyzer != a {
		q := s.analyze(st.Text)
		if q == nil {
			return nil
		}
		st.Query, st.Analyzer = q, a
	}
	return st.Query
}

// provenRead reports whether a statement may run anywhere, any number of times.
func provenRead(st *effects.Statement) bool {
	const harmless = effects.ReadsAnySetting | effects.TransactionTime
	return st.Kind == effects.Plain && st.Flags&^harmless == 0 && len(st.Sets) == 0 && st.Isolation == effects.DefaultIsolation
}
