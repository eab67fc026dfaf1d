package relay

import "time"

// A backend moves between pools by being closed and opened again, and serves
// nobody meanwhile. Bursts and stalls are over before that pays, so one that is
// in use moves only to a queue that stands, or to one that has no other way.

const (
	// standingAfter is how long a queue must last, or a backend idle, to be more than a burst or a lull.
	standingAfter = 100 * time.Millisecond
	// forgottenAfter is how long a backend must idle before any other pool may have it.
	forgottenAfter = 2 * time.Second
	shiftEvery     = 200 * time.Millisecond // between moves of a backend that is in use
	strandedWait   = 10 * time.Millisecond  // before a pool with no backend takes a busy one
	stealEvery     = time.Millisecond
)

func (r *Relay) overShare() bool { return len(r.backends)-r.retiringCount > r.view.Share }

// sheds reports whether a free backend of the pool must be closed to meet the
// share. The last of its kind is spared while another may come free instead.
func (r *Relay) sheds(p *pool) bool {
	return r.overShare() && (r.view.Share < 2 || r.alike(p) > 1 || r.now-r.withinShareAt > standingAfter/4)
}

// alike counts the backends that can do a pool's work. One replica can do that of the others.
func (r *Relay) alike(p *pool) int {
	if p.node == r.view.Primary {
		return p.count
	}
	return p.class.backends - p.class.pool(r.view.Primary).count
}

func (r *Relay) stands(p *pool) bool { return p.waiting() > 0 && r.now-p.queued > standingAfter }

// warmOrWaitFor returns the pool for a read, or nil if it must wait. Of the replicas
// that have caught up, best has a backend and cold has none; either may be nil.
func (r *Relay) warmOrWaitFor(cold, best *pool, anyOpen bool) *pool {
	switch {
	case cold == nil || r.view.Share < 2+r.pinned && best == nil:
	case best == nil && (!anyOpen || cold.opening > 0):
		return cold
	case best == nil || r.view.Share > len(r.frontier.Latest.Replicas):
		cold.warm = true
		r.list(cold)
	}
	return best
}

// needier reports whether p should get a backend before q. Users and databases
// are owed equal numbers. One user's pools are owed equal waits: a write keeps
// its backend many times as long as a read.
func (r *Relay) needier(p, q *pool) bool {
	switch {
	case p.waiting() == 0 && r.starves(q):
		return false
	case q.waiting() == 0 && r.starves(p):
		return true
	case p.count == 0 || q.count == 0:
		return p.count < q.count
	case p.class != q.class:
		return p.class.backends < q.class.backends
	}
	return r.delay(p) > r.delay(q)
}

// starves reports whether a pool is a primary's, and its queue matters more than warming another.
func (r *Relay) starves(p *pool) bool {
	return p.node == r.view.Primary && p.waiting() > 0 && r.delay(p) > strandedWait
}

func (r *Relay) delay(p *pool) time.Duration {
	if lane := r.next(p); lane != nil {
		return max(p.delay, r.now-lane.front().s.w.since)
	}
	return p.delay
}

// stealFor frees room for p, if that is worth a login.
func (r *Relay) stealFor(p *pool) {
	var spare *Backend
	var richest *pool
	primary := p.class.pool(r.view.Primary)
	jammed := p != primary && r.jammed(primary)
	for _, b := range r.backends {
		if b.pool == p || jammed && b.pool == primary || b.state != idle && b.state != busy && !b.isCarried() {
			continue
		}
		if b.state != busy && r.canSpare(b, p) && (spare == nil || b.since < spare.since) {
			spare = b
		}
		if q := b.pool; r.owes(q, p) && (richest == nil || q.count > richest.count) {
			richest = q
		}
	}
	switch {
	case spare != nil:
		spare.retire()
	case r.stranded(p) && richest != nil:
		richest.yield = richest.yield || r.now-p.queued > strandedWait
	case p.count == 0 && jammed: // the reads share what is left on the primary
		p.warm = false
		p.drain(func(s *Session) { s.enqueue(primary) })
	case p.count == 0 && !r.stranded(p):
		p.reroute()
	case richest != nil && r.stands(p) && p.opening == 0 && r.now >= r.nextShift:
		richest.yield, r.nextShift = true, r.now+shiftEvery
	}
}

// stranded reports whether sessions wait in a pool whose work no backend can do.
func (r *Relay) stranded(p *pool) bool { return r.alike(p) == 0 && p.waiting() > 0 }

// canSpare reports whether an idle backend should be closed for p.
func (r *Relay) canSpare(b *Backend, p *pool) bool {
	q, idled := b.pool, r.now-b.since
	switch {
	case q.listed && len(q.idle) == 1 && (p.count > 0 || p.class == q.class):
		return false // it idles alone beside a queue, and so is kept for its user's other work
	case p.count == 0 && p.node != r.view.Primary && b.replica && q.class == p.class && q.count > 1:
		return true // reads are spread over the replicas
	}
	return r.stranded(p) || idled > forgottenAfter || idled > standingAfter && r.stands(p)
}

// owes reports whether q should give one of its busy backends to p.
func (r *Relay) owes(q, p *pool) bool {
	switch {
	case p.count == 0:
		return true
	case q.class != p.class:
		return q.class.backends > p.class.backends+1
	}
	has := q.count
	if p.node == r.view.Primary {
		has = r.alike(q)
	}
	return has > max(1, r.view.Share/16) && r.delay(p) > 2*r.delay(q)
}
