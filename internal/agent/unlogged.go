package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"holdfast/internal/control/pgservices"
)

// How long the traffic is held to make unlogged tables logged: by a switchover, which can be refused, and by a stop.
const rewritePatience, lastRewritePatience = 5 * time.Second, 20 * time.Second

// ErrEmptied is HandOver's, and names the unlogged tables that the stop empties.
var ErrEmptied = errors.New("this stop loses data")

// unloggedCargo takes the content of unlogged tables and sequences over the end of an epoch.
// A cluster that has none pays a listing of its directories.
type unloggedCargo struct {
	*Agent
	db     *managed
	anyway bool  // the server stops whatever the outcome
	loaded bool  // some may be logged now
	left   error // what the last load could not keep, if anyway
}

// newCargo returns nil if the engine has no such tables. Nil carries nothing.
func (a *Agent) newCargo(anyway bool) *unloggedCargo {
	if m, ok := a.database.(*managed); ok {
		return &unloggedCargo{Agent: a, db: m, anyway: anyway}
	}
	return nil
}

func (c *unloggedCargo) carriage(busy bool) pgservices.Carriage {
	return pgservices.Carriage{Anyway: c.anyway, Busy: busy, Databases: func() []uint32 { return c.db.server.DatabasesWithUnlogged(busy) }}
}

// check refuses a switchover before it has held any traffic.
func (c *unloggedCargo) check(ctx context.Context) error {
	if c == nil || c.anyway {
		return nil
	}
	if err := c.db.CheckUnlogged(ctx, c.carriage(false)); errors.Is(err, pgservices.ErrUnloggedData) {
		return withRemedy(err)
	}
	return nil // load meets any other obstacle again, if it lasts
}

func withRemedy(err error) error {
	return fmt.Errorf("%w; see to that, make them LOGGED, or give --empty-unlogged", err)
}

// load is for a drained primary. It returns once the successor has the tables.
func (c *unloggedCargo) load(ctx context.Context, successor string) error {
	if c == nil {
		return nil
	}
	if err := c.makeLogged(ctx, false); err != nil || !c.loaded {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, rewritePatience)
	defer cancel()
	if _, err := c.db.Barrier(ctx); err != nil {
		return errNoCommit
	}
	_, err := c.awaitSuccessor(ctx, successor, 0)
	return err
}

func (c *unloggedCargo) makeLogged(ctx context.Context, busy bool) (err error) {
	patience := rewritePatience
	if c.anyway {
		patience = lastRewritePatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began := time.Now()
	if c.loaded, err = c.db.CarryUnlogged(ctx, c.carriage(busy)); c.loaded && err == nil {
		c.log.Info("made the unlogged tables logged until the next primary serves", "took", time.Since(began).Round(time.Millisecond))
	}
	switch {
	case c.anyway:
		c.left, err = err, nil
	case err != nil && ctx.Err() != nil:
		err = withRemedy(fmt.Errorf("%w: their rewrite takes over %s", pgservices.ErrUnloggedData, patience))
	case err != nil:
		err = withRemedy(err)
	}
	return err
}

// unload ends each attempt. If this node is still the primary, it returns once the traffic may flow.
func (c *unloggedCargo) unload() {
	if c == nil {
		return
	}
	if c.db.EndCarriage(); c.loaded && c.published.snapshot().Serving {
		<-c.control.RestoreUnlogged(c.turn.wanted)
	}
	c.loaded = false
}

// stow is for a primary that stops without a successor. The traffic stays held.
func (c *unloggedCargo) stow(ctx context.Context, hasTurn bool) {
	if c == nil || !c.db.server.IsPrimary() || c.db.server.DatabasesWithUnlogged(true) == nil {
		return
	}
	if !hasTurn { // or else the end of a switchover would let the traffic flow
		waiting, cancel := context.WithTimeout(ctx, 2*rewritePatience)
		defer cancel()
		_ = c.turn.await(waiting) // the server stops all the same
	}
	draining, cancel := context.WithTimeout(ctx, drainWindow)
	defer cancel()
	busy := c.drain(draining, c.published.snapshot().Record.Epoch, false) != nil
	if _ = c.makeLogged(ctx, busy); !c.loaded { // left has any error
		return
	}
	ctx, cancel = context.WithTimeout(ctx, rewritePatience)
	defer cancel()
	for p, err := c.db.Positions(ctx); err == nil && len(p.Standbys) >= need(p); p, err = c.db.Positions(ctx) {
		attempt, cancel := context.WithTimeout(ctx, c.rules.Patience())
		_, failure := c.db.Barrier(attempt)
		if cancel(); failure == nil {
			return
		}
	}
	c.log.Warn("no quorum has the rows of the unlogged tables, so they last only if the next election waits for this node, as it does after a stop of all")
}

// loss is the outcome of a stop.
func (c *unloggedCargo) loss() error {
	if left := cmp.Or(c, &unloggedCargo{}).left; left != nil {
		return fmt.Errorf("%w: %w", ErrEmptied, left)
	}
	return nil
}
