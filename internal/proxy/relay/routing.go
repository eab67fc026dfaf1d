package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
)

// slowestFrontier is the most that a slow frontier adds to the wait for a replica.
const slowestFrontier = 100 * time.Millisecond

// route finds the session a backend, or parks it until there is one.
func (s *Session) route() {
	r, w := s.r, s.w
	if !w.surveyed && !s.survey() {
		return
	}
	if w.read && !w.solo && !s.expectsLargeResult() && r.cfg.ReplicaReads && r.view.Share > 1 && !s.defaultsToSnapshot(s.class.snapshotDefault) && !s.readsAlone() {
		if !r.replicasKeepUp() {
			s.divert()
			return
		}
		if w.fresh == 0 {
			s.askFresh()
		}
		if !s.tryReplica() {
			r.stale = append(r.stale, s.park(forFresh))
		}
		return
	}
	s.enqueue()
}

func (r *Relay) replicaWait() time.Duration { return r.sched.ReplicaWait(r.cfg.ReplicaWait) }

// replicasKeepUp reports whether waiting for a replica is worth trying.
func (r *Relay) replicasKeepUp() bool {
	return r.anyReplayed(r.laggedAt) || len(r.frontier.Latest.Replicas) > 0 && r.replicaWait() > r.cfg.ReplicaWait
}

// tryReplica queues the session for the replicas, if one has caught up.
func (s *Session) tryReplica() bool {
	needed, known := s.needed()
	if !known || !s.r.anyReplayed(needed) || s.awaitsZone(needed) {
		return false
	}
	s.ask(pool.Request{Line: &s.class.Replicas, After: needed})
	return true
}

func (r *Relay) anyReplayed(position control.LSN) bool {
	return slices.ContainsFunc(r.frontier.Latest.Replicas, func(replica control.Replica) bool { return replica.Replayed >= position })
}

// divert queues a read for the primary because no replica can serve it now. A
// replica that catches up before its turn comes takes it after all, so that a
// backlog of reads does not stay on a primary that is already short of backends.
func (s *Session) divert() {
	r, w := s.r, s.w
	if s.enqueue(); s.w != w || w.wait != forBackend {
		return
	}
	if w.fresh == 0 {
		w.fresh = r.frontier.LazyTicket()
	}
	*r.diverted.Push() = waiter{s, s.serial}
}

// recallDiverted moves diverted reads to replicas that have caught up with them.
func (r *Relay) recallDiverted() {
	for r.diverted.Len() > 0 {
		if oldest := *r.diverted.Front(); oldest.valid() && !oldest.s.tryReplica() {
			return // the rest are younger
		}
		r.diverted.Pop()
	}
}

// routeStale looks again at the reads that wait for a replica. Unless the
// frontier has news or a ticket has ripened, it only sends those that have waited too long to the primary.
func (r *Relay) routeStale(news bool) {
	news = r.frontier.Ripen(r.now) || news
	kept := r.stale[:0]
	for i := 0; i < len(r.stale); i++ { // a refused session can add itself again
		waiting := r.stale[i]
		if !waiting.valid() {
			continue
		}
		s := waiting.s
		late := s.replicasAreLate()
		if !news && !late && len(kept) == i {
			return // the rest are younger
		}
		switch {
		case (news || late) && s.tryReplica():
		case late:
			if fresh, answered := r.frontier.FreshAt(s.w.fresh); answered {
				r.laggedAt = max(r.laggedAt, fresh)
			}
			s.w.solo = true
			s.divert()
		default:
			kept = append(kept, waiting)
		}
	}
	clear(r.stale[len(kept):])
	r.stale = kept
}

// replicasAreLate reports whether the read has waited long enough for one. The
// wait counts from when the quorum was seen to have what the read must see, and
// only as far as the frontier has had time to show. Otherwise a busy primary, which
// is slow to send its log and to answer, would be sent all the reads as well.
func (s *Session) replicasAreLate() bool {
	r, w := s.r, s.w
	if fresh, answered := r.frontier.FreshAt(w.fresh); w.quorumAt == 0 && answered && fresh <= r.frontier.Latest.Safe {
		w.quorumAt = max(r.frontier.Heard(), w.since)
	}
	return w.quorumAt != 0 && r.frontier.Heard()-w.quorumAt >= r.replicaWait() || r.now-w.since >= slowestFrontier+r.replicaWait()
}

// dropUnlistedReplicas gives up connections to standbys that may no longer serve.
func (r *Relay) dropUnlistedReplicas() {
	replicas := r.frontier.Latest.Replicas
	if slices.EqualFunc(r.listed, replicas, func(name string, rep control.Replica) bool { return name == rep.Name }) {
		return
	}
	r.listed = r.listed[:0]
	for _, replica := range replicas {
		r.listed = append(r.listed, replica.Name)
	}
	for _, b := range snapshot(r.backends) {
		if b.replica && b.State != pool.Carried && !slices.Contains(r.listed, b.id.Node) {
			b.lose(nil)
			b.abort()
		}
	}
}
