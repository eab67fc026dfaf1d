package relay

import (
	"slices"
	"time"

	"holdfast/internal/control"
)

// slowestFrontier is the most that a slow frontier adds to the wait for a replica.
const slowestFrontier = 100 * time.Millisecond

// route finds the session a backend, or parks it until there is one.
func (s *Session) route() {
	r, w := s.r, s.w
	if !w.surveyed && !s.survey() {
		return
	}
	if w.read && !w.solo && r.cfg.ReplicaReads && !s.defaultsToSnapshot(s.class.snapshotDefault) && !s.readsAlone() {
		if !r.replicasKeepUp() {
			s.divert()
			return
		}
		if w.fresh == 0 {
			s.askFresh()
		}
		if !s.tryReplica(false) {
			r.stale = append(r.stale, s.park(forFresh))
		}
		return
	}
	s.enqueue(s.class.pool(r.view.Primary))
}

// replicaWait is how long a read may wait for a replica. The primary is no way
// out while its own queue is longer, and would only be loaded further.
func (r *Relay) replicaWait() time.Duration {
	return max(r.cfg.ReplicaWait, min(r.primaryDelay, time.Second))
}

// replicasKeepUp reports whether waiting for a replica is worth trying.
func (r *Relay) replicasKeepUp() bool {
	for i := range r.frontier.Latest.Replicas {
		if r.frontier.Latest.Replicas[i].Replayed >= r.laggedAt {
			return true
		}
	}
	return len(r.frontier.Latest.Replicas) > 0 && r.primaryDelay > r.cfg.ReplicaWait
}

// choice is the latest answer of pickReplica. Reads that come together go to
// one replica, so that they can share a backend.
type choice struct {
	pool  *pool
	fresh control.LSN
	at    time.Duration
	left  int
	turn  int
}

// tryReplica queues the session for a replica that has caught up, if one has.
func (s *Session) tryReplica(lastChance bool) bool {
	r := s.r
	fresh, known := s.needed()
	if !known {
		return false
	}
	c := &r.choice
	if c.left--; c.left <= 0 || c.pool == nil || c.pool.class != s.class || c.fresh != fresh || c.at != r.now || r.now < c.pool.retryAt {
		*c = choice{r.pickReplica(s.class, fresh, lastChance), fresh, r.now, r.cfg.StackDepth, c.turn + 1}
	}
	if c.pool == nil || !s.fits(c.pool) {
		return false
	}
	s.enqueue(c.pool)
	return true
}

// pickReplica returns the least loaded pool on a replica that has replayed fresh.
func (r *Relay) pickReplica(c *class, fresh control.LSN, lastChance bool) *pool {
	var best, cold *pool
	bestLoad, anyOpen := 0, false
	replicas := r.frontier.Latest.Replicas
	for i := range replicas {
		replica := &replicas[(i+r.choice.turn)%len(replicas)]
		p := c.pool(replica.Name)
		usable := p.count - p.opening
		anyOpen = anyOpen || p.count > 0
		switch load := p.waiting()/r.cfg.StackDepth + 1 - min(1, len(p.idle)); {
		case replica.Replayed < fresh || r.now < p.retryAt && usable == 0:
		case usable == 0:
			if cold == nil || p.opening > cold.opening {
				cold = p
			}
		case best == nil || load*(best.count-best.opening) < bestLoad*usable:
			best, bestLoad = p, load
		}
	}
	return r.warmOrWaitFor(cold, best, anyOpen)
}

// fits reports whether the pool's node can serve the session now.
func (s *Session) fits(p *pool) bool {
	r, w := s.r, s.w
	if p.node == r.view.Primary {
		return true
	}
	replayed, listed := r.frontier.Replayed(p.node)
	fresh, known := s.needed()
	return w.read && w.fresh != 0 && listed && known && replayed >= fresh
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
		late := s.replicasAreLate() || r.view.Share < 2
		if !news && !late && len(kept) == i {
			return // the rest are younger
		}
		switch {
		case (news || late) && s.tryReplica(late):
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
		if b.replica && !b.isCarried() && !slices.Contains(r.listed, b.id.Node) {
			b.lose(nil)
			b.abort()
		}
	}
	for _, p := range snapshot(r.hungry) {
		if p.node != r.view.Primary && !slices.Contains(r.listed, p.node) {
			p.reroute()
		}
	}
}
