package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/ruling"
)

// changeOver gives up the backends and the plans that came from the old
// primary's history, and gets ready for the sessions that have been waiting.
func (r *Relay) changeOver(samePrimary bool) {
	r.sched.NewEpoch(r.view.Primary)
	for _, b := range snapshot(r.backends) {
		if !b.carry() {
			b.life.EpochOver(len(b.users) == 1 && b.users[0].locks.Any())
			if b.lose(nil); b.life.Awaited() && !slices.ContainsFunc(r.claims, func(c *lockClaim) bool { return c.from == b }) {
				b.abort()
			}
		}
	}
	for _, s := range snapshot(r.active) {
		if s.w == nil {
			continue
		}
		s.w.avoid.NewEpoch()
		switch s.w.wait {
		case flow.ForSafe: // its held replies can no longer be proven
			if b := s.w.released; b != nil && !s.w.replica {
				s.interrupted(b, nil)
			} else {
				s.rerun()
			}
		case flow.ForBackend, flow.ForFresh:
			s.wake()
		case flow.ForVerdict:
			if !samePrimary && !ruling.NeedsVerdict(&s.w.commit, &s.w.basis) && !s.kept.Heir().Waits() {
				s.decide(nil)
			}
		}
	}
	r.claimCarried()
	for _, s := range r.active {
		if (s.w.wait == flow.ForPrimary || s.w.wait == flow.ForVerdict) && !r.holding(s.class.db) {
			r.sched.Expect(s.class.Class) // the server has little else to do while its epoch opens
			s.class.db.Expect()
		}
	}
}

// carry keeps a backend of a standby for the new epoch, and reports
// whether it is one. Nothing is sent to it until its node is the primary or is
// listed as a replica. A server is stopped before it is rewound or replaced, so
// a connection that still answers then is as good as one opened then.
func (b *Backend) carry() bool {
	r := b.r
	if node, _ := r.view.Node(b.id.Node); !b.replica || node.SQLAddr != b.addr || b.State < pool.Carried || !b.vacate() {
		return false
	}
	b.enter(pool.Carried)
	b.id.Epoch, b.replica = r.view.Epoch, b.id.Node != r.view.Primary
	b.checks.Invalidate(0, b.class.db.Refreshes().Next()) // it has not heard of a change that the failover lost, but the analyses have
	return true
}

// vacate has the reads on a standby's backend start over, and reports whether it is left fit for others.
// Most are only waiting for the old primary's word. What it still says to them is dropped.
func (b *Backend) vacate() bool {
	users := snapshot(b.users)
	if b.queue.Len() > 0 && b.id.Node != b.r.view.Primary {
		return false // its node may be ahead of the fork
	}
	if b.reuse.Tainted() || b.paused || b.rest > 0 || b.cancels > 0 || slices.ContainsFunc(users, func(s *Session) bool {
		return s.w == nil || !s.w.started || !s.w.plan.Read() || !s.w.flight.Draining() || s.w.flight.Open() || s.pin != 0
	}) {
		return false
	}
	for _, s := range users {
		s.abandon()
	}
	for _, s := range users {
		s.interrupted(b, nil)
	}
	return b.State < pool.Closing
}

// claimCarried takes into use the carried backends whose nodes have a place in
// the epoch. Each must first answer a Sync, which shows that it is alive and
// has the server say whether it is still a standby; offer checks that.
func (r *Relay) claimCarried() {
	for _, b := range r.backendsIn(pool.Carried) {
		if _, listed := r.frontier.Replayed(b.id.Node); listed || !b.replica {
			b.enter(pool.Busy)
			b.sendAlone(syncMessage, expect{role: exchange.Support})
		}
	}
}

// keepAtGate takes a session that waits for a primary, a catalog or the end of a pause.
func (r *Relay) keepAtGate(w waiter) { r.gated = append(r.gated, w) }

// resume lets in the sessions that have waited for a primary, oldest request
// first. Those who came while the last lease was still live have waited the
// longest, but were the last to reach the gate.
func (r *Relay) resume() {
	r.servingSince = r.now
	r.sched.Resume(r.now)
	r.gated = slices.DeleteFunc(r.gated, func(w waiter) bool { return !w.valid() })
	slices.SortStableFunc(r.gated, func(a, b waiter) int { return cmp.Compare(a.s.w.clock.Began(), b.s.w.clock.Began()) })
	r.openGate()
}
