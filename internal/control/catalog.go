package control

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"
)

const (
	// A catalog is polled this often, unless that would keep a connection busy
	// for more than one part in pollDuty, or come to more than one poll per
	// pollSpacing over all databases.
	pollInterval = 100 * time.Millisecond
	pollDuty     = 20
	pollSpacing  = 25 * time.Millisecond
	// watchLifetime is how long a catalog is polled after a proxy last asked for it.
	watchLifetime = 10 * time.Minute
)

// catalogs watches the databases that proxies use during one term.
type catalogs struct {
	term    *term
	mu      sync.Mutex
	watches map[string]*watch
}

// watch follows one database's catalog.
type watch struct {
	database string
	asked    time.Time // guarded by catalogs.mu
	// A question is the fingerprint that the asker has, or nil for a poll.
	refreshes batcher[*string, catalogReply]
	latest    catalogReply // used only within a run of refreshes; its snapshot is loaded on demand
}

func newCatalogs(t *term) *catalogs { return &catalogs{term: t, watches: map[string]*watch{}} }

func (t *term) catalog(ctx context.Context, r catalogRequest) (catalogReply, error) {
	reply, _, err := t.catalogs.watch(r.Database).refreshes.ask(ctx, &r.Fingerprint)
	if reply.Fingerprint == r.Fingerprint || reply.Version == r.Have {
		reply.Snapshot, reply.Version = nil, r.Have
	}
	return reply, err
}

func (t *term) catalogChanged(ctx context.Context, _ struct{}) (struct{}, error) {
	value := t.frontier.bumpCatalog()
	return struct{}{}, waitUntil(ctx, func() bool { return t.frontier.allKnow(value) })
}

func (c *catalogs) watch(database string) *watch {
	c.mu.Lock()
	defer c.mu.Unlock()
	w := c.watches[database]
	if w == nil {
		w = &watch{database: database}
		w.refreshes.run = func(known []*string) (catalogReply, error) { return c.refresh(w, known) }
		c.watches[database] = w
		go c.poll(w)
	}
	w.asked = time.Now()
	return w
}

// refresh reads the live fingerprint, and the snapshot if it has changed or someone lacks it.
func (c *catalogs) refresh(w *watch, known []*string) (catalogReply, error) {
	t := c.term
	ctx, cancel := context.WithTimeout(t.ctx, slowQueryTimeout)
	defer cancel()
	// The fingerprint comes first, so a change during the load is noticed next time.
	fingerprint, err := t.db.Fingerprint(ctx, w.database)
	if err != nil {
		return catalogReply{}, err
	}
	old, next := w.latest, w.latest
	next.Fingerprint = fingerprint
	changed := old.Fingerprint != "" && fingerprint != old.Fingerprint
	lacked := old.Snapshot == nil && slices.ContainsFunc(known, func(k *string) bool { return k != nil && *k != fingerprint })
	if changed || lacked {
		if next.Snapshot, err = t.db.Catalog(ctx, w.database); err != nil {
			return catalogReply{}, err
		}
		next.Version = xxh3.Hash(next.Snapshot) | 1 // zero means none
	}
	if w.latest = next; changed && next.Version != old.Version {
		t.frontier.bumpCatalog()
	}
	return next, nil
}

// poll notices changes that came through no proxy.
func (c *catalogs) poll(w *watch) {
	t := c.term
	var failing bool
	for pause := pollInterval; sleep(t.ctx, pause) == nil; {
		began := time.Now()
		_, _, err := w.refreshes.ask(t.ctx, nil)
		gone := errors.Is(err, ErrNoDatabase)
		if err != nil && !gone && !failing && t.lease() > 0 {
			t.log.Warn("cannot watch a database for schema changes", "database", w.database, "error", err)
		}
		failing = err != nil

		c.mu.Lock()
		pause = max(pollInterval, min(pollDuty*time.Since(began), 5*time.Second), pollSpacing*time.Duration(len(c.watches)))
		done := gone || time.Since(w.asked) > watchLifetime
		if done {
			delete(c.watches, w.database)
		}
		c.mu.Unlock()
		if done {
			t.frontier.bumpCatalog() // whoever still uses the database asks again
			return
		}
	}
}
