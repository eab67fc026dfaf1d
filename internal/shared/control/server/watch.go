package server

import (
	"context"
	"errors"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

const (
	// A catalog that has been stirred is asked this often whether it has had an invalidation, unless that would keep a connection
	// busy for more than one part in pollDuty, or come to more than one poll per pollSpacing over all databases.
	pollInterval = 50 * time.Millisecond
	pollDuty     = 20
	pollSpacing  = 25 * time.Millisecond
	// If it has, a quick pass follows at once, but those take one part in quickDuty of the time at most, after the first quickBurst.
	quickDuty, quickBurst = 10, 3
	// A full pass finds what those miss, in one part of fullDuty. A catalog that has not had an invalidation gets one part in idleDuty.
	fullDuty, idleDuty = 50, 200
	// The pause between polls or quick passes is at most the first of these, and between idle passes at least the second.
	longestRest, shortestIdleRest = 5 * time.Second, 2 * time.Second
	// Those come to one in this time at most, over all databases.
	idlePassSpacing = 250 * time.Millisecond
	// watchLifetime is how long a catalog is watched after a proxy last asked for it.
	watchLifetime = 10 * time.Minute
	// A look reads a catalog of up to this many objects whole, and a larger one by name.
	smallCatalog = 6000
	// firstReadings is how many catalogs are read whole at once. A failover has all read, and needs connections itself.
	firstReadings = 2
)

// catalogs watches the databases that proxies use during one term.
type catalogs struct {
	term    *term
	copies  *copies // or nil
	trail   Trail   // likewise
	reading chan struct{}
	surveys surveys
	mu      sync.Mutex
	watches map[string]*watch
	gone    map[string]bool // lately found not to exist

	tending      atomic.Bool // the databases' event triggers
	direct       map[directKey]directChange
	directSerial uint64
}

// watch follows one database's catalog.
type watch struct {
	*catalogs
	database string
	wasGone  bool
	store    atomic.Pointer[effects.Store]
	looks    wait.Batcher[control.Look, control.Looked]
	stirred  chan struct{} // it has cause to poll
	begun    chan struct{} // closed once adopt has returned
	ready    chan struct{} // closed once the store is whole, or err is set
	err      error
	wanted   atomic.Bool // somebody has waited for that

	work          sync.Mutex // held to read the server's catalog into the store, and for these
	invalidated   bool       // since the last full pass
	unseen        bool       // since the last of any kind
	invalidations uint64     // counts the polls that found it so
	early         []string   // the names that were read before the store was whole
	tracing       tracing
	passedAt      time.Time
	passTook      time.Duration

	// These are guarded by catalogs.mu.
	asked       time.Time
	changedAt   uint64
	roleNames   uint64 // of the store, as last published
	announcedAt time.Time
	announced   map[string]announcement
}

type announcement struct {
	control.SchemaChange
	at time.Time
}

func newCatalogs(t *term) *catalogs {
	c := &catalogs{term: t, copies: t.endCopies(), reading: make(chan struct{}, firstReadings), watches: map[string]*watch{}, gone: map[string]bool{}}
	if db, able := t.db.(Trailing); able {
		c.trail = db.Trail()
	}
	c.surveys.due = make(chan struct{}, 1)
	if db, able := t.db.(Surveyed); able {
		go c.survey(db)
		go c.keepWatchers(db)
	}
	if db, able := t.db.(Triggered); able {
		go c.tendTriggers(db)
		go c.announceDirectDDL(db)
	}
	return c
}

func (c *catalogs) watch(database string) *watch {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.watches[database]
	if w == nil {
		w = &watch{
			catalogs: c, database: database, wasGone: c.gone[database], begun: make(chan struct{}), ready: make(chan struct{}),
			changedAt: c.term.frontier.catalogValue(), announced: map[string]announcement{}, stirred: make(chan struct{}, 1),
		}
		w.invalidations = rand.Uint64()
		w.store.Store(&effects.Store{})
		w.looks.Run = w.lookNow
		c.watches[database] = w
		for _, change := range c.direct {
			if change.Database == database {
				w.announce(change.in(w))
			}
		}
		wait.Nudge(c.surveys.due) // a session there may be committing
		go w.run()
	}
	w.asked = time.Now()
	return w
}

// publish makes a change to what proxies are told, and returns the generation that has it.
func (w *watch) publish(change func()) uint64 {
	roleNames := w.store.Load().RoleNames()
	w.mu.Lock()
	defer w.mu.Unlock()
	change()
	w.changedAt, w.roleNames = w.term.frontier.bumpCatalog(), roleNames
	return w.changedAt
}

func (w *watch) generation() uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.changedAt
}

func (w *watch) begin(change control.SchemaChange) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.announce(change)
}

// announce is begin for a caller that holds mu.
func (w *watch) announce(change control.SchemaChange) uint64 {
	if !reflect.DeepEqual(w.announced[change.ID].SchemaChange, change) {
		w.changedAt = w.term.frontier.bumpCatalog()
	}
	w.announcedAt = time.Now()
	wait.Nudge(w.stirred)
	w.announced[change.ID] = announcement{change, w.announcedAt}
	return w.changedAt
}

// readOthers comes between an announcement and its commit. It reads what the other announced changes have come to, since
// this one may replace a definition that has just committed, and that a statement has run. It returns the generation that has that.
func (w *watch) readOthers(ctx context.Context, id string) (uint64, error) {
	var others effects.Changes
	w.mu.Lock()
	for _, a := range w.announced {
		if a.ID != id && !a.Early {
			others = others.Add(a.Changes)
		}
	}
	w.mu.Unlock()
	if others.Empty() {
		return w.generation(), nil
	}
	looked, err := w.look(ctx, control.Look{At: others})
	return looked.Generation, err
}

// end raises the generation even if the store stays as it is: a new column need not show there.
func (w *watch) end(ctx context.Context, change control.SchemaChange) (uint64, error) {
	if _, err := w.look(ctx, control.Look{At: change.Changes}); err != nil {
		return 0, err
	}
	return w.publish(func() { delete(w.announced, change.ID) }), nil
}

func (w *watch) awaitWhole(ctx context.Context) error {
	w.wanted.Store(true)
	select {
	case <-w.ready:
		return w.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// look reads some objects as they are after the call began.
func (w *watch) look(ctx context.Context, l control.Look) (reply control.Looked, err error) {
	if <-w.begun; l.At.All {
		err = w.awaitWhole(ctx)
	}
	if err == nil {
		reply, _, err = w.looks.Ask(ctx, l)
	}
	reply.Generation = w.generation()
	return reply, err
}

// lookNow reads only what has changed, if the trail tells that.
func (w *watch) lookNow(asked []control.Look) (reply control.Looked, err error) {
	var at, doubted effects.Changes
	all, named := false, true // every look has names
	for _, l := range asked {
		named = named && len(l.At.Names)+len(l.Doubted) > 0
		all, at, doubted = all || l.At.All, at.Merge(effects.Changes{Names: l.At.Names, In: l.At.In}), doubted.Merge(l.Doubts())
	}
	w.work.Lock()
	defer w.work.Unlock()
	if done, err := w.catchUp(false); done || err != nil {
		return control.Looked{All: true, Invalidations: w.invalidations}, err
	}
	store := w.store.Load()
	if small := store.Whole() && store.Len() <= smallCatalog; !all && (named && w.migrating() || !small && w.migratedLately()) {
		w.noteInvalidated() // a poll would most likely say so, and takes longer than the reading
	} else if err = w.poll(); err == nil && w.invalidated && (all || small) {
		err, at = w.readAndTrace(store), effects.Changes{}
	}
	// Only a full pass vouches for every name. A quick one misses what has left no new row.
	if reply = (control.Looked{All: store.Whole() && !w.invalidated, Invalidations: w.invalidations}); !reply.All {
		at = at.Merge(doubted)
	}
	if err == nil && !at.Empty() {
		err = w.read(store, at)
	}
	return reply, err
}

// migrating reports whether DDL is under way, or has just been. More is then likely to outdate a full pass at once.
func (w *watch) migrating() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.announcedAt) < pollInterval
}

// migratedLately is migrating for a large catalog, of which no poll can vouch for all until it has had a full pass.
func (w *watch) migratedLately() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.announcedAt) < time.Second
}

// poll asks whether the catalog has had an invalidation. The caller holds work.
func (w *watch) poll() error {
	ctx, cancel := context.WithTimeout(w.term.ctx, control.SlowQueryTimeout)
	defer cancel()
	invalidated, err := w.term.db.CatalogInvalidated(ctx, w.database)
	if invalidated || err != nil {
		w.noteInvalidated()
	}
	return err
}

func (w *watch) noteInvalidated() {
	w.invalidated, w.unseen, w.invalidations = true, true, w.invalidations+1
	wait.Nudge(w.stirred)
}

// read brings a store up to date, and makes it the watch's. The caller holds work.
func (w *watch) read(store *effects.Store, c effects.Changes) error {
	return w.readBy(store, c, func(ctx context.Context) error { return w.term.db.ReadCatalog(ctx, w.database, store, c) })
}

func (w *watch) readBy(store *effects.Store, c effects.Changes, read func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(w.term.ctx, control.SlowQueryTimeout)
	defer cancel()
	began, edits := time.Now(), store.Edits()
	if err := read(ctx); err != nil {
		return err
	}
	if !store.Whole() {
		w.early = append(w.early, c.Names...)
	}
	if w.unseen = w.unseen && len(c.Names) > 0; c.All {
		w.invalidated, w.passedAt, w.passTook = false, time.Now(), time.Since(began)
	}
	if w.store.Swap(store) != store || store.Edits() != edits {
		w.publish(func() {})
	}
	return nil
}

// readWhole fills a store of its own, so that looks go on meanwhile. What they found is found again before it takes over.
func (w *watch) readWhole() error {
	t, store := w.term, &effects.Store{}
	// The fleet waits for the replays, and they for looks at single names, which this would slow.
	for began := time.Now(); t.gate.keepsAll() && !w.wanted.Load() && time.Since(began) < gateLimit && t.ctx.Err() == nil; {
		wait.Sleep(t.ctx, 5*time.Millisecond)
	}
	select {
	case w.reading <- struct{}{}:
		defer func() { <-w.reading }()
	case <-t.ctx.Done():
		return t.ctx.Err()
	}
	w.work.Lock()
	err := w.poll()
	w.invalidated, w.unseen = false, false // the reading will have all that
	passed := w.beginTracing()
	w.work.Unlock()
	if err != nil {
		return err
	}
	began := time.Now()
	if err := t.db.ReadCatalog(t.ctx, w.database, store, effects.Changes{All: true}); err != nil {
		return err
	}
	w.work.Lock()
	defer w.work.Unlock()
	w.passedAt, w.passTook = time.Now(), time.Since(began)/4 // later passes load nothing
	// A second pass keeps every look waiting, for as long as the catalog is large.
	switch err := w.poll(); {
	case err != nil:
		return err
	case w.invalidated || store.Len() <= smallCatalog:
		return w.readAndTrace(store)
	case len(w.early) > 0:
		return w.read(store, effects.Changes{Names: slices.Compact(slices.Sorted(slices.Values(w.early)))})
	}
	w.store.Store(store)
	passed()
	w.publish(func() {})
	return nil
}

// run finds the changes that come through no proxy, or whose proxy has not said that they are over.
func (w *watch) run() {
	t := w.term
	var next schedule
	var failing, reminded bool
	whole := w.adopt()
	if whole {
		w.noteWhole()
	} else {
		_ = w.tendTrigger(w.database) // tendTriggers reports a failure, and tries again
	}
	for pause := time.Duration(0); wait.Sleep(t.ctx, pause) == nil; {
		var err error
		if pause = 0; whole {
			err = w.tend(&next)
		} else if err = w.readWhole(); err == nil {
			whole = true
			w.noteWhole()
		}
		gone := errors.Is(err, control.ErrNoDatabase)
		if err != nil && !gone && !failing && t.lease() > 0 {
			t.log.Warn("cannot watch a database for schema changes", "database", w.database, "error", err)
		}
		if failing = err != nil; failing {
			pause = max(pollInterval, w.surveys.reservePoll(pollSpacing))
		}

		w.mu.Lock()
		unused := time.Since(w.asked)
		w.mu.Unlock()
		if gone || unused > watchLifetime {
			if w.retire(gone); !whole {
				w.err = err
				close(w.ready)
			}
			return
		}
		if due := unused > watchLifetime-time.Minute; due != reminded {
			reminded = due
			t.frontier.bumpCatalog() // whoever still uses the database asks again
		}
	}
}

func (w *watch) noteWhole() {
	close(w.ready)
	w.term.timeline.note(catalogReady)
}

func (w *watch) retire(gone bool) {
	w.publish(func() {
		if delete(w.watches, w.database); gone {
			w.gone[w.database] = true
		}
	})
	time.AfterFunc(time.Minute, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		delete(w.gone, w.database)
	})
}

func (w *watch) expired() (changes []control.SchemaChange) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range w.announced {
		if time.Since(a.at) > control.AnnouncementLife {
			changes = append(changes, a.SchemaChange)
		}
	}
	return changes
}
