package server

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

// An event trigger in each database holds DDL that comes through no proxy, until the agent has announced it
// to the fleet as a proxy would. The announcement ends after the transaction, once the catalog has been read.

// Triggered is a Database that has such triggers.
type Triggered interface {
	// Databases lists those that take connections.
	Databases(ctx context.Context) ([]ListedDatabase, error)
	// TendTrigger gives a database the trigger, or takes it away, as its setting holdfast.event_trigger says.
	TendTrigger(ctx context.Context, database string) error
	// WatchDDL calls announce again and again with the open transactions that have run such DDL, until something fails.
	// Those that wait go on when the call has returned.
	WatchDDL(ctx context.Context, announce func([]DirectDDL) error) error
	// DDLSecret is that of control.Catalog. WatchDDL gives it to the triggers.
	DDLSecret() string
}

// ListedDatabase is one of the server's.
type ListedDatabase struct {
	Name  string
	State string // it differs if the database has been made again, or its setting has changed
}

// DirectDDL is an open transaction that has changed the schema through no proxy.
type DirectDDL struct {
	Database string
	XID      uint32
	Waits    bool            // for the rest to be announced
	Changes  effects.Changes // by the objects' new names
	Objects  []uint32        // their OIDs, which lead to their old names
}

// triggerInterval is how long a new database can be without the trigger, unless its template has it or a proxy uses it.
const triggerInterval = time.Second

// Among more than that many databases, a promoted server rests after its first visit to each, for that many times as long.
const fewDatabases, promotedRest = 10, 4

// tendTriggers runs for as long as the term lasts.
func (c *catalogs) tendTriggers(db Triggered) {
	t := c.term
	state, _ := t.host.State()
	promoted := state.Follows != 0
	if promoted && wait.Sleep(t.ctx, triggerInterval) != nil {
		return // a promoted server has them already, and is busy
	}
	c.tending.Store(true)
	const tended, quickTries, laterEvery = -1, 3, 60
	rounds := map[ListedDatabase]int{} // since the first failure
	for pause := time.Duration(0); wait.Sleep(t.ctx, pause) == nil; pause = triggerInterval {
		databases, err := db.Databases(t.ctx)
		if err != nil {
			continue
		}
		before := rounds
		rounds = make(map[ListedDatabase]int, len(databases))
		for _, d := range databases {
			n := before[d]
			if rounds[d] = n; n == tended {
				continue
			}
			if rounds[d]++; n > quickTries && n%laterEvery != 0 {
				continue
			}
			began := time.Now()
			if err := c.tendTrigger(d.Name); err == nil {
				rounds[d] = tended
			} else if n == quickTries {
				t.log.Warn("cannot install the event trigger that announces direct DDL", "database", d.Name, "error", err)
			}
			if promoted && len(databases) > fewDatabases && wait.Sleep(t.ctx, promotedRest*time.Since(began)) != nil {
				return
			}
		}
		promoted = false
	}
}

func (c *catalogs) tendTrigger(database string) error {
	db, able := c.term.db.(Triggered)
	if !able || !c.tending.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.term.ctx, control.SlowQueryTimeout)
	defer cancel()
	if err := db.TendTrigger(ctx, database); !errors.Is(err, control.ErrNoDatabase) {
		return err
	}
	return nil
}

type directKey struct {
	database string
	xid      uint32
}

// directChange is what such a transaction has changed so far.
type directChange struct {
	control.SchemaChange
	objects []uint32
}

// announceDirectDDL runs for as long as the term lasts.
func (c *catalogs) announceDirectDDL(db Triggered) {
	t := c.term
	for pause := time.Duration(0); wait.Sleep(t.ctx, pause) == nil; pause = pollInterval {
		missed := true // whatever was said while nobody watched
		err := db.WatchDDL(t.ctx, func(open []DirectDDL) error {
			var generation uint64
			for id, w := range c.followDirectDDL(open, missed) {
				read, _ := w.readOthers(t.ctx, id) // a catalog that cannot be read must not hold all DDL up
				generation = max(generation, read)
			}
			missed = false
			return waitUntil(t.ctx, func() bool { return generation == 0 || t.frontier.allKnow(generation) })
		})
		t.log.Debug("stopped watching for direct DDL", "error", err)
	}
}

// followDirectDDL begins, renews and ends the announcements. It returns the watches of those that wait, by their IDs.
func (c *catalogs) followDirectDDL(open []DirectDDL, missed bool) map[string]*watch {
	const mostObjects = 1024
	c.mu.Lock()
	defer c.mu.Unlock()
	over, waiting := c.direct, map[string]*watch{}
	c.direct = make(map[directKey]directChange, len(open))
	for _, ddl := range open {
		key := directKey{ddl.Database, ddl.XID}
		change, known := over[key]
		if delete(over, key); !known {
			c.directSerial++ // a transaction that rolls back to a savepoint may begin again
			change = directChange{SchemaChange: control.SchemaChange{Database: ddl.Database, ID: fmt.Sprint("direct ", c.directSerial)}}
		}
		if !change.Changes.All {
			change.objects = slices.Compact(slices.Sorted(slices.Values(slices.Concat(change.objects, ddl.Objects))))
			change.Changes = change.Changes.Add(ddl.Changes).Add(effects.Changes{All: missed || len(change.objects) > mostObjects})
		}
		c.direct[key] = change
		if w := c.watches[ddl.Database]; w != nil {
			if w.announce(change.in(w)); ddl.Waits {
				waiting[change.ID] = w
			}
		}
	}
	for _, change := range over {
		if w := c.watches[change.Database]; w != nil {
			if a, announced := w.announced[change.ID]; announced {
				go w.end(c.term.ctx, a.SchemaChange) //nolint:errcheck // the announcement then runs out
			}
		}
	}
	return waiting
}

// in adds the objects' old names.
func (change directChange) in(w *watch) control.SchemaChange {
	change.Changes = change.Changes.Add(w.store.Load().NamesOf(change.objects))
	return change.SchemaChange
}
