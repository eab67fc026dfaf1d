package server

import (
	"context"

	"holdfast/internal/shared/control"
)

// A commit that skips the standbys shows at once, and no proxy can hold what a statement sends elsewhere.
// So exposures of those two kinds take turns, in the order in which they came.

// turn is an open exposure's place.
type turn struct {
	control.Exposure
	number  uint64
	granted bool
}

// awaitTurn returns once no exposure that is at odds with e can run, and what any such has committed is safe.
func (t *term) awaitTurn(ctx context.Context, e control.Exposure) error {
	x := t.exposures
	for {
		ended, err := x.takeTurn(fileOf(e))
		if err != nil {
			return err
		}
		if ended == nil {
			break
		}
		select {
		case <-ended:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !e.Sends || x.skipsEnded.Load() <= x.skipsSafe.Load() {
		return nil
	}
	return t.secureSkipped(ctx)
}

// secureSkipped makes safe all that has been committed, and notes that for the senders to come.
func (t *term) secureSkipped(ctx context.Context) error {
	x := t.exposures
	skips := x.skipsEnded.Load()
	if _, err := t.evidence.Barrier(ctx); err != nil {
		return err
	}
	x.skipsSafe.Store(skips)
	return nil
}

// takeTurn returns nil if it is granted, and else a channel that is closed when some exposure ends.
func (x *exposures) takeTurn(file string) (<-chan struct{}, error) {
	x.changing.Lock()
	defer x.changing.Unlock()
	own, open := x.open[file]
	if !open {
		return nil, errExposureEnded
	}
	var hasTurn, behind, barred bool
	for _, other := range x.open {
		switch {
		case other.Backend.PID == own.Backend.PID && other.Backend.Started == own.Backend.Started:
			hasTurn = hasTurn || other.granted // those who wait may be waiting for that
		case own.AtOddsWith(other.Exposure):
			barred, behind = barred || other.granted, behind || other.number < own.number
		}
	}
	if !own.granted && (barred || behind && !hasTurn) {
		if x.ended == nil {
			x.ended = make(chan struct{})
		}
		return x.ended, nil
	}
	own.granted = true
	x.open[file] = own
	return nil, nil
}

// passTurn follows the end of an exposure. It needs changing.
func (x *exposures) passTurn(of turn) {
	if of.granted && of.Skips != control.Never {
		x.skipsEnded.Add(1)
	}
	if x.ended != nil {
		close(x.ended)
		x.ended = nil
	}
}
