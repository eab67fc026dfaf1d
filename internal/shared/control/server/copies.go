package server

import (
	"context"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

// A standby's agent keeps the catalogs of the databases in which proxies have backends there. Its connection hears of
// every change, through a promotion too. So a new primary needs one poll to vouch for a whole catalog. See journal/failover-path.md.

// copyInterval is short enough for that connection to be kept.
const copyInterval = 500 * time.Millisecond

// copies is those catalogs, for one stretch of time between two terms.
type copies struct {
	server   *Server
	ctx      context.Context // ends when a term begins, whose watches must get every later poll's answer
	end      context.CancelFunc
	due      chan struct{}
	promoted atomic.Bool

	mu  sync.Mutex // held for a poll, and for a pass that is brief
	all map[string]*catalogCopy
}

type catalogCopy struct {
	store       *effects.Store
	invalidated bool // since its last pass
	prepared    bool // the queries for a look at some names have run
	passedAt    time.Time
	passTook    time.Duration
}

func (c *catalogCopy) isBrief() bool { return c.store.Whole() && c.store.Len() <= smallCatalog }

// keepCopies starts them, unless they run already. It belongs to Run.
func (s *Server) keepCopies(ctx context.Context) {
	if _, able := s.db.(Triggered); able && s.copies == nil {
		s.copies = &copies{server: s, due: make(chan struct{}, 1), all: map[string]*catalogCopy{}}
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
	for used := map[string]bool{}; ; {
		select {
		case <-k.due:
		case <-time.After(copyInterval):
		case <-k.ctx.Done():
			return
		}
		used = k.server.fleet.databases(used)
		k.mu.Lock()
		maps.DeleteFunc(k.all, func(database string, _ *catalogCopy) bool { return !used[database] })
		k.mu.Unlock()
		promoted := k.promoted.Swap(false)
		for database := range used {
			k.update(ctx, database, promoted)
		}
	}
}

func (k *copies) update(ctx context.Context, database string, promoted bool) {
	ctx, cancel := context.WithTimeout(ctx, control.SlowQueryTimeout)
	defer cancel()
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.ctx.Err() != nil {
		return
	}
	db, c := k.server.db, k.all[database]
	if c == nil {
		c = &catalogCopy{store: &effects.Store{}, invalidated: true}
		k.all[database] = c
	}
	invalidated, err := db.CatalogInvalidated(ctx, database)
	c.invalidated = c.invalidated || invalidated || err != nil
	brief, first := c.isBrief(), !c.store.Whole()
	if err != nil || !c.invalidated || promoted && !brief || !promoted && time.Since(c.passedAt) < fullDuty*c.passTook {
		return
	}
	if !brief {
		delete(k.all, database)
		k.mu.Unlock()
	}
	began := time.Now()
	c.invalidated = db.ReadCatalog(ctx, database, c.store, effects.Changes{All: true}) != nil
	if c.passedAt, c.passTook = time.Now(), time.Since(began); first {
		c.invalidated, c.passTook = true, 0 // that was on another connection, and one more pass prepares this one's queries
	} else if !c.prepared && !promoted {
		c.prepared = db.ReadCatalog(ctx, database, c.store, effects.Changes{Names: []string{effects.CastsAndOperators}}) == nil
	}
	if !brief {
		if k.mu.Lock(); k.ctx.Err() == nil {
			k.all[database] = c
		}
	}
}

// take returns a database's copy, once, or nil. After that only the caller polls the database.
func (k *copies) take(database string) *catalogCopy {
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
	c := w.copies.take(w.database)
	if c == nil || !c.store.Whole() {
		return false
	}
	w.work.Lock()
	defer w.work.Unlock()
	w.invalidated, w.passedAt, w.passTook = c.invalidated, time.Now(), c.passTook
	switch {
	case w.poll() != nil:
		return false
	case w.invalidated:
		return c.isBrief() && w.read(c.store, effects.Changes{All: true}) == nil
	}
	w.store.Store(c.store)
	return true
}
