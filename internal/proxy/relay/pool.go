package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Package pool decides who gets which backend. A session only leaves a request there
// and parks. The decisions are carried out here, one at a time, at the end of a turn.

// enqueue has the session wait for a backend on the primary.
func (s *Session) enqueue() {
	if s.serves != nil {
		s.serves.leaveToOwner()
	} else if s.take(s.checkVisible()) {
		s.ask(pool.Request{Line: &s.class.Primary})
	}
}

// ask completes a request that says only where it may run, and queues it.
func (s *Session) ask(req pool.Request) {
	r, w := s.r, s.w
	req.Kind = w.plan.Kind(req.Line != &s.class.Primary, &w.avoid)
	req.Place, req.Begun = s.place.For(&w.turn, &r.sched, s.timing())
	req.Begun = req.Begun || s.request.PartlyDone() || s.serves != nil || w.journal.Verifying()
	if b := s.hiddenOn; b != nil && b.State == pool.Idle && req.Line == &s.class.Primary && b.Fit(s) != reuse.Replace {
		req.Backend = &b.Backend // see custom/unasked.go
	}
	if b := s.seqHome; b != nil && b.sequences.Owner() == s && w.first != nil && currval.Reads(w.first.Statements) {
		req.Backend = &b.Backend // it has the session's values, which code may ask for
	}
	if req.Backend == nil && reuse.BeginsTempSchema(w.first) {
		req.Backend = s.idleApart(req.Line)
	}
	if b := s.privateBackend; b != nil && b.State == pool.Idle && b.lastUser == s {
		req.Backend = &b.Backend
	}
	if w.shape != nil {
		w.shape.Name(w.first.Names)
	}
	req.UsesUp = w.first != nil && reuse.UsesUpBackend(w.first.Statements)
	req.Owner, req.Shape = (*asker)(s), w.shape
	first := s.goesFirst() || s.hub != nil && r.sched.AtQuota(s.class.Class) // a hub's listener may have the last backend, and be waiting
	placing.Standing{First: w.first, Recovered: w.history.Recovered(), GoesFirst: first, Picky: s.needing().Picky(), Displaced: w.respite.Take()}.Rank(&req)
	s.eagerSettings() // by which it is matched with a backend
	s.park(flow.ForBackend)
	w.request, w.alias = req, ""
	if name, binds := placing.BoundName(w.unread()); binds && !w.Script.Active() {
		if st := s.statements.Get(name); st != nil {
			w.alias = st.Alias
		}
	}
	if !r.sched.Enqueue(&w.request, r.now) {
		s.fail(failure.NoBackend)
	}
}

// asker is all that the scheduler and the survey may ask of a session.
type asker Session

func (a *asker) Warm(pb *pool.Backend) bool {
	has, named := a.Has(pb)
	return has || !named && backendOf(pb).lastSchemas == a.eager.Schemas
}

func (a *asker) Has(pb *pool.Backend) (has, named bool) {
	named = a.w.alias != ""
	return named && backendOf(pb).statements.Has(a.w.alias), named
}

func (a *asker) IsTable(name string) bool { return a.class.db.Analyzer().IsRelation(name) }

func (a *asker) Altered(table string) bool {
	return slices.Contains(a.class.db.Coming().Names, table) || slices.Contains(a.class.db.Changing().Names, table)
}

func backendOf(b *pool.Backend) *Backend { return b.Owner.(*Backend) }
func sessionOf(r *pool.Request) *Session { return (*Session)(r.Owner.(*asker)) }

func pidsOf(backends []*pool.Backend) []uint32 {
	pids := make([]uint32, len(backends))
	for i, b := range backends {
		pids[i] = backendOf(b).id.PID
	}
	return pids
}

// schedule carries out the turn's decisions.
func (r *Relay) schedule() {
	r.sched.Begin(pool.Facts{
		Now: r.now, Heard: r.frontier.Heard(), Frontier: &r.frontier.Latest, Successor: r.view.Successor(), Near: r.zone.Replicas,
		Share: r.view.Share, Serving: r.serving(), LogLags: r.logLag.StopsWrites(),
		StackDepth: r.cfg.StackDepth, ReplicaWait: r.cfg.ReplicaWait, QueueTimeout: r.cfg.QueueTimeout,
	})
	for d := r.sched.Next(); d != nil; d = r.sched.Next() {
		switch d := d.(type) {
		case pool.Refuse:
			sessionOf(d.Request).fail(failure.NoBackend)
		case pool.SendBack:
			sessionOf(d.Request).w.avoid.Note(placing.ReplicasLate)
			sessionOf(d.Request).wake()
		case pool.Close:
			backendOf(d.Backend).retire()
		case pool.Inquire:
			r.world.WaitingForTables(d.Backends[0].Node.Name, pidsOf(d.Backends), func(n int) { d.Answer(n, r.world.Now()) })
		case pool.FindWaiters:
			r.findWaiters(d)
		case pool.Grant:
			r.grant(sessionOf(d.Request), backendOf(d.Backend))
		case pool.Dial:
			r.dial(d.Node)
		case pool.Measure:
			r.measure(d)
		}
	}
}

func (r *Relay) measure(m pool.Measure) {
	if len(m.Quick)+len(m.Slow) == 0 {
		r.sched.Measured(m.Node, control.Load{}, true)
		return
	}
	r.counters.Measures++
	r.world.Load(m.Node, control.LoadRequest{Quick: pidsOf(m.Quick), Slow: pidsOf(m.Slow)}, func(load control.Load, err error) { r.sched.Measured(m.Node, load, err == nil) })
}

// grant gives an idle backend to a request, and to those that can go out with it.
func (r *Relay) grant(s *Session, b *Backend) {
	switch {
	case b.Fit(s) == reuse.Replace: // it was another session's alone
		b.discard()
		s.w.request.Urgent = true // its turn has come
		r.sched.Enqueue(&s.w.request, r.now)
	case r.mayStackWrite(s.w):
		r.stackWrites(s, b)
	default:
		r.attachAndStack(s, b)
	}
}

// attach seats the session on a backend, and lets it send. It may have left again by the time that this returns.
func (r *Relay) attach(s *Session, b *Backend, at placing.Seat) {
	w := s.w
	b.users, b.lastUser, b.lastSchemas = append(b.users, s), s, s.eager.Schemas
	s.backend, w.replica, w.seat = b, b.replica, at
	w.turn.Served(&w.clock)
	r.counters.Waited += r.now - w.since
	b.reuse.ChosenFor(&w.needs)
	b.markStart(s)
	b.SetExempt(s.hub != nil)
	if b.replica {
		s.startProof(b)
	}
	s.wake()
}

// last returns the latest session to be seated on the backend, if it is still there and at work.
func (b *Backend) last() *Session {
	if n := len(b.users); n > 0 && b.users[n-1].w != nil {
		return b.users[n-1]
	}
	return nil
}

// countAgainstTables follows a transaction to a later statement.
func (s *Session) countAgainstTables(q *effects.Query) {
	if b := s.backend; b != nil && b.lastUser == s {
		shape := s.class.Shape(q.ShapeID)
		shape.Name(q.Names)
		b.Continue(shape, s.r.now)
	}
}

// stopCounting stops counting the session's backend against its shape.
func (s *Session) stopCounting() {
	if b := s.backend; b != nil && b.lastUser == s {
		b.Hold(nil, s.r.now)
	}
}

// release gives the session's backend back.
func (s *Session) release() {
	b := s.backend
	if b == nil {
		return
	}
	s.stopCounting()
	b.NoteFreed(s.r.now)
	i := slices.Index(b.users, s)
	s.backend, b.users = nil, slices.Delete(b.users, i, i+1)
	if b.reuse.Private() && !b.reuse.Tainted() {
		s.privateBackend = b
		s.r.sched.Keep(&b.Backend)
	}
	if ahead := b.served(); ahead == nil || ahead == s || ahead.client.Buffered() <= highWater { // or it stays paused for that client
		b.resume()
	}
	b.offer()
}

// turnAway ends the wait of everyone in the class who is queued for the primary.
func (c *class) turnAway(each func(*Session)) {
	for c.Primary.First() != nil {
		each(sessionOf(c.Primary.First().Cancel()))
	}
}

// mayPin reports whether the session may tie up its backend. One that has run a statement does not wait
// for open transactions, since they may be waiting for its locks, and the server could not see that deadlock.
func (s *Session) mayPin() bool {
	if s.pin != 0 || s.w.flags&placing.Pinning != 0 || s.goesFirst() {
		return true
	}
	room := pool.Most(s.r.view.Share) - s.r.pinned
	return room > 0 && (s.w.executed || room > s.r.aboutToPin())
}

// aboutToPin counts the sessions that the end of their transaction may pin.
func (r *Relay) aboutToPin() (n int) {
	for _, b := range r.backends {
		if s := b.last(); s != nil && s.pin == 0 && s.w.flags&placing.Pinning != 0 {
			n++
		}
	}
	return n
}

// changeHands gives a backend that one session has to itself to another, as it is.
func (b *Backend) changeHands(from, to *Session) {
	from.backend, to.backend = nil, b
	b.users, b.lastUser = []*Session{to}, to
	b.reuse.HandOver(&from.user, &to.user)
}

// evacuate retires a backend and returns the sessions that were on it.
func (b *Backend) evacuate() []*Session {
	users := b.users
	b.users = nil
	for _, s := range users {
		s.backend = nil
	}
	b.retire()
	return users
}
