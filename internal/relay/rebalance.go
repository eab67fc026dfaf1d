package relay

// A read is queued for one replica, by a guess. The replica may then turn out
// slow, or its pool may lose its backends. So a replica's free backend takes the
// oldest reads that it can serve, from whichever replica's queue, and together the
// queues behave as one.

// rebalance moves reads to the head of the pools that can serve them now.
func (r *Relay) rebalance() {
	var done *class
	for i := 0; i < len(r.hungry); i++ {
		p := r.hungry[i]
		if p.class == done || !r.backedUp(p) {
			continue
		}
		done = p.class
		for _, to := range p.class.pools {
			if len(to.idle) > 0 && to.node != r.view.Primary {
				for lane := range laneCount {
					r.pull(to, lane)
				}
			}
		}
	}
}

// backedUp reports whether a replica's pool has reads that it cannot serve now.
func (r *Relay) backedUp(p *pool) bool {
	return p.listed && len(p.idle) == 0 && p.node != r.view.Primary && p.waiting() > 0
}

// pull fills a pool's free backends from the queue that has the oldest read, if that is not its own.
func (r *Relay) pull(to *pool, lane int) {
	own, before := &to.lanes[lane], r.now+1
	if to.waiting(); own.len() > 0 {
		before = own.front().s.w.since
	}
	var from *pool
	oldest := before
	for _, p := range to.class.pools {
		if queue := &p.lanes[lane]; r.backedUp(p) && queue.len() > 0 {
			if head := queue.front().s; head.w.since < oldest && head.fits(to) {
				from, oldest = p, head.w.since
			}
		}
	}
	if from == nil {
		return
	}
	queue, n := &from.lanes[lane], 0
	for room := len(to.idle) * r.cfg.StackDepth; room > 0 && n < queue.len(); n++ {
		next := queue.at(n)
		if !next.valid() {
			continue
		}
		if next.s.w.since >= before || !next.s.fits(to) {
			break
		}
		if room--; !next.s.w.stackable() {
			room -= r.cfg.StackDepth - 1
		}
	}
	for i := n - 1; i >= 0; i-- {
		own.pushFront(*queue.at(i))
	}
	for range n {
		queue.pop()
	}
	from.flows[lane].served += n // it is that queue which has moved
	to.flows[lane].served -= n
	from.served = r.now
	r.list(to)
}
