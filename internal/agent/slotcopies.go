package agent

import (
	"context"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/cluster"
	"holdfast/internal/wait"
)

// slotPatience is ample for a standby to copy a slot that has just been made.
const slotPatience = 10 * time.Second

// awaitSlotCopies comes before a switchover. If there are failover slots, it returns a standby that has them all, and otherwise to.
func (a *Agent) awaitSlotCopies(ctx context.Context, to string) (string, error) {
	carrier, ok := a.engine.(engine.SlotCarrier)
	if !ok {
		return to, nil
	}
	ctx, cancel := context.WithTimeout(ctx, slotPatience)
	defer cancel()
	slots, err := carrier.ListSlots(ctx)
	for err == nil && slots != "" {
		s := a.published.snapshot()
		for _, name := range slices.Concat([]string{s.Successor}, s.Admitted) {
			if r := s.Reports[name]; (to == name || to == "" && s.Record.Votes(name) && !r.Delayed && a.hasOverrides(r)) && r.Slots.Has == slots {
				return name, nil
			}
		}
		_ = wait.Sleep(ctx, 5*cluster.TickInterval) // the next call fails too
		lacking := slots
		if slots, err = carrier.ListSlots(ctx); ctx.Err() != nil {
			return "", fmt.Errorf("the successor has not copied all of the logical slots %s; 'holdfast status' says why", lacking)
		}
	}
	return to, err
}
