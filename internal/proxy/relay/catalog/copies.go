package catalog

import (
	"cmp"
	"log/slog"
	"slices"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Agent is the primary's. No method blocks, and each calls done later, on the caller's goroutine. See control.Client.
type Agent interface {
	// Now reads the clock.
	Now() time.Duration
	// Catalog brings have up to date, or if that is nil makes a first analyzer.
	Catalog(database string, have *effects.Analyzer, done func(*effects.Analyzer, control.Catalog, error))
	CatalogNews(have map[string]uint64, done func(control.CatalogNews, error))
	LookAtCatalog(look control.Look, done func(control.Looked, error))
	Announce(change control.SchemaChange, done func(error))
}

// Proxy is whoever keeps the copies.
type Proxy interface {
	// Now is the time of the event that is being handled. ReadClock brings it up to date.
	Now() time.Duration
	ReadClock()
	Epoch() uint64
	// AskFrontier has the next question to the agent, with the Quote, sent soon.
	AskFrontier()
	// CatalogArrived and Announced let those who wait for such a thing look again.
	CatalogArrived()
	Announced()
}

// Copies is all that a proxy has.
type Copies struct {
	agent    Agent
	proxy    Proxy
	frontier *route.Frontier
	log      *slog.Logger

	copies        []*Copy
	ticket        route.Ticket // taken after the latest change of any
	quote         uint64
	askingNews    bool
	announcements []*announcement
}

// New returns an empty set.
func New(agent Agent, proxy Proxy, frontier *route.Frontier, log *slog.Logger) *Copies {
	return &Copies{agent: agent, proxy: proxy, frontier: frontier, log: log}
}

// Open adds a database, whose catalog is fetched when it is first needed.
func (all *Copies) Open(name string, users Users) *Copy {
	db := &Copy{all: all, users: users, name: name}
	all.copies = append(all.copies, db)
	return db
}

// Close drops one that nobody uses any more.
func (db *Copy) Close() {
	db.all.copies = slices.DeleteFunc(db.all.copies, func(other *Copy) bool { return other == db })
}

// Ticket was taken after the latest change of any catalog.
func (all *Copies) Ticket() route.Ticket { return all.ticket }

func (all *Copies) serving() bool { return all.frontier.Live(all.proxy.Now()) }

// Moved acts on a new catalog value. The last one came with a lease until then.
func (all *Copies) Moved(last uint64, leaseEnd time.Duration) {
	all.ticket = all.frontier.Ticket()
	if all.frontier.Latest.Catalog < last {
		all.ForgetGenerations() // a restarted agent's clock has gone back
	}
	for _, db := range all.copies {
		if db.generation >= last {
			db.grace = leaseEnd
		}
	}
	all.askNews()
}

// ForgetGenerations is for a new agent, whose generations cannot be compared with the last one's.
func (all *Copies) ForgetGenerations() {
	for _, db := range all.copies {
		db.generation, db.grace, db.whole = 0, 0, false
		db.replicas.ForgetPosition()
		db.refreshes.ForgetGeneration()
	}
}

// askNews asks which of the databases that are behind have changed. For one, it is as quick to fetch it.
func (all *Copies) askNews() {
	if all.askingNews || !all.serving() {
		return
	}
	var behind []*Copy
	for _, db := range all.copies {
		if db.generation != 0 && db.generation < all.frontier.Latest.Catalog && !db.fetching && all.proxy.Now() >= db.retryAt {
			behind = append(behind, db)
		}
	}
	if len(behind) == 1 {
		behind[0].Advance()
	}
	if len(behind) < 2 {
		return
	}
	have := map[string]uint64{}
	for _, db := range behind {
		have[db.name] = min(db.generation, cmp.Or(have[db.name], db.generation)) // a dropped one may share its name
	}
	all.askingNews = true
	all.agent.CatalogNews(have, func(news control.CatalogNews, err error) {
		all.proxy.ReadClock()
		all.askingNews = false
		for _, db := range behind {
			if err != nil || slices.Contains(news.Changed, db.name) {
				db.Advance()
			} else if db.generation == have[db.name] {
				db.generation = news.Generation
			}
		}
		all.proxy.AskFrontier()
		all.askNews()
		all.proxy.CatalogArrived()
	})
}

// Quote is the latest catalog value before which no statement will be judged.
func (all *Copies) Quote() uint64 {
	if latest := all.frontier.Latest.Catalog; all.quote != latest {
		all.quote = latest
		for _, db := range all.copies {
			if db.Usable() {
				all.quote = min(all.quote, db.generation)
			}
		}
	}
	return all.quote
}

// Tend must be called regularly.
func (all *Copies) Tend() {
	all.askNews()
	for _, db := range all.copies {
		if db.loaded {
			db.FollowReplicas(all.frontier)
			db.noteWatched()
			db.prunePast()
		}
	}
	all.renewAnnouncements()
}
