package agent

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdfast/internal/shared/cluster"
)

// mostUnlogged bounds the bytes that a switchover copies while the traffic is held. A stop has no bound.
const mostUnlogged = 2 << 30

// ErrEmptied is HandOver's, if the stop empties the unlogged tables.
var ErrEmptied = errors.New("this stop loses data")

// unloggedCargo takes the content of unlogged tables and sequences over the end of an epoch, as files. See journal/unlogged-tables.md.
// A cluster that has none pays a listing of its directories.
type unloggedCargo struct {
	*Agent
	db     *managed
	term   primaryTerm
	had    bool  // it was a primary with some at the outset
	anyway bool  // it is for a stop, which cannot be refused
	ready  bool  // prepare has found content, and a standby that can take it
	lost   error // why the stop has emptied them

	held  error         // why the stop is put off
	pause time.Duration // before the server is shut down again
}

// newCargo returns nil if the engine has no such tables. Nil carries nothing.
func (a *Agent) newCargo(anyway bool) *unloggedCargo {
	m, ok := a.database.(*managed)
	if !ok {
		return nil
	}
	c := &unloggedCargo{Agent: a, db: m, anyway: anyway, term: a.presentTerm()}
	if anyway && a.published.snapshot().Serving {
		used, sequences := m.server.UnloggedUse()
		c.had = used || len(sequences) > 0
	}
	return c
}

// hasContent is false only if every unlogged relation is proved to be as a promotion would make it.
func (c *unloggedCargo) hasContent(ctx context.Context) bool {
	used, sequences := c.db.server.UnloggedUse()
	ctx, cancel := context.WithTimeout(ctx, c.rules.Patience())
	defer cancel()
	for database, initial := range sequences {
		used = used || !c.db.SequencesAreAt(ctx, database, initial)
	}
	return used
}

// prepare does what can be done while the traffic flows. If there is content, it returns a standby that can take it, and otherwise to.
func (c *unloggedCargo) prepare(ctx context.Context, to string, patience time.Duration) (heir string, err error) {
	if c == nil {
		return to, nil
	}
	if c.ready = false; !c.hasContent(ctx) {
		return to, nil
	}
	if heir, err = c.findHeir(ctx, to); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	_ = c.db.server.Checkpoint(ctx) // the shutdown writes whatever this has not
	c.ready = true
	return heir, nil
}

// load is for a drained primary. It reports whether the epoch must end by ship, to that successor.
func (c *unloggedCargo) load(ctx context.Context, successor string) (ships bool, err error) {
	if c == nil || c.ready {
		return c != nil, nil
	}
	if !c.hasContent(ctx) {
		return false, nil
	}
	_, err = c.findHeir(ctx, successor)
	return true, err
}

// handTo ends a switchover by ship.
func (c *unloggedCargo) handTo(ctx context.Context, epoch uint64, successor string) (cluster.Failover, error) {
	if err := c.ship(context.WithoutCancel(ctx), successor); err != nil {
		return cluster.Failover{}, err
	}
	return c.awaitEpochAfter(ctx, epoch)
}

// stow is for a primary that stops without a switchover. The traffic stays held. It reports whether it has the turn by now.
func (c *unloggedCargo) stow(ctx context.Context, hasTurn bool) bool {
	if c == nil || c.held != nil {
		return hasTurn
	}
	mayHave := func() bool { return c.db.server.IsPrimary() && c.db.server.HasUnlogged() }
	if !hasTurn && (mayHave() || c.shelves.shipping.Load()) { // a switchover gives up, unless its files are on their way
		hasTurn = c.turn.await(ctx) == nil
	}
	if c.renewTerm(); mayHave() {
		c.drainAndShip(ctx)
	}
	if c.held == nil && c.lost == nil && c.had && c.hasFailedSince(c.term) {
		c.lost = errFailedMeanwhile
	}
	return hasTurn
}

func (c *unloggedCargo) drainAndShip(ctx context.Context) {
	draining, cancel := context.WithTimeout(ctx, drainWindow)
	defer cancel()
	// While transactions run, an empty table may not stay so.
	if c.drain(draining, c.published.snapshot().Record.Epoch, false) == nil && !c.hasContent(ctx) {
		return
	}
	var heir string
	var err error
	if !c.isLastPrimary(ctx) {
		heir, err = c.findHeir(ctx, "")
	}
	switch {
	case c.isLastPrimary(ctx): // the others may have stopped meanwhile
		c.shelves.atEnd.Store(true)
	case err != nil && c.published.snapshot().Serving: // or else to stay would not keep them
		c.held = err
	default:
		_ = c.ship(ctx, heir) // held or lost has any error
	}
}

// loss is the outcome of a stop.
func (c *unloggedCargo) loss() error {
	if c != nil && c.lost != nil {
		return fmt.Errorf("%w: %w", ErrEmptied, c.lost)
	}
	return nil
}
