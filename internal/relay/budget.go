package relay

import (
	"errors"
	"strings"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

const (
	dialRetry   = 20 * time.Millisecond
	maxWanted   = 32 // further backends that one pool asks for, one for each waiter
	retireLimit = 2 * time.Second
	lingerLimit = 2 * time.Second
	idleLimit   = 10 * time.Minute
	// unusedLimit is how long a class without sessions keeps its backends. DROP
	// DATABASE waits five seconds for them.
	unusedLimit = 2 * time.Second
	reportEvery = 10 * time.Millisecond

	pinning = effects.Acquires | effects.Opaque
)

var terminateMessage = wire.Begin(nil, wire.Terminate)

// deficit returns how many more backends the pool could use now.
func (r *Relay) deficit(p *pool) int {
	if r.now < p.retryAt || p.class.backends >= nearlyAll(r.view.Share) && r.otherClassAt != 0 && r.now-r.otherClassAt < recently && p.count > 0 {
		return 0
	}
	want := 0
	if lane := r.next(p); lane != nil {
		if want = p.waiting(); lane.front().s.w.stackable() {
			want = (want + r.cfg.StackDepth - 1) / r.cfg.StackDepth
		} else if lane.front().s.windowed() {
			want = min(want, r.windowRoom())
		}
	} else if p.warm = p.warm && p.count == 0; p.warm {
		want = 1
	}
	// A long queue must ask for more than a short one, or the proxies would get
	// equal shares whatever their load. But much of it is only a burst.
	return min(want, maxWanted+(want-maxWanted)/4) - p.opening
}

// grow opens backends, always for the neediest pool, and
// when the share is used up takes them from pools that need them less.
func (r *Relay) grow() {
	for {
		// The room that a primary is filling, as fast as it may, is not for
		// replicas that can serve already. After a failover they would take it all.
		room := r.view.Share - len(r.backends)
		for _, p := range r.hungry {
			if p.node == r.view.Primary && p.opening > 0 {
				room -= max(0, r.deficit(p))
			}
		}
		spokenFor := room <= 0 && len(r.backends) < r.view.Share
		var poorest *pool
		for _, p := range r.hungry {
			mayOpen := r.mayDial(p) && (!spokenFor || p.count == 0 && p.waiting() > 0 || p.node == r.view.Primary)
			if mayOpen && r.deficit(p) > 0 && (poorest == nil || r.needier(p, poorest)) {
				poorest = p
			}
		}
		if poorest == nil {
			return
		}
		if len(r.backends) >= r.view.Share {
			if r.now >= r.nextSteal && r.retiringCount < r.deficit(poorest) {
				r.nextSteal = r.now + stealEvery
				r.stealFor(poorest)
			}
			return
		}
		r.dial(poorest)
	}
}

func (r *Relay) dial(p *pool) {
	node, ok := r.node(p.node)
	if !ok || !r.hasDefaults(p) {
		p.retryAt = r.now + dialRetry
		p.reroute()
		return
	}
	b := &Backend{
		r: r, pool: p, addr: node.SQLAddr, replica: p.node != r.view.Primary, since: r.now, status: wire.Idle,
		id:         control.Backend{Node: p.node, Epoch: r.view.Epoch, Database: p.class.Database},
		statements: map[string]*prepared{}, defaults: backendDefaults{edits: p.class.Edits.Before},
	}
	b.count(+1)
	p.pace.dialed(r.now)
	r.backends = append(r.backends, b)
	r.counters.BackendsOpened++
	b.cancelDial = r.world.Dial(b, node, p.class.Identity)
}

// DialFailed says that the backend could not be opened.
func (b *Backend) DialFailed(err error) {
	r, p := b.r, b.pool
	r.now = r.world.Now()
	current := b.state == dialing
	if b.enter(gone); !current {
		return
	}
	if r.now > p.retryAt+time.Second {
		r.log.Warn("cannot open a backend", "node", p.node, "user", p.class.User, "database", p.class.Database, "error", err)
	}
	p.retryAt = r.now + dialRetry
	var refusal *wire.Error
	switch {
	case b.replica:
		p.retryAt = r.now + 10*dialRetry
		p.reroute()
	case errors.As(err, &refusal) && p.count == 0 && refusesLogin(refusal.Code):
		p.drain(func(s *Session) {
			if s.told == nil {
				s.end(refusal)
			} else {
				s.fail(errStateLost("the server no longer admits it: " + refusal.Message))
			}
		})
	}
}

// refusesLogin reports whether an error is about who logs in, and so will not pass.
func refusesLogin(code string) bool {
	return strings.HasPrefix(code, "28") || code == "3D000" || code == "42501" || code == "55000"
}

// drain empties the queue.
func (p *pool) drain(each func(*Session)) {
	lanes := p.lanes
	p.lanes = [laneCount]ring[waiter]{}
	for i := range lanes {
		for lanes[i].len() > 0 {
			if w := lanes[i].pop(); w.valid() {
				each(w.s)
			}
		}
	}
}

// reroute has everyone in the queue choose again.
func (p *pool) reroute() {
	p.warm = false
	p.drain((*Session).wake)
}

// tendPools closes what is no longer wanted.
func (r *Relay) tendPools() {
	r.noteStuck()
	if !r.overShare() {
		r.withinShareAt = r.now
	}
	for i := len(r.backends) - 1; i >= 0; i-- {
		b := r.backends[i]
		c, age := b.pool.class, r.now-b.since
		switch {
		case b.state == retiring && age > retireLimit:
			b.abort()
		case b.isCarried() && (r.overShare() || age > carryLimit):
			b.retire()
		case b.state == idle && (r.sheds(b.pool) || age > idleLimit || c.sessions == 0 && r.now-c.emptyAt > unusedLimit || r.isPaused(c.db)):
			b.retire()
		}
	}
	for key, c := range r.classes {
		if r.noteUse(c); c.sessions == 0 && c.backends == 0 && r.now-c.emptyAt > unusedLimit {
			r.forgetClass(key, c)
		}
	}
	for len(r.lingering) > 0 && r.now-r.lingering[0].since > lingerLimit {
		r.lingering[0].link.Close()
		r.lingering = r.lingering[1:]
	}
}

// usage is the state of the reports to the keeper of the budget.
type usage struct {
	last control.Usage
	at   time.Duration
	peak int // of what was wanted since
}

func (r *Relay) report() {
	u := &r.usage
	wanted := r.busyCount + r.pinned/3 + r.pinWaiters
	for _, p := range r.hungry {
		wanted += p.opening + max(0, r.deficit(p))
	}
	if len(r.active) > 0 {
		wanted = max(wanted, r.pinned+1)
	}
	u.peak = max(u.peak, wanted)
	urgent := r.view.Draining || u.peak > r.view.Share && u.peak > u.last.Wanted || len(r.backends) < u.last.Held
	if since := r.now - u.at; since < reportEvery && (!urgent || since < stealEvery) {
		return
	}
	report := control.Usage{Grant: r.view.Grant, Held: len(r.backends), Wanted: u.peak, Busy: r.Busy(""), Traffic: r.traffic}
	if r.view.Draining && report.Busy == 0 {
		report.Drained = r.view.Epoch
	}
	report.Backends = make([]control.Backend, 0, len(r.backends))
	for _, b := range r.backends {
		if b.id.PID != 0 {
			report.Backends = append(report.Backends, b.id)
		}
	}
	*u = usage{last: report, at: r.now}
	r.world.Report(report)
}

// Busy returns the number of transactions that are running on the primary or
// recovering, in one database or with "" in all.
func (r *Relay) Busy(database string) int {
	n := 0
	for _, s := range r.active {
		if w := s.w; (w.started && !w.replica || w.recovered) && (database == "" || database == s.class.Database) {
			n++
		}
	}
	return n
}
