package relay

import "time"

const (
	// loginPatience is the longest that a pool's last login holds the next one back.
	loginPatience = 250 * time.Millisecond
	// backlogFor is how long after an outage a queue is taken for what that has left behind.
	backlogFor = 3 * time.Second
	// doubledAfter is when a pool may have twice the backends for that queue that it had at first.
	doubledAfter = 750 * time.Millisecond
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
	usual    float64       // backends in use on the primary, whichever node that was
}

// mayDial reports whether the pool may start another login. The least that it
// may have under way makes a thirty-second of the budget over the whole fleet.
func (r *Relay) mayDial(p *pool) bool {
	most := max(1, r.view.Share/32) + p.pace.extra
	if r.now-p.pace.dialedAt > loginPatience {
		return p.opening <= most // one may have been lost, but more are a sign of a swamped server
	}
	return p.opening < most && !r.hasEnoughForBacklog(p)
}

// hasEnoughForBacklog reports whether a primary's pool had better work off an
// outage's queue with the backends that it has. That queue would have it open the
// whole share, which the server pays for just when it has the least to spare.
// The longer the queue lasts, the more it may have.
func (r *Relay) hasEnoughForBacklog(p *pool) bool {
	lasted := r.now - r.servingSince
	if p.node != r.view.Primary || p.pace.usual == 0 || lasted >= backlogFor || r.now-p.pace.freedAt >= slowHold {
		return false
	}
	atFirst := max(float64(r.view.Share/4), 2*p.pace.usual)
	return float64(p.count) >= atFirst*(1+float64(lasted)/float64(doubledAfter))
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
	p.retryAt, p.pace.extra, p.pace.usual = 0, 0, usual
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
