package relay

import "time"

const (
	// loginPatience is the longest that a pool's last login holds the next one back.
	loginPatience = 250 * time.Millisecond
	// backlogFor is how long after an outage a queue is taken for what that has left behind.
	backlogFor = 3 * time.Second
	// doubledAfter is when a pool may have twice the backends for that queue that it had at first.
	doubledAfter = 1500 * time.Millisecond
	// backlogPercent of its usual use is what a new primary's pool has at first.
	backlogPercent = 150
	// A pool may have one login under way for this much of the share, however slowly they return.
	sharePerLogin = 32
	// shareInBacklog is the same for a new primary's. More would starve its agent and its senders of WAL.
	shareInBacklog = 20
	// usualOver is the time over which the use of a primary's pool is averaged.
	usualOver = 2 * time.Second
)

// pace limits the logins that a pool has under way. One costs its server as much
// as hundreds of statements, and a busy server then serves the queue later than
// it would have with the backends that it had. So more are allowed only while
// they come back about as fast as they ever have.
type pace struct {
	extra    int           // logins allowed beyond the least
	fastest  time.Duration // of all that the pool has had
	dialedAt time.Duration
	freedAt  time.Duration // when a session last gave a backend back
	expected int           // sessions that were waiting for this primary when it was announced
	usual    float64       // backends in use on the primary, whichever node that was
}

// leastLogins is how many a pool may have under way. With one for every pool, the
// busiest proxy's backlog would still grow when the others have backends to spare.
func (r *Relay) leastLogins(p *pool) int {
	if r.inBacklog() && p.node == r.view.Primary && float64(p.count) < r.backlogSize(p) {
		return max(1, (r.view.Share+shareInBacklog/2)/shareInBacklog)
	}
	return max(1, r.view.Share/sharePerLogin)
}

// backlogSize is how many backends a primary's pool gets for a backlog at first.
func (r *Relay) backlogSize(p *pool) float64 {
	return max(float64(r.view.Share/4), backlogPercent*p.pace.usual/100)
}

// expectWaiting notes how many sessions each of a new primary's pools has coming.
func (r *Relay) expectWaiting() {
	for _, s := range r.active {
		if s.w.wait == forPrimary || s.w.wait == forVerdict {
			p := s.class.pool(r.view.Primary)
			p.pace.expected++
			r.list(p)
		}
	}
	r.openAhead()
}

// openAhead logs in to a new primary while its epoch opens, when the server has
// little else to do. Those backends wait for its first lease.
func (r *Relay) openAhead() {
	if !r.opening {
		return
	}
	for _, p := range r.hungry {
		if p.node != r.view.Primary || r.now < p.retryAt || r.holding(p.class.db) {
			continue
		}
		p.pace.extra = 0 // that logins are quick now says nothing of a server with a backlog
		room := r.leastLogins(p)
		for _, b := range r.backends {
			if b.pool == p && b.state == dialing {
				room--
			}
		}
		for ; room > 0 && p.count < min(p.pace.expected, max(1, int(r.backlogSize(p)))) && len(r.backends) < r.view.Share; room-- {
			r.dial(p)
		}
	}
}

// mayDial reports whether the pool may start another login.
func (r *Relay) mayDial(p *pool) bool {
	most := r.leastLogins(p) + p.pace.extra
	if r.now-p.pace.dialedAt > loginPatience {
		return p.opening <= most && !r.hasEnoughForBacklog(p) // one may have been lost, but more are a sign of a swamped server
	}
	return p.opening < most && !r.hasEnoughForBacklog(p)
}

// hasEnoughForBacklog reports whether a primary's pool had better work off an
// outage's queue with the backends that it has. That queue would have it open the
// whole share, which the server pays for just when it has the least to spare.
// The longer the queue lasts, the more it may have.
func (r *Relay) hasEnoughForBacklog(p *pool) bool {
	lasted := r.now - r.servingSince
	if p.node != r.view.Primary || p.pace.usual == 0 || lasted >= backlogFor || r.now-max(p.pace.freedAt, r.servingSince) >= slowHold {
		return false
	}
	return float64(p.count) >= r.backlogSize(p)*(1+float64(lasted)/float64(doubledAfter))
}

// noteUse samples a class's use of the primary, once a sweep, unless that has fallen silent.
func (r *Relay) noteUse(c *class) {
	if r.serving() && r.now-r.frontier.Heard() < slowHold && r.now-r.servingSince >= backlogFor {
		p := c.pool(r.view.Primary)
		p.pace.usual += (float64(p.count-p.opening-len(p.idle)) - p.pace.usual) * float64(sweepEvery) / float64(usualOver)
	}
}

// inheritUse gives a new primary's pool what is known of the old one's.
func (c *class) inheritUse(primary string) {
	usual := 0.0
	for _, p := range c.pools {
		usual, p.pace.usual = max(usual, p.pace.usual), 0
	}
	p := c.pool(primary)
	p.retryAt, p.pace.extra, p.pace.expected, p.pace.usual = 0, 0, 0, usual
}

func (p *pace) dialed(now time.Duration) {
	if now-p.dialedAt > loginPatience {
		p.extra = 0 // the server was idle then, and may not be now
	}
	p.dialedAt = now
}

func (p *pace) loggedIn(took time.Duration) {
	if p.fastest == 0 || took < p.fastest {
		p.fastest = took
	}
	if took <= 2*p.fastest {
		p.extra = min(p.extra+1, maxWanted)
	} else {
		p.extra /= 2
	}
}
