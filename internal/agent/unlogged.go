package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/wait"
)

// How long the traffic is held to make unlogged tables logged: by a switchover, which can be refused, and by a stop.
const rewritePatience, lastRewritePatience = 5 * time.Second, 20 * time.Second

var (
	errAlone       = errors.New("most agents have stopped")
	errUndelivered = errors.New("the rows of the unlogged tables have not reached the standbys, so a failover empties them")
)

// ErrEmptied is HandOver's, and names the unlogged tables that the stop empties.
var ErrEmptied = errors.New("this stop loses data")

// unloggedCargo takes the content of unlogged tables and sequences over the end of an epoch.
// A cluster that has none pays a listing of its directories.
type unloggedCargo struct {
	*Agent
	db     *managed
	term   primaryTerm
	had    bool  // it was a primary with some at the outset
	anyway bool  // it is for a stop, which cannot be refused
	loaded bool  // some may be logged now
	left   error // what the last load could not keep, if anyway

	held  error         // why the stop is put off
	pause time.Duration // before the server is shut down again
}

// newCargo returns nil if the engine has no such tables. Nil carries nothing.
func (a *Agent) newCargo(anyway bool) *unloggedCargo {
	if m, ok := a.database.(*managed); ok {
		return &unloggedCargo{Agent: a, db: m, anyway: anyway, term: a.presentTerm(), had: a.published.snapshot().Serving && m.server.DatabasesWithUnlogged(false) != nil}
	}
	return nil
}

func (c *unloggedCargo) carriage(busy bool) pgservices.Carriage {
	return pgservices.Carriage{Anyway: c.anyway, Busy: busy, Room: pgservices.MostUnlogged, Databases: func() []uint32 { return c.db.server.DatabasesWithUnlogged(busy) }}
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
	if err := c.makeLogged(ctx, false); c.left != nil {
		c.ship(context.WithoutCancel(ctx))
		return errNeedsFiles
	} else if err != nil || !c.loaded {
		return err
	}
	if c.anyway && c.deliver(context.WithoutCancel(ctx)) != nil {
		return errNoCommit
	}
	ctx, cancel := context.WithTimeout(ctx, rewritePatience)
	defer cancel()
	_, err := c.awaitSuccessor(ctx, successor, 0)
	if err == nil {
		_, err = c.db.Barrier(ctx)
	}
	if err != nil && !c.anyway { // or else the longest log wins, which has them
		return withRemedy(fmt.Errorf("%w: their rows take over %s to reach the standbys", pgservices.ErrUnloggedData, rewritePatience))
	}
	return nil
}

// deliver returns once a quorum has the log. It waits for as long as that moves, however slow the link.
func (c *unloggedCargo) deliver(ctx context.Context) error {
	var end, furthest control.LSN
	for moved := time.Now(); time.Since(moved) < 2*rewritePatience; _ = wait.Sleep(ctx, cluster.TickInterval) {
		attempt, cancel := context.WithTimeout(ctx, c.rules.Patience())
		p, err := c.db.Positions(attempt)
		end = cmp.Or(end, p.Flushed)
		have, sum := 0, control.LSN(0)
		for _, standby := range p.Standbys {
			if sum += min(standby.Flushed, end); standby.Counts && standby.Flushed >= end {
				have++
			}
		}
		if sum > furthest {
			furthest, moved = sum, time.Now()
		}
		if err == nil && have >= need(p) {
			_, err = c.db.Barrier(attempt)
		} else if err = errUndelivered; len(p.Standbys) < need(p) && c.majorityHasStopped(attempt) {
			err = errAlone
		}
		if cancel(); err == nil || errors.Is(err, errAlone) {
			return err
		}
	}
	return errUndelivered
}

func (c *unloggedCargo) noteBurst(on bool) {
	c.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.NoteBurst(now, on) })
}

func (c *unloggedCargo) makeLogged(ctx context.Context, busy bool) (err error) {
	patience := rewritePatience
	if c.anyway {
		patience = lastRewritePatience
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	began, carriage := time.Now(), c.carriage(busy)
	c.noteBurst(carriage.Databases() != nil)
	c.loaded, err = c.db.CarryUnlogged(ctx, carriage)
	if c.loaded && err == nil {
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
		<-c.control.RestoreUnlogged(c.turn.wanted())
	}
	c.loaded = false
	c.noteBurst(false)
}

// stow is for a primary that stops without a successor. The traffic stays held. It reports whether it has the turn by now.
func (c *unloggedCargo) stow(ctx context.Context, hasTurn bool) bool {
	if c == nil {
		return hasTurn
	}
	if c.held == nil && c.shelves.atEnd.Load() == nil && c.db.server.IsPrimary() && c.db.server.DatabasesWithUnlogged(true) != nil {
		if hasTurn = c.drainAndLog(ctx, hasTurn); c.left != nil {
			c.ship(ctx)
		}
	}
	if c.held != nil {
		return hasTurn
	}
	if c.had && c.hasFailedSince(c.term) {
		c.left = errors.Join(c.left, errFailedMeanwhile)
	} else if c.loaded {
		if err := c.deliver(ctx); errors.Is(err, errAlone) {
			c.log.Warn("no quorum has the rows of the unlogged tables, so they last only if the next election waits for this node, as it does after a stop of all")
		} else {
			c.left = errors.Join(c.left, err)
		}
	}
	return hasTurn
}

func (c *unloggedCargo) drainAndLog(ctx context.Context, hasTurn bool) bool {
	if !hasTurn { // or else the end of a switchover would let the traffic flow
		waiting, cancel := context.WithTimeout(ctx, 2*rewritePatience)
		defer cancel()
		hasTurn = c.turn.await(waiting) == nil // the server stops all the same
	}
	draining, cancel := context.WithTimeout(ctx, drainWindow)
	defer cancel()
	busy := c.drain(draining, c.published.snapshot().Record.Epoch, false) != nil
	_ = c.makeLogged(ctx, busy) // left has any error
	return hasTurn
}

// loss is the outcome of a stop.
func (c *unloggedCargo) loss() error {
	if left := cmp.Or(c, &unloggedCargo{}).left; left != nil {
		return fmt.Errorf("%w: %w", ErrEmptied, left)
	}
	return nil
}
