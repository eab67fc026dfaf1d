package relay

import (
	"bytes"
	"math"
	"slices"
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
	name         string
	classes      int
	analyzer     *effects.Analyzer
	version      uint64 // of the analyzer's snapshot
	generation   uint64 // the Frontier.Catalog under which it was fetched
	changes      uint64 // counts new snapshots and generations; a new column need not show in a snapshot
	begun, ended uint64 // fetches; one runs at a time
	nextConfirm  time.Duration
	unconfirmed  int // new shapes that have passed since the last confirmation
	retryAt      time.Duration
}

// catalogCurrent reports whether statements in db may be judged now, by that
// fetch or a later one. If not, it starts a fetch, whose end opens the gate.
func (r *Relay) catalogCurrent(db *database, fetch uint64) bool {
	epoch, generation := r.view.Epoch, r.frontier.Latest.Catalog
	if db.generation == generation && db.ended >= fetch {
		return true
	}
	if db.begun > db.ended || r.now < db.retryAt {
		return false
	}
	db.begun++
	r.world.Catalog(db.name, db.version, func(a *effects.Analyzer, version uint64, err error) {
		r.now = r.world.Now()
		if err != nil {
			db.begun--
			r.log.Warn("cannot load the catalog", "database", db.name, "error", err)
			db.retryAt = r.now + catalogRetry
			return
		}
		if a != nil || db.generation != generation {
			db.changes++
		}
		if db.ended++; a != nil {
			db.analyzer, db.version = a, version
		}
		if epoch == r.view.Epoch {
			db.generation = generation
		}
		r.openGate()
	})
	return false
}

// confirm has the session's next statement wait for a look at the live catalog,
// if its shape is new or not understood. Agents notice a schema change that came
// through no proxy only by polling, and what follows one is usually a new shape.
func (s *Session) confirm(q *effects.Query) {
	// A look costs the primary milliseconds, so shapes that never repeat cannot each have
	// one. Beyond a thousand a second nearly all go without, and the looks become rarer.
	const leastGap, mostGap, gapPerShape = 10 * time.Millisecond, 100 * time.Millisecond, time.Millisecond
	r, w, db := s.r, s.w, s.class.db
	if q.Confirmed || w.stale || w.fetch != 0 || s.pin == pinOpaque || w.flags&effects.Schema != 0 {
		return
	}
	if !notUnderstood(q) {
		if db.nextConfirm = max(db.nextConfirm, r.now-time.Second); db.nextConfirm > r.now {
			db.unconfirmed++
			return
		}
		db.nextConfirm += min(max(time.Duration(db.unconfirmed)*gapPerShape, leastGap), mostGap)
		db.unconfirmed = 0
	}
	w.fetch = db.begun + 1
}

// onlySchema reports whether statements are all DDL that is understood. In a run
// of those, each would otherwise wait for the whole catalog to be loaded again.
// They are then treated like statements that follow DDL in one transaction.
func onlySchema(stmts []effects.Statement) bool {
	return len(stmts) > 0 && !slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.Flags&(effects.Schema|effects.Opaque) != effects.Schema
	})
}

func notUnderstood(q *effects.Query) bool {
	return slices.ContainsFunc(q.Statements, func(st effects.Statement) bool { return st.Flags&effects.Opaque != 0 })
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
	const harmless = effects.ReadsAnySetting | effects.TransactionTime | effects.SeesTimeout
	return st.Kind == effects.Plain && st.Flags&^harmless == 0 && len(st.Sets) == 0 && st.Isolation == effects.DefaultIsolation
}
