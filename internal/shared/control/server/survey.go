package server

import (
	"context"
	"sync"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

// A catalog changes only if the log grows or the configuration is loaded, which the frontier's samples show for nothing.
// A survey of all databases then says in which any session has been at work, and only those are polled.
// No proof rests on a poll: it finds sooner what a check and a look would. See journal/many-databases.md.

// Surveyed is a Database that has a connection to each catalog that is being followed.
type Surveyed interface {
	// Survey describes every database, in about a round trip.
	Survey(ctx context.Context) (map[string]Activity, error)
	// ScanCatalog does the long part of a pass, beside any ReadCatalog. finish does the rest, and counts as one.
	ScanCatalog(ctx context.Context, database string, into *effects.Store, full bool) (finish func(context.Context) error, err error)
	// KeepWatchers closes the connections that are not wanted, or are in a command's or a client's way.
	// It leaves the server room for that many more backends.
	KeepWatchers(ctx context.Context, wanted func(database string) bool, reserved int) error
}

// Activity is what sessions other than the agent's have done in a database.
type Activity struct {
	Sign string // differs once one may have changed its catalog
	Busy bool   // one may be doing so
}

// yieldInterval is the longest that DROP DATABASE waits for the agent.
const yieldInterval = 250 * time.Millisecond

// surveys is when the next is due, and when the next poll of any database is.
type surveys struct {
	due chan struct{}

	mu       sync.Mutex
	logged   control.LSN
	loaded   int64
	loadedAt time.Time
	nextPoll time.Time
}

// noteSample follows each of the frontier's.
func (s *surveys) noteSample(p *control.Positions) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.Reloaded != s.loaded {
		s.loadedAt = time.Now()
	}
	if p.Inserted != s.logged || p.Reloaded != s.loaded {
		s.logged, s.loaded = p.Inserted, p.Reloaded
		wait.Nudge(s.due)
	}
}

// reloadedSince reports whether a backend may have loaded the configuration since then. They do not all do so at once.
func (s *surveys) reloadedSince(then time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return then.Before(s.loadedAt.Add(time.Second))
}

// reservePoll returns the wait for a turn, and keeps the next one that long after it.
func (s *surveys) reservePoll(spacing time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	pause := max(0, time.Until(s.nextPoll))
	s.nextPoll = time.Now().Add(pause + spacing)
	return pause
}

// survey runs for as long as the term lasts. A commit is in the log before others see it, so it goes on while a session is busy.
func (c *catalogs) survey(db Surveyed) {
	t := c.term
	var before map[string]Activity
	var loaded int64
	for {
		select {
		case <-c.surveys.due:
		case <-t.ctx.Done():
			return
		}
		c.surveys.mu.Lock()
		if loaded != c.surveys.loaded { // each backend has its own time of that, so it is no part of a sign
			loaded, before = c.surveys.loaded, nil
		}
		c.surveys.mu.Unlock()
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
		now, err := db.Survey(ctx)
		cancel()
		c.mu.Lock()
		for database, w := range c.watches {
			a, exists := now[database]
			if err != nil || !exists || a.Busy || a != before[database] {
				wait.Nudge(w.stirred)
			}
			if err != nil || a.Busy {
				wait.Nudge(c.surveys.due)
			}
		}
		c.mu.Unlock()
		before = now
		_ = wait.Sleep(t.ctx, max(pollInterval, min(pollDuty*time.Since(began), longestRest/10))) // the term has ended
	}
}

// keepWatchers runs for as long as the term lasts.
func (c *catalogs) keepWatchers(db Surveyed) {
	wanted := func(database string) bool {
		c.mu.Lock()
		watched := c.watches[database] != nil
		c.mu.Unlock()
		return watched || c.copies.has(database)
	}
	for wait.Sleep(c.term.ctx, yieldInterval) == nil {
		c.term.keepWatchers(c.term.ctx, db, wanted)
	}
}

func (s *Server) keepWatchers(ctx context.Context, db Surveyed, wanted func(database string) bool) {
	ctx, cancel := context.WithTimeout(ctx, control.QueryTimeout)
	defer cancel()
	if err := db.KeepWatchers(ctx, wanted, s.fleet.yetToOpen()); err != nil {
		s.log.Debug("cannot tell which databases to leave", "error", err)
	}
}

// yetToOpen returns how many more backends the proxies may want on this node.
func (f *fleet) yetToOpen() int {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := f.budget
	for _, m := range f.members {
		n -= len(m.backends)
	}
	return max(0, n)
}
