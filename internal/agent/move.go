package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// moveInterval is how often an agent looks whether the home is to move.
const moveInterval = 200 * time.Millisecond

// tendMoves carries out the record's Move, whenever this node is the primary.
func (a *Agent) tendMoves(ctx context.Context) {
	for wait.Sleep(ctx, moveInterval) == nil {
		s := a.published.snapshot()
		if !s.Serving || !s.Record.Move.Wanted() {
			continue
		}
		if err := a.moveHome(ctx, s.Record.Epoch, s.Record.Move); err != nil && a.turn.wanted().Err() == nil && ctx.Err() == nil {
			a.log.Warn("the home has not moved", "region", s.Record.Move.To, "reason", err)
			_ = a.changeRecord(ctx, cluster.GiveUpMove(s.Record.Epoch, err)) // it is tried again otherwise
		}
	}
}

// changeRecord returns once the snapshot shows the change.
func (a *Agent) changeRecord(ctx context.Context, change cluster.Change) error {
	record, err := a.store.Update(ctx, change)
	if err != nil {
		return err
	}
	a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Learn(now, record) })
	for record.Newer(a.published.snapshot().Record) && err == nil {
		err = wait.Sleep(ctx, time.Millisecond)
	}
	return err
}

// moveHome returns nil once the epoch has ended or the wish has gone, whichever region has the next primary.
func (a *Agent) moveHome(ctx context.Context, epoch uint64, move cluster.Move) error {
	a.log.Info("moving the home", "region", move.To)
	for deadline := time.Now().Add(move.Timeout); ; {
		s := a.published.snapshot()
		if !s.Serving || s.Record.Epoch != epoch || !s.Record.Move.Wanted() {
			return nil
		}
		passing, err := a.tryMove(ctx, s, max(time.Until(deadline), time.Second).Round(time.Second))
		if !passing || time.Now().After(deadline) || wait.Sleep(ctx, moveInterval) != nil {
			return err
		}
	}
}

// tryMove reports whether its error may pass by itself.
func (a *Agent) tryMove(ctx context.Context, s *cluster.Snapshot, timeout time.Duration) (passing bool, err error) {
	move := s.Record.Move
	voters, err := s.FarVoters()
	if err != nil {
		return !errors.Is(err, cluster.ErrTriedEnough), err
	}
	if !s.CanHandOver {
		return true, errors.New("too few of the home's standbys are up to elect another primary")
	}
	if err := a.store.Check(ctx, move.To); err != nil {
		return true, fmt.Errorf("region %s could not fail over: %w", move.To, err)
	}
	if !a.turn.try() {
		return true, errBusy
	}
	defer a.turn.release()
	if err := a.changeRecord(ctx, cluster.TryMove(s.Record.Epoch, move.Tries, voters)); err != nil {
		return true, err
	}
	if _, err = a.switchOver(ctx, a.turn.wanted(), voters[0], timeout, a.keeping(move.EmptyUnlogged), func() {}); err == nil {
		return false, nil
	}
	now := a.published.snapshot()
	return !now.CanHandOver || !slices.Contains(now.Afar, voters[0]), err
}

// MoveHome makes that region the home, and returns the record that says so. The agents go on with it if the caller goes away.
func (c *Client) MoveHome(ctx context.Context, move cluster.Move) (record cluster.Record, err error) {
	asked, err := c.askAny(ctx, movePath, &request{Region: move.To, Timeout: move.Timeout, EmptyUnlogged: move.EmptyUnlogged})
	switch {
	case err != nil:
		return asked, err
	case asked.Home() == move.To:
		return asked, ErrHomeAlready
	case asked.FarRegion() != move.To:
		return asked, fmt.Errorf("the cluster has no region %q", move.To)
	}
	ctx, cancel := context.WithTimeout(ctx, move.Timeout+2*openPatience)
	defer cancel()
	if c.await(ctx, func(r cluster.Record) bool { record = r; return !r.Move.Wanted() }) != nil {
		return record, errors.New("the move has not ended yet, and the agents go on with it; see 'holdfast status'")
	}
	switch {
	case record.Home() == move.To:
		return record, nil
	case record.Move.Failure == "":
		return record, errors.New("the move has been taken back")
	}
	return record, fmt.Errorf("the home is still %s: %s", record.Home(), record.Move.Failure)
}

// ErrHomeAlready is MoveHome's answer if there is nothing to do. Any move to the other region has been taken back.
var ErrHomeAlready = errors.New("that region is the home already")
