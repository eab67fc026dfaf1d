package relay

import "slices"

// offer makes a backend idle, if it has nothing left to do.
func (b *Backend) offer() {
	r, p := b.r, b.pool
	switch {
	case b.state != busy || len(b.users) > 0:
	case b.tainted && b.queue.len() > 0:
		b.desert()
	case b.queue.len() > 0 || b.cancels > 0:
	case b.tainted || b.status != 'I' || b.standby != b.replica || p.yield && !r.jammed(p) || r.sheds(p):
		p.yield = false
		b.retire()
	default:
		b.enter(idle)
	}
}

// enter moves a backend to another state, and keeps every count in step.
func (b *Backend) enter(state backendState) {
	r, p := b.r, b.pool
	if b.state == gone {
		return
	}
	b.count(-1)
	b.setHolder(nil)
	r.window.leave(b)
	switch {
	case b.state == idle:
		i := len(p.idle) - 1
		for p.idle[i] != b {
			i--
		}
		p.idle = slices.Delete(p.idle, i, i+1)
	case state == idle:
		p.idle = append(p.idle, b)
	case b.state == dialing && state == unconfirmed:
		p.pace.loggedIn(r.now - b.since)
	}
	b.state, b.since = state, r.now
	b.count(+1)
	if state == gone {
		r.backends = slices.DeleteFunc(r.backends, func(other *Backend) bool { return other == b })
	}
}

func (b *Backend) count(n int) {
	switch b.state {
	case gone:
		return
	case retiring:
		b.r.retiringCount += n
		return
	case dialing, unconfirmed:
		b.pool.opening += n
	case busy:
		b.r.busyCount += n
	}
	b.pool.count += n
	b.pool.class.backends += n
}

// retire hangs up on a backend. The server rolls back whatever is open.
func (b *Backend) retire() {
	if b.state >= retiring {
		return
	}
	b.enter(retiring)
	b.queue, b.seqOwner, b.statements = ring[expect]{}, nil, map[string]*prepared{}
	switch {
	case b.link == nil:
		b.cancelDial()
	case !b.replica && b.id.Epoch != b.r.view.Epoch:
		b.abort()
	default:
		b.resume()
		b.link.Write(terminateMessage)
		b.link.CloseWrite()
	}
}

func (b *Backend) abort() {
	if b.link != nil {
		b.link.Abort()
	}
	b.enter(gone)
}
