package relay

import (
	"slices"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/advisory"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// lockClaim carries out an advisory.Claim.
type lockClaim struct {
	advisory.Claim
	r       *Relay
	link    outbox.Loop
	session *Session
	deputy  *Session
	from    *Backend // that had the locks, if it is lost
	to      *Backend // that the agent is to pass them to
	decides waiter   // if the fate of its transaction waits for this
}

func (r *Relay) newClaim(s *Session, from *Backend) *lockClaim {
	c := &lockClaim{r: r, link: outbox.NewLoop(&r.hubNews), session: s, from: from}
	r.claims = append(r.claims, c)
	return c
}

// claimLocks follows the loss of the session's backend. It reports whether the session may yet outlive that with all its locks.
func (s *Session) claimLocks(b *Backend) bool {
	r, w := s.r, s.w
	if s.pin&^session.AdvisoryLocks != 0 || s.doom.Cause() != nil || w != nil && w.flags&effects.Opaque != 0 {
		return false
	}
	loss, outlives := s.locks.Lose(&b.life, s.pin != 0, r.cfg.RetakeUnprovenLocks)
	if !outlives {
		return false
	}
	if s.setPin(0); w != nil && w.started {
		if s.locks.AllTold() {
			w.ruleOut(w.holdings.LocksClaimed())
		}
		if !s.locks.ForgetUntold(loss) {
			w.basis.TooLate()
		}
	}
	if len(loss.Locks) == 0 {
		return true
	}
	c, limit := r.newClaim(s, b), r.holdLimit()
	if w != nil && w.wait == flow.ForNews { // its request has been waiting for a sign of life, and has no other limit
		limit = s.timing().Left()
	}
	if c.Claim = s.locks.Reclaim(c, loss, &b.life, b.id.Epoch, r.now+limit); !c.Proven() {
		c.ask(b.life.Doubt(b.id, r.frontier.ExposedAt, control.Claim{Locks: loss.Locks}))
	}
	r.log.Debug("claiming advisory locks", "pid", s.key.PID, "locks", len(loss.Locks))
	return true
}

// claimableLocks lists, by database, those that are claimed or would be if the primary were lost now.
func (r *Relay) claimableLocks() map[string][]probe.AdvisoryLock {
	all := map[string][]probe.AdvisoryLock{}
	add := func(s *Session, locks []probe.AdvisoryLock) {
		if len(locks) > 0 {
			all[s.class.Database] = append(all[s.class.Database], locks...)
		}
	}
	for _, c := range r.claims {
		if !c.Closed() {
			add(c.session, c.Locks())
		}
	}
	for _, b := range r.backends {
		if len(b.users) == 1 {
			add(b.users[0], b.users[0].locks.Claimable())
		}
	}
	return all
}

func (c *lockClaim) ask(d control.Doubt) {
	r := c.r
	r.world.Resolve(d, c.Left(r.now), func(v control.Verdict, err error) {
		switch r.tick(); {
		case c.Closed():
		case err != nil || !v.Granted:
			r.log.Info("a claim to advisory locks is refused", "pid", c.session.key.PID, "reason", v.Refusal, "error", err)
			c.session.guarded(c.refuse)
		default:
			c.AgentAgrees()
		}
	})
}

// appointDeputy makes a session that is like the claim's own as far as a backend can tell.
func (c *lockClaim) appointDeputy() *Session {
	r, s := c.r, c.session
	s.class.enter()
	c.deputy = &Session{
		r: r, client: outbox.To(&c.link), class: s.class, since: r.now, seen: proof.NewSight(&r.frontier), retakes: c,
		startup: s.startup.Clone(), settings: s.settings.Clone(), told: s.told, greeted: s.greeted,
	}
	return c.deputy
}

// tendClaims takes each claim as far as it can go.
func (r *Relay) tendClaims() {
	if len(r.claims) == 0 {
		return
	}
	for _, c := range snapshot(r.claims) {
		c.session.guarded(c.advance)
	}
	r.claims = slices.DeleteFunc(r.claims, (*lockClaim).Closed)
}

func (c *lockClaim) advance() {
	r, s, deputy := c.r, c.session, c.deputy
	switch c.Next(&r.frontier, advisory.Facts{
		Now: r.now, Serving: r.serving(), Unproven: r.cfg.RetakeUnprovenLocks,
		Unwanted: s.closed || s.doom.Cause() != nil && !c.awaited() || deputy != nil && deputy.closed, DeputyIdle: deputy != nil && deputy.w == nil,
	}) {
	case advisory.Refuse:
		c.refuse()
	case advisory.Resume:
		r.counters.LocksRetaken++
		c.resume()
	case advisory.Retake:
		c.appointDeputy().Receive(c.Request())
	case advisory.Check:
		if deputy.backend != c.to || !c.Retaken(c.link.Output(), &r.frontier) {
			c.refuse()
		}
	}
	if c.AwaitsBackend() {
		c.askForLocks()
	}
	if c.Granted() && !s.closed && (s.w == nil || !s.w.started) && deputy.backend != nil && deputy.backend.queue.Len() == 0 {
		c.handOver()
	}
}

// askForLocks has the agent pass them on, once the deputy's request is on its way.
func (c *lockClaim) askForLocks() {
	switch c.to = c.deputy.backend; {
	case c.to != nil:
		c.ask(c.SentTo(c.to.id))
	case c.deputy.w == nil:
		c.refuse()
	}
}

func (c *lockClaim) awaited() bool { return c.decides.s != nil && c.decides.valid() }

// resume goes on with a transaction whose fate has waited for the claim's.
func (c *lockClaim) resume() {
	if c.awaited() {
		c.session.decide(nil)
	}
}

func (c *lockClaim) handOver() {
	s := c.session
	passBackend(c.deputy, s)
	if c.close(); s.w != nil && s.w.wait == flow.ForPrimary {
		s.wake()
	}
}

// passBackend moves a backend, with the advisory locks on it, from one session to another.
func passBackend(from, to *Session) {
	from.backend.changeHands(from, to)
	from.setPin(0)
	to.setPin(session.AdvisoryLocks)
	to.kept.Touch()
}

func (c *lockClaim) close() {
	if c.session.locks.CloseClaim(&c.Claim); c.deputy != nil {
		c.deputy.close()
	}
	if c.from != nil && c.from.life.Awaited() {
		c.from.abort()
	}
}

// refuse ends the session, without cutting into a request.
func (c *lockClaim) refuse() {
	s := c.session
	if c.forfeit(); s.closed {
		return
	}
	switch {
	case c.awaited():
		c.resume()
	case !s.request.UnderWay() && (s.w == nil || !s.w.started):
		s.end(s.doom.Cause())
	case s.w != nil && s.w.wait == flow.ForPrimary:
		s.wake()
	}
}

func (c *lockClaim) forfeit() {
	s := c.session
	if c.close(); s.doom.Cause() == nil {
		s.doom.Seal(leftover.Lost(session.AdvisoryLocks))
	}
	s.locks.Forfeit()
	c.r.frontier.Ticket() // the fleet may wait to hear it
}

// awaitsClaim reports whether it is too early to decide what becomes of an interrupted transaction. Then decide runs again.
func (s *Session) awaitsClaim() bool {
	c := s.locks.Claim()
	if c == nil || c.Granted() {
		return false
	}
	if s.r.now >= s.w.clock.Due() {
		c.forfeit()
		return false
	}
	c.decides = s.park(flow.ForVerdict)
	return true
}

// maySetLocksAside reports whether the attempt is a replay that a rollback would leave with just the locks that it began with.
func (s *Session) maySetLocksAside() bool {
	w := s.w
	return s.locks.AsItBegan() && s.backend != nil && s.pin == session.AdvisoryLocks && w.started && w.history.Recovered() && w.HasBlock() && !w.epilogue.Begun() && w.commit.Covered() &&
		w.flags&(effects.Opaque|effects.CopyIn) == 0
}

// setLocksAside is for such a one that is given up. Its block is rolled back, where its backend would otherwise be closed.
func (s *Session) setLocksAside() {
	if !s.maySetLocksAside() {
		return
	}
	b := s.backend
	s.leaveUnjudged()
	s.stopCounting()
	s.endSegment()
	s.run(sqlRollback, exchange.Support)
	s.endSegment()
	b.orphan(s)
	for i := range b.queue.Len() - 1 {
		if e := b.queue.At(i); e.role == exchange.Support {
			e.mayFail() // the block may have failed
		}
	}
	b.queue.At(b.queue.Len() - 1).readAs(exchange.TransactionOver)
	c := s.r.newClaim(s, nil)
	c.Claim = s.locks.SetAside(c, s.r.now+s.r.holdLimit())
	passBackend(s, c.appointDeputy())
	b.resume()
}

// goesFirst reports whether the session is the proxy's own, and is getting back what a failover has taken.
func (s *Session) goesFirst() bool { return s.retakes != nil || s.hub != nil && s.hub.InGap() }

// claimsBehind counts the steps of claims and hubs for which other work must still wait.
func (r *Relay) claimsBehind() (steps int) {
	for _, h := range r.hubs {
		if h.IsDeaf() {
			steps++
		}
	}
	for _, c := range r.claims {
		steps += c.StepsBehind()
	}
	return steps
}
