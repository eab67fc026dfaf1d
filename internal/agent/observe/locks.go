package observe

import (
	"context"
	"net"
	"sync/atomic"

	"holdfast/internal/agent/postgres"
)

// lockWatch finds out when the local standby is rid of the locks of transactions that died with a primary.
// A restart in place leaves those too, so it goes by the agents' epochs and not by timelines.
type lockWatch struct {
	unlocked atomic.Uint64 // the epoch in which it has none, if any

	// The rest belongs to Agent.watch.
	locks postgres.OldLocks
	life  context.Context
	since watermark // the first of the epoch that this life has seen
}

func (a *Agent) watchLocks(seen *sighting) {
	k, latest := &a.locks, a.witness.hear(watermark{})
	if seen.life != k.life || latest.Epoch != k.since.Epoch {
		k.unlocked.Store(0)
		k.locks, k.life, k.since = postgres.OldLocks{}, seen.life, latest
	}
	if !seen.Prepares || seen.Primary || uint64(seen.Timeline) != k.since.Timeline.Epoch || k.locks.Gone() {
		return
	}
	ctx, cancel := context.WithTimeout(seen.life, lookLimit)
	defer cancel()
	if err := k.locks.Update(ctx, seen.replayed >= k.since.Safe, a.server.row); err != nil {
		a.log.Debug("cannot read the standby's locks", "error", err)
	} else if k.locks.Gone() {
		k.unlocked.Store(k.since.Epoch)
	}
}

// row runs a query on the lasting connection.
func (s *lookout) row(ctx context.Context, sql string, into ...any) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.conn == nil {
		return net.ErrClosed
	}
	return s.conn.QueryRow(ctx, sql).Scan(into...)
}

// locked reports whether a read on that standby may wait for a dead transaction. It needs a.mu.
func (a *Agent) locked(name string) bool {
	r := a.reports[name]
	return r.Prepares && !r.Primary && a.reign != nil && r.unlocked != a.reign.epoch
}
