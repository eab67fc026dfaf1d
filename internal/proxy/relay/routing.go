package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/catchup"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/route"
)

// route finds the session a backend, or parks it until there is one.
func (s *Session) route() {
	r, w := s.r, s.w
	if !w.plan.Surveyed() && !s.survey() {
		return
	}
	if w.plan.Read() && !w.avoid.Replicas() && !s.largeRead.Is(w.first) && r.cfg.ReplicaReads && r.view.Share > 1 && !s.eagerSettings().DefaultsToSnapshot(s.class.snapshotDefault) && !s.soonerOnPrimary() {
		if !r.replicasKeepUp() {
			s.divert()
			return
		}
		if w.proof.Ticket() == 0 {
			ticket := r.frontier.LazyTicket()
			if r.cfg.SessionConsistency {
				ticket = s.seen.Floor()
			}
			if w.proof.Ask(&r.frontier, w.avoid.TicketOr(ticket), &s.seen, r.now); !w.history.Recovered() {
				w.proof.Hope(&r.frontier, r.catalogs.Ticket(), w.shape.Quick())
			}
		}
		if !s.tryReplica() {
			r.catchup.Wait(staleRead(s.park(flow.ForFresh)))
		}
		return
	}
	s.enqueue()
}

func (r *Relay) replicaWait() time.Duration { return r.sched.ReplicaWait(r.cfg.ReplicaWait) }

// replicasKeepUp reports whether waiting for a replica is worth trying.
func (r *Relay) replicasKeepUp() bool {
	return r.catchup.KeepUp(&r.frontier) || len(r.frontier.Latest.Replicas) > 0 && r.replicaWait() > r.cfg.ReplicaWait
}

// tryReplica queues the session for the replicas, if one has caught up.
func (s *Session) tryReplica() bool {
	r := s.r
	needed, known := s.w.proof.Needed(&r.frontier, r.visibility.Seen(&s.seen))
	if !known || !catchup.AnyReplayed(&r.frontier, needed) {
		return false
	}
	if r.zone.WillReach(needed) && (s.w.wait != flow.ForFresh || !r.isLate(s.w)) {
		return false // it waits for a replica in the proxy's own zone
	}
	s.ask(pool.Request{Line: &s.class.Replicas, After: needed})
	return true
}

// divert queues a read for the primary because no replica can serve it now. A
// replica that catches up before its turn comes takes it after all, so that a
// backlog of reads does not stay on a primary that is already short of backends.
func (s *Session) divert() {
	r, w := s.r, s.w
	if s.enqueue(); s.w != w || w.wait != flow.ForBackend {
		return
	}
	w.proof.Diverted(&r.frontier)
	r.catchup.Divert(staleRead{s, s.serial})
}

func (r *Relay) isLate(w *work) bool {
	return w.proof.Late(&r.frontier, r.now, w.since, r.replicaWait())
}

// staleRead is a session's wait for a replica.
type staleRead waiter

func (h staleRead) Waits() bool          { return waiter(h).valid() }
func (h staleRead) Late() bool           { return h.s.r.isLate(h.s.w) }
func (h staleRead) TryReplica() bool     { return h.s.tryReplica() }
func (h staleRead) Ticket() route.Ticket { return h.s.w.proof.Ticket() }

func (h staleRead) GiveUp() {
	h.s.w.avoid.Note(placing.ReplicasLate)
	h.s.divert()
}

// dropUnlistedReplicas gives up connections to standbys that may no longer serve.
func (r *Relay) dropUnlistedReplicas() {
	if !r.catchup.Relist(r.frontier.Latest.Replicas) {
		return
	}
	for _, b := range snapshot(r.backends) {
		if b.replica && b.State != pool.Carried && !r.catchup.Listed(b.id.Node) {
			b.lose(nil)
			b.abort()
		}
	}
}

// inZone reports whether the backend's node is in the proxy's zone.
func (b *Backend) inZone() bool {
	return !b.replica && b.r.zone.Primary || slices.Contains(b.r.zone.Replicas, b.id.Node)
}

// soonerOnPrimary reports whether the primary should serve a read that a replica could, since it would share its frontier requests with too few.
func (s *Session) soonerOnPrimary() bool {
	r, w := s.r, s.w
	if w.proof.Ticket() != 0 || w.history.Recovered() || w.train.Planned() || r.cfg.SessionConsistency {
		return false
	}
	lone := r.lone.Note(r.now, r.frontier.RoundTrip(), len(r.active), r.counters.Transactions) && w.stackable()
	few := r.cfg.ServesFew && r.few.Note(r.now, s.key, r.frontier.Still(), r.sched.PrimaryCrowded()) && w.shape.Quick() && (r.zone.Primary || len(r.zone.Replicas) == 0)
	return (lone || few) && !r.frontier.Latest.Hold
}
