package server

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

// A standby's agent keeps the catalogs of the databases in which proxies have backends. Its connection hears of
// every change, through a promotion too. So a new primary needs one poll to vouch for a whole catalog. See journal/failover-path.md.

const (
	// A round comes this often, and polls the copies that have waited longest. More at a promotion would keep the server from its standbys.
	copyInterval, copiesPerRound = 500 * time.Millisecond, 4
	// Nothing waits for a standby's connections to leave a database, so they are looked over seldom.
	copyYieldInterval = 2 * time.Second
)

// copies is those catalogs, for one stretch of time between two terms.
type copies struct {
	server   *Server
	db       Surveyed
	ctx      context.Context // ends when a term begins, whose watches must get every later poll's answer
	end      context.CancelFunc
	due      chan struct{}
	promoted atomic.Bool

	mu  sync.Mutex
	all map[string]*catalogCopy
}

type catalogCopy struct {
	database string
	usedAt   time.Time // under copies.mu
	polledAt time.Time // belongs to run

	mu          sync.Mutex     // held for a poll, and for a pass that is brief
	store       *effects.Store // nil during any other
	invalidated bool           // since its last pass
	prepared    bool           // the queries for a look at some names have run
	passedAt    time.Time
	passTook    time.Duration
}

func isBrief(store *effects.Store) bool { return store.Whole() && store.Len() <= smallCatalog }

// keepCopies starts them, unless they run already. It belongs to Run.
func (s *Server) keepCopies(ctx context.Context) {
	if db, able := s.db.(Surveyed); able && s.copies == nil {
		s.copies = &copies{server: s, db: db, due: make(chan struct{}, 1), all: map[string]*catalogCopy{}}
		s.copies.ctx, s.copies.end = context.WithCancel(ctx)
		go s.copies.run(ctx)
	}
}

// endCopies gives them to a term that is about to begin. It belongs to Run.
func (s *Server) endCopies() *copies {
	k := s.copies
	if s.copies = nil; k != nil {
		k.end()
	}
	return k
}

// notePromotion has them brought up to date while the epoch opens.
func (k *copies) notePromotion() {
	if k != nil {
		k.promoted.Store(true)
		wait.Nudge(k.due)
	}
}

// run lets a query outlast k.ctx, since to call one off would close the connection.
func (k *copies) run(ctx context.Context) {
	var yielded time.Time
	for pause := copyInterval; ; {
		select {
		case <-k.due:
		case <-time.After(pause):
		case <-k.ctx.Done():
			return
		}
		began, promoted := time.Now(), k.promoted.Swap(false)
		round, behind := k.nextRound()
		if !promoted && (behind || time.Since(yielded) >= copyYieldInterval) {
			yielded = began
			k.server.keepWatchers(ctx, k.db, k.has)
		}
		for _, c := range round {
			k.update(ctx, c, promoted)
		}
		if pause = copyInterval; behind {
			pause = min(pause, time.Since(began))
		}
	}
}

// nextRound also reports whether others have never been read.
func (k *copies) nextRound() (round []*catalogCopy, behind bool) {
	used := k.server.fleet.databases()
	k.mu.Lock()
	defer k.mu.Unlock()
	for database := range used {
		if k.all[database] == nil {
			k.all[database] = &catalogCopy{database: database, store: &effects.Store{}, invalidated: true}
		}
		k.all[database].usedAt = time.Now()
	}
	maps.DeleteFunc(k.all, func(_ string, c *catalogCopy) bool { return time.Since(c.usedAt) > watchLifetime })
	all := slices.SortedFunc(maps.Values(k.all), func(a, b *catalogCopy) int { return a.polledAt.Compare(b.polledAt) })
	if len(all) <= copiesPerRound {
		return all, false
	}
	return all[:copiesPerRound], all[copiesPerRound].polledAt.IsZero()
}

func (k *copies) update(ctx context.Context, c *catalogCopy, promoted bool) {
	ctx, cancel := context.WithTimeout(ctx, control.SlowQueryTimeout)
	defer cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	if k.ctx.Err() != nil {
		return
	}
	db, store := k.server.db, c.store
	invalidated, err := db.CatalogInvalidated(ctx, c.database)
	c.invalidated, c.polledAt = c.invalidated || invalidated || err != nil, time.Now()
	if errors.Is(err, control.ErrNoDatabase) {
		k.remove(c.database)
	}
	brief, first := isBrief(store), !store.Whole()
	if err != nil || !c.invalidated || promoted && !brief || !promoted && time.Since(c.passedAt) < fullDuty*c.passTook {
		return
	}
	if !brief {
		c.store = nil
		c.mu.Unlock()
	}
	began := time.Now()
	invalidated = db.ReadCatalog(ctx, c.database, store, effects.Changes{All: true}) != nil
	if first && !invalidated { // that was on another connection, and one more pass prepares this one's queries
		began = time.Now()
		invalidated = k.ctx.Err() != nil || db.ReadCatalog(ctx, c.database, store, effects.Changes{All: true}) != nil
	}
	took := time.Since(began)
	if !c.prepared && !promoted && k.ctx.Err() == nil {
		c.prepared = db.ReadCatalog(ctx, c.database, store, effects.Changes{Names: []string{effects.CastsAndOperators}}) == nil
	}
	if !brief {
		c.mu.Lock()
	}
	c.store, c.invalidated, c.passedAt, c.passTook = store, invalidated, time.Now(), took
}

// has reports whether a database has a copy that is worth keeping.
func (k *copies) has(database string) bool {
	if k == nil {
		return false
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	c := k.all[database]
	if c != nil && time.Since(c.usedAt) > watchLifetime {
		delete(k.all, database)
		return false
	}
	return c != nil
}

// remove returns a database's copy, once, or nil.
func (k *copies) remove(database string) *catalogCopy {
	if k == nil {
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	defer delete(k.all, database)
	return k.all[database]
}

// adopt makes the copy the watch's store, if it is right or can be made so at once. Nobody has been told of the database yet.
func (w *watch) adopt() (whole bool) {
	defer close(w.begun)
	c := w.copies.remove(w.database)
	if c == nil {
		return false
	}
	c.mu.Lock() // after that only the watch polls the database
	defer c.mu.Unlock()
	if c.store == nil || !c.store.Whole() {
		return false
	}
	w.work.Lock()
	defer w.work.Unlock()
	w.invalidated, w.passedAt, w.passTook = c.invalidated, time.Now(), c.passTook
	switch {
	case w.poll() != nil:
		return false
	case w.invalidated:
		return isBrief(c.store) && w.read(c.store, effects.Changes{All: true}) == nil
	}
	w.store.Store(c.store)
	return true
}
