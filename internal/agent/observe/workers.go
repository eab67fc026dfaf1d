package observe

import (
	"context"
	"slices"
	"time"

	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/shared/wait"
)

// holdLimit is how long after a promotion workers wait for an epoch to open, and for the slots to be mended.
const holdLimit = time.Minute

// holdWorkers keeps the workers of a server that Patroni promotes from starting before subscription.MendSlots has run.
// It does so only for subscriptions that are synchronising a table.
func (a *Agent) holdWorkers(ctx context.Context) {
	type hold struct {
		context.Context
		end context.CancelFunc
	}
	holds := map[subscription.Subscription]hold{}
	for standbyAt := (time.Time{}); wait.Sleep(ctx, lookInterval) == nil; {
		var syncing []subscription.Subscription
		seen, mended := a.server.latest.Load(), a.mended.Load()
		if !seen.Up || seen.Primary && time.Since(standbyAt) < holdLimit && (mended == nil || mended.life != seen.life) {
			continue
		}
		if !seen.Primary {
			standbyAt = time.Now()
		}
		if !seen.Primary && seen.subscribed {
			look, cancel := context.WithTimeout(ctx, lookLimit)
			err := a.server.row(look, subscription.SyncingQuery, &syncing)
			if cancel(); err != nil {
				continue // the next look reports it
			}
		}
		for sub, h := range holds {
			if h.Err() != nil || !slices.Contains(syncing, sub) {
				h.end()
				delete(holds, sub)
			}
		}
		for _, sub := range syncing {
			if _, held := holds[sub]; held {
				continue
			}
			duty, end := context.WithCancel(ctx)
			holds[sub] = hold{duty, end}
			go func() {
				defer end()
				if err := sub.HoldFromPromotion(duty, a.server.admin()); duty.Err() == nil {
					a.log.Debug("cannot hold back a subscription's workers", "subscription", sub.Name, "error", err)
					wait.Sleep(duty, retryInterval)
				}
			}()
		}
	}
}
