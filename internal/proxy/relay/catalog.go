package relay

import (
	"time"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/relay/reset"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// schemas is the databases' catalogs, and those who wait for one.
type schemas struct {
	catalogs   *catalog.Copies
	rejudging  []waiter
	refreshing []*Backend // paused for a refresh
	afterLoss  []func()   // see judgedAfterLoss
}

// catalogKeeper is the relay as a catalog.Proxy.
type catalogKeeper struct{ r *Relay }

func (k catalogKeeper) Now() time.Duration { return k.r.now }
func (k catalogKeeper) ReadClock()         { k.r.tick() }
func (k catalogKeeper) Epoch() uint64      { return k.r.view.Epoch }
func (k catalogKeeper) AskFrontier()       { k.r.AskFrontier() }
func (k catalogKeeper) Announced()         { k.r.openGate() }

func (k catalogKeeper) CatalogArrived() {
	k.r.wakeRejudging()
	k.r.openGate()
}

// database is what the relay knows of one.
type database struct {
	*catalog.Copy
	r       *Relay
	classes int

	flushedAt time.Duration // when its backends were last told to publish their counters

	names   custom.Database
	reuse   reuse.Database
	config  replay.ServerConfig
	reloads reloads.Reloads

	domainChecks judgement.DomainChecks
	paths        reset.Paths
}

// Gone ends the sessions of a database that is gone, as DROP DATABASE ... WITH (FORCE) does.
func (db *database) Gone() {
	for _, s := range db.r.sessions {
		if s.class.db == db {
			s.dismiss(failure.New(failure.CodeAdminShutdown, `terminating connection because database "%s" has been dropped or takes no connections`, db.Name()))
		}
	}
}

// Fetched acts on a catalog that has arrived.
func (db *database) Fetched(before *effects.Analyzer, c control.Catalog) {
	if db.config.Take(c.Settings); before != nil {
		db.r.endRenamedRoles(db, before)
	}
	db.r.touchCommits()
}

// OldestJudged is asked only for a while after a change.
func (db *database) OldestJudged() effects.Version {
	oldest := db.Analyzer().Version()
	for _, s := range db.r.sessions {
		if s.w != nil && s.class.db == db {
			oldest = s.w.judgement.Oldest(oldest)
		}
		if s.unjudged != nil && s.class.db == db {
			oldest = s.unjudged.Oldest(oldest)
		}
	}
	return oldest
}

// Unwatched has each backend's statements wait for a refresh.
func (db *database) Unwatched(refresh schemawatch.Refresh) {
	for _, b := range db.r.backends {
		if b.class.db == db {
			b.checks.Invalidate(0, refresh)
		}
	}
}
