package relay

import "time"

// loginPatience is how long logins that are under way hold further ones back.
const loginPatience = 250 * time.Millisecond

// pace limits the logins that a pool has under way. One costs its server as much
// as hundreds of statements, and a busy server then serves the queue later than
// it would have with the backends that it had. So more are allowed only while
// they come back about as fast as they ever have.
type pace struct {
	extra    int           // logins allowed beyond the least
	fastest  time.Duration // of all that the pool has had
	dialedAt time.Duration
}

// mayDial reports whether the pool may start another login. The least that it
// may have under way makes a thirty-second of the budget over the whole fleet.
func (r *Relay) mayDial(p *pool) bool {
	return p.opening < max(1, r.view.Share/32)+p.pace.extra || r.now-p.pace.dialedAt > loginPatience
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
