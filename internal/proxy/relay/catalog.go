package relay

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// The frontier's catalog value says that something has happened to some catalog. The
// relay finds out what in the background, and quotes the value only once it knows.
// Until then statements go by what it knew, but only under the lease that it had
// then: no change commits before the agent has had the quote or waited that lease out.

const catalogRetry = 20 * time.Millisecond

// Catalogs is the part of the World that knows of schemas. See control.Client.
type Catalogs interface {
	// Catalog brings have up to date, or if that is nil makes a first analyzer.
	Catalog(database string, have *effects.Analyzer, done func(*effects.Analyzer, control.Catalog, error))
	CatalogNews(have map[string]uint64, done func(control.CatalogNews, error))
	LookAtCatalog(look control.Look, done func(control.Looked, error))
	Announce(change control.SchemaChange, done func(error))
}

// schemas is what the relay keeps for all its databases' catalogs.
type schemas struct {
	schemaTicket  route.Ticket // taken after the latest change of any
	quote         uint64
	askingNews    bool
	announcements []*announcement
	rejudging     []waiter
	refreshing    []*Backend // paused for a refresh
	afterLoss     []func()   // see judgedAfterLoss
}

// database is what the relay knows of one database's catalog.
type database struct {
	name     string
	classes  int
	analyzer *effects.Analyzer
	loaded   bool // otherwise the analyzer, if there is one, only stands in
	whole    bool // see control.Catalog
	watched  ddlWatch
	changing effects.Changes
	coming   effects.Changes

	generation uint64        // zero until it has been fetched in this epoch
	grace      time.Duration // until when it may be used although the frontier has a later one
	changedAt  uint64
	changes    uint64 // counts the values of changedAt; a new column need not show in a snapshot
	fetching   bool
	retryAt    time.Duration

	flushedAt time.Duration // when its backends were last told to publish their counters

	habits    map[habit]bool
	readNames map[string]bool // the custom settings that clients have read
	reuse     reuse.Database
	config    replay.ServerConfig
	reloads   reloads.Reloads
	refreshes schemawatch.Refreshes
	replicas  schemawatch.Replicas
}

// state is that of the catalog as the relay knows it.
func (db *database) state() schemawatch.State {
	return schemawatch.State{Definitions: db.analyzer.Version(), Storage: db.analyzer.StorageVersion(), Changes: db.changes}
}

// usable reports whether statements may be judged by the catalog now.
func (r *Relay) usable(db *database) bool {
	return db.generation != 0 && (db.generation >= r.frontier.Latest.Catalog || r.now < db.grace)
}

// catalogCurrent reports whether statements in db may be judged now, after that refresh
// or a later one. If not, it asks for what is missing, whose arrival opens the gate.
func (r *Relay) catalogCurrent(db *database, refresh schemawatch.Refresh) bool {
	if r.usable(db) && db.refreshes.Ended(refresh) {
		return true
	}
	r.advance(db)
	return false
}

// advance starts the fetch and the refresh that are due.
func (r *Relay) advance(db *database) {
	if db.refreshes.Fetched(db.generation); r.now >= db.retryAt && r.serving() {
		r.askOfCatalog(db)
	}
}

// expectCatalog asks a new primary's agent while its epoch opens, so that the answers come with the first lease.
func (r *Relay) expectCatalog(db *database) {
	if db.loaded && !db.fetching {
		db.refreshes.Request(effects.Changes{}) // for the carried backends
		r.askOfCatalog(db)
	}
}

func (r *Relay) askOfCatalog(db *database) {
	if !db.fetching && db.generation < max(1, r.frontier.Latest.Catalog, db.refreshes.Generation()) {
		r.fetchCatalog(db)
	}
	if request, begins := db.refreshes.Begin(); begins {
		request.Database = db.name
		r.world.LookAtCatalog(request, func(answer control.Looked, err error) {
			db.refreshes.Answered(answer, err)
			r.heardOf(db, err)
		})
	}
}

func (r *Relay) fetchCatalog(db *database) {
	var have *effects.Analyzer
	if db.fetching = true; db.loaded {
		have = db.analyzer
	}
	epoch := r.view.Epoch
	r.world.Catalog(db.name, have, func(a *effects.Analyzer, c control.Catalog, err error) {
		if db.fetching = false; err == nil {
			r.takeCatalog(db, a, c)
		}
		if err == nil && epoch == r.view.Epoch {
			db.generation = max(db.generation, c.Generation)
			r.noteWhole(db, c.Whole)
		}
		r.heardOf(db, err)
	})
}

func (r *Relay) takeCatalog(db *database, a *effects.Analyzer, c control.Catalog) {
	first, before := !db.loaded, db.analyzer
	db.watched.secret = c.DDLSecret
	if db.analyzer, db.loaded = a, true; !c.Whole {
		c.Changing = c.Changing.Add(db.changing) // their ends may have been told to the old primary, or to nobody
	}
	if db.changing, db.coming = c.Changing, c.Coming; db.changedAt != c.ChangedAt {
		db.changedAt = c.ChangedAt
		db.changes++
	}
	if db.config.Take(c.Settings); first {
		db.replicas.Have = db.state()
	} else {
		r.endRenamedRoles(db, before)
	}
	r.touchCommits()
	r.AskFrontier() // the agent waits to hear the generation quoted
}

// heardOf follows any answer about a database.
func (r *Relay) heardOf(db *database, err error) {
	r.now = r.world.Now()
	if err != nil {
		db.retryAt = r.now + catalogRetry
	}
	if errors.Is(err, control.ErrNoDatabase) {
		db.refreshes.Cancel()
		r.endSessionsOf(db)
		return
	} else if err != nil {
		r.log.Warn("cannot load the catalog", "database", db.name, "error", err)
	}
	r.advance(db)
	r.wakeRejudging()
	r.openGate()
}

// endSessionsOf ends the sessions of a database that is gone, as DROP DATABASE ... WITH (FORCE) does.
func (r *Relay) endSessionsOf(db *database) {
	for _, s := range r.sessions {
		if s.class.db == db {
			s.dismiss(failure.New(failure.CodeAdminShutdown, `terminating connection because database "%s" has been dropped or takes no connections`, db.name))
		}
	}
	db.generation, db.grace, db.loaded, db.changing = 0, 0, false, effects.Changes{} // another may take its name
}

// catalogMoved acts on a new catalog value. The last one came with a lease until then.
func (r *Relay) catalogMoved(last uint64, leaseEnd time.Duration) {
	r.schemaTicket = r.frontier.Ticket()
	if r.frontier.Latest.Catalog < last {
		r.forgetGenerations() // a restarted agent's clock has gone back
	}
	for _, db := range r.databases {
		if db.generation >= last {
			db.grace = leaseEnd
		}
	}
	r.askNews()
}

func (r *Relay) forgetGenerations() {
	for _, db := range r.databases {
		db.generation, db.grace, db.whole = 0, 0, false
		db.replicas.ForgetPosition()
		db.refreshes.ForgetGeneration()
	}
}

// askNews asks which of the databases that are behind have changed. For one, it is as quick to fetch it.
func (r *Relay) askNews() {
	if r.askingNews || !r.serving() {
		return
	}
	var behind []*database
	for _, db := range r.databases {
		if db.generation != 0 && db.generation < r.frontier.Latest.Catalog && !db.fetching && r.now >= db.retryAt {
			behind = append(behind, db)
		}
	}
	if len(behind) == 1 {
		r.advance(behind[0])
	}
	if len(behind) < 2 {
		return
	}
	have := map[string]uint64{}
	for _, db := range behind {
		have[db.name] = min(db.generation, cmp.Or(have[db.name], db.generation)) // a dropped one may share its name
	}
	r.askingNews = true
	r.world.CatalogNews(have, func(news control.CatalogNews, err error) {
		r.now, r.askingNews = r.world.Now(), false
		for _, db := range behind {
			if err != nil || slices.Contains(news.Changed, db.name) {
				r.advance(db)
			} else if db.generation == have[db.name] {
				db.generation = news.Generation
			}
		}
		r.AskFrontier()
		r.askNews()
		r.wakeRejudging()
		r.openGate()
	})
}

// catalogQuote is the latest catalog value before which no statement will be judged.
func (r *Relay) catalogQuote() uint64 {
	if latest := r.frontier.Latest.Catalog; r.quote != latest {
		r.quote = latest
		for _, db := range r.databases {
			if r.usable(db) {
				r.quote = min(r.quote, db.generation)
			}
		}
	}
	return r.quote
}

// tendCatalogs is part of the sweep.
func (r *Relay) tendCatalogs() {
	r.askNews()
	for _, db := range r.databases {
		if db.loaded {
			db.replicas.Follow(db.state(), &r.frontier)
			r.noteWatched(db)
		}
	}
	r.renewAnnouncements()
	r.wakeRejudging()
}
