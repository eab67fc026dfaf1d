// Package catalog keeps a proxy's copies of its databases' catalogs current, and announces the changes that its sessions make.
// It talks to the primary's agent, and never sees a session.
//
// The frontier's catalog value says that something has happened to some catalog. The
// proxy finds out what in the background, and quotes the value only once it knows.
// Until then statements go by what it knew, but only under the lease that it had
// then: no change commits before the agent has had the quote or waited that lease out.
package catalog

import (
	"errors"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

const retry = 20 * time.Millisecond

// Users are those who go by a Copy.
type Users interface {
	// Fetched follows each catalog that arrives. before is nil for the first.
	Fetched(before *effects.Analyzer, c control.Catalog)
	// Unwatched says that DDL may have passed unannounced, so every backend's statements must wait for that refresh.
	Unwatched(refresh schemawatch.Refresh)
	// Gone says that the database has been dropped, or takes no connections.
	Gone()
	// OldestJudged returns the earliest version that a statement has yet to be judged again from, or the present one.
	OldestJudged() effects.Version
}

// Copy is what a proxy knows of one database's catalog.
type Copy struct {
	all      *Copies
	users    Users
	name     string
	analyzer *effects.Analyzer
	loaded   bool // otherwise the analyzer, if there is one, only stands in
	whole    bool // see control.Catalog
	watched  ddlWatch
	changing effects.Changes
	coming   effects.Changes
	past     past

	generation uint64        // zero until it has been fetched in this epoch
	grace      time.Duration // until when it may be used although the frontier has a later one
	changedAt  uint64
	changes    uint64 // counts the values of changedAt; a new column need not show in a snapshot
	fetching   bool
	retryAt    time.Duration

	refreshes schemawatch.Refreshes
	replicas  schemawatch.Replicas
}

// Name is the database's.
func (db *Copy) Name() string { return db.name }

// Analyzer judges texts by the catalog. It is nil until one has been fetched, or stands in.
func (db *Copy) Analyzer() *effects.Analyzer { return db.analyzer }

// StandIn has an analyzer serve until the next fetch.
func (db *Copy) StandIn(a *effects.Analyzer) { db.analyzer = a }

// Loaded reports whether the analyzer is the database's own.
func (db *Copy) Loaded() bool { return db.loaded }

// Whole reports whether the agent has read all of the catalog.
func (db *Copy) Whole() bool { return db.whole }

// Partial reports whether the catalog is from an agent of this epoch that has not.
func (db *Copy) Partial() bool { return !db.whole && db.generation != 0 }

// Changing returns the changes that have been announced, and may commit at any moment. They must not be modified.
func (db *Copy) Changing() *effects.Changes { return &db.changing }

// Coming is the same for those that have been announced as Early.
func (db *Copy) Coming() *effects.Changes { return &db.coming }

// Changes counts the changes that the agent has published.
func (db *Copy) Changes() uint64 { return db.changes }

// News changes whenever the proxy learns of something that will set its backends' checks off.
func (db *Copy) News() uint64 { return db.refreshes.Invalidations() + db.changes }

// Refreshes returns the requests that the agent read some objects now. Advance sends them.
func (db *Copy) Refreshes() *schemawatch.Refreshes { return &db.refreshes }

// OnReplicas returns the state that all the replicas have.
func (db *Copy) OnReplicas() schemawatch.State { return db.replicas.Have }

// FollowReplicas brings that towards the state that the proxy knows now.
func (db *Copy) FollowReplicas(frontier *route.Frontier) { db.replicas.Follow(db.state(), frontier) }

// state is that of the catalog as the proxy knows it.
func (db *Copy) state() schemawatch.State {
	return schemawatch.State{Definitions: db.analyzer.Version(), Storage: db.analyzer.StorageVersion(), Changes: db.changes}
}

// NeedsWholePass reports whether q may have met a change that nobody has announced, and that a look at its names does not find.
func (db *Copy) NeedsWholePass(q *effects.Query, earliest schemawatch.Refresh) bool {
	return db.analyzer.Untriggered() && !db.refreshes.CoverAll(earliest) && q.ComputesNames()
}

// Usable reports whether statements may be judged by the catalog now.
func (db *Copy) Usable() bool {
	return db.generation != 0 && (db.generation >= db.all.frontier.Latest.Catalog || db.all.proxy.Now() < db.grace)
}

// Current reports whether statements in db may be judged now, after that refresh
// or a later one. If not, it asks for what is missing, whose arrival is told to the Proxy.
func (db *Copy) Current(refresh schemawatch.Refresh) bool {
	if db.Usable() && db.refreshes.Ended(refresh) {
		return true
	}
	db.Advance()
	return false
}

// Advance starts the fetch and the refresh that are due.
func (db *Copy) Advance() {
	if db.refreshes.Fetched(db.generation); db.all.proxy.Now() >= db.retryAt && db.all.serving() {
		db.ask()
	}
}

// Expect asks a new primary's agent while its epoch opens, so that the answers come with the first lease.
func (db *Copy) Expect() {
	if db.loaded && !db.fetching {
		db.refreshes.Request(effects.Changes{}) // for the carried backends
		db.ask()
	}
}

func (db *Copy) ask() {
	if !db.fetching && db.generation < max(1, db.all.frontier.Latest.Catalog, db.refreshes.Generation()) {
		db.fetch()
	}
	if request, begins := db.refreshes.Begin(); begins {
		request.Database = db.name
		db.all.agent.LookAtCatalog(request, func(answer control.Looked, err error) {
			db.refreshes.Answered(answer, err)
			db.heard(err)
		})
	}
}

func (db *Copy) fetch() {
	var have *effects.Analyzer
	if db.fetching = true; db.loaded {
		have = db.analyzer
	}
	epoch := db.all.proxy.Epoch()
	db.all.agent.Catalog(db.name, have, func(a *effects.Analyzer, c control.Catalog, err error) {
		if db.fetching = false; err == nil {
			db.Take(a, c)
		}
		if err == nil && epoch == db.all.proxy.Epoch() {
			db.generation = max(db.generation, c.Generation)
			db.noteWhole(c.Whole)
		}
		db.heard(err)
	})
}

// Take replaces the catalog by one that the agent has sent.
func (db *Copy) Take(a *effects.Analyzer, c control.Catalog) {
	first, before := !db.loaded, db.analyzer
	if !first && before.Version() != a.Version() {
		db.past.add(a, &db.changing)
	}
	db.watched.secret = c.DDLSecret
	if db.analyzer, db.loaded = a, true; !c.Whole {
		c.Changing = c.Changing.Add(db.changing) // their ends may have been told to the old primary, or to nobody
	}
	if db.changing, db.coming = c.Changing, c.Coming; db.changedAt != c.ChangedAt {
		db.changedAt = c.ChangedAt
		db.changes++
	}
	if first {
		db.replicas.Have, db.past, before = db.state(), past{}, nil
	}
	db.users.Fetched(before, c)
	db.all.proxy.AskFrontier() // the agent waits to hear the generation quoted
}

// heard follows any answer about a database.
func (db *Copy) heard(err error) {
	db.all.proxy.ReadClock()
	if err != nil {
		db.retryAt = db.all.proxy.Now() + retry
	}
	if errors.Is(err, control.ErrNoDatabase) {
		db.refreshes.Cancel()
		db.users.Gone()
		db.generation, db.grace, db.loaded, db.changing = 0, 0, false, effects.Changes{} // another may take its name
		return
	} else if err != nil {
		db.all.log.Warn("cannot load the catalog", "database", db.name, "error", err)
	}
	db.Advance()
	db.all.proxy.CatalogArrived()
}
