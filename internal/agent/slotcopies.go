package agent

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// slotPatience is ample for a standby to copy a slot that has just been made.
const slotPatience = 10 * time.Second

// lateSlotPatience is how long a switchover holds the traffic for that.
const lateSlotPatience = time.Second

var errLacksSlots = errors.New("the successor has not copied all of the logical slots")

// HandOver is Switchover for an agent that stops whatever the outcome, so that a refusal would save no slot or unlogged table.
// Once ctx has ended, it only keeps the unlogged tables for the next start. It fails only with ErrEmptied.
func (a *Agent) HandOver(ctx context.Context, timeout time.Duration) error {
	for cargo := a.newCargo(true); ; {
		hasTurn := false
		if ctx.Err() == nil {
			var err error
			if hasTurn, err = a.handOver(ctx, timeout, cargo); err != nil && !errors.Is(err, ErrNotPrimary) && (cargo == nil || cargo.held == nil && cargo.lost == nil) {
				a.log.Warn("stopping without a switchover", "reason", err)
			}
		}
		a.turn.want() // a switchover that is still under way gives up
		if hasTurn = cargo.stow(context.WithoutCancel(ctx), hasTurn); cargo == nil || cargo.held == nil {
			return cargo.loss()
		}
		cargo.putOff(context.WithoutCancel(ctx), hasTurn)
	}
}

func (a *Agent) handOver(ctx context.Context, timeout time.Duration, cargo *unloggedCargo) (hasTurn bool, err error) {
	// The others may be stopping too. An archive that keeps up is waited for once more, when the last transaction has ended.
	whenQuiet := func() {}
	if err := a.archiveLog(ctx, archivePatience, false); err != nil {
		a.log.Warn("the next primary has to finish archiving", "reason", err)
	} else {
		whenQuiet = func() { _ = a.archiveLog(ctx, a.rules.Patience(), false) } // the command outlives the server
	}
	// A switchover that is under way goes first, but may be waiting for what this one can do without.
	asked := time.Now()
	if err := a.turn.seize(ctx, timeout/2); err != nil {
		return false, err
	}
	timeout = max(timeout-time.Since(asked), timeout/2).Round(time.Second)
	_, err = a.switchOver(ctx, ctx, "", timeout, keeps{slots: true, unlogged: cargo}, whenQuiet)
	if errors.Is(err, errLacksSlots) {
		a.log.Warn("handing over without a logical slot", "reason", errors.Unwrap(err))
		_, err = a.switchOver(ctx, ctx, "", timeout, keeps{unlogged: cargo}, whenQuiet)
	}
	return true, err
}

// awaitSlotCopies comes before a switchover. If there are failover slots, it returns a standby that has them all, and otherwise to.
func (a *Agent) awaitSlotCopies(ctx context.Context, to string) (string, error) {
	carrier, ok := a.engine.(engine.SlotCarrier)
	if !ok {
		return to, nil
	}
	ctx, cancel := context.WithTimeout(ctx, slotPatience)
	defer cancel()
	slots, err := carrier.ListSlots(ctx)
	for err == nil && slots.Has != "" {
		s := a.published.snapshot()
		for _, name := range slices.Concat([]string{s.Successor}, s.Admitted, s.Afar) {
			if r := s.Reports[name]; (to == name || to == "" && s.Record.Votes(name) && !r.Delayed && a.hasOverrides(r)) && r.Slots.Cover(slots) {
				return name, nil
			}
		}
		_ = wait.Sleep(ctx, 5*cluster.TickInterval) // the next call fails too
		lacking := slots.Has
		if slots, err = carrier.ListSlots(ctx); ctx.Err() != nil {
			return "", fmt.Errorf("%w %s; 'holdfast status' says why", errLacksSlots, lacking)
		}
	}
	return to, err
}

// AwaitSlotCopies implements server.SlotCarrier. Any voter can win with the longest log, so each that streams is waited for,
// unless it has long been unable to copy a slot.
func (m *managed) AwaitSlotCopies(ctx context.Context, slot string) (lacking []string, err error) {
	slots, err := m.server.ListSlots(ctx)
	newest := slots.Newest
	for began := time.Now(); err == nil && slots.Include(slot, 0); slots, err = m.server.ListSlots(ctx) {
		newest, lacking = min(newest, slots.Newest), nil // a younger slot may have been dropped
		s := m.published.snapshot()
		for name, r := range s.Reports {
			if name != m.published.self.Name && s.Record.Votes(name) && r.Streaming && !r.Delayed && !r.Slots.Lacks && !r.Slots.Include(slot, newest) {
				lacking = append(lacking, name)
			}
		}
		if lacking == nil || time.Since(began) > slotPatience {
			return lacking, nil
		}
		_ = wait.Sleep(ctx, 5*cluster.TickInterval) // the next call fails too
	}
	return nil, err
}
