package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/lifecycle"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

const (
	mostLookups = 256 // of those, at a time
	// obstaclePatience is how long sessions queue for the backends of a class that can have no more.
	obstaclePatience = time.Second
)

// hasOIDs is false on a server that has neither defaults nor renames, as the built-in one.
func (c *class) hasOIDs() bool { return c.Outset.RoleOID != 0 }

// obstacle says why no new backend can log in, or is empty.
func (c *class) obstacle() string {
	plan := c.logins.Plan(c.db.Analyzer())
	return plan.Obstacle()
}

// lookUp has the class learn how things stand, and then calls done with that, or with nil.
func (r *Relay) lookUp(c *class, done func(*control.Outset)) {
	r.world.LookUp(control.Login{User: c.User, Database: c.Database, RoleOID: c.Outset.RoleOID}, func(role *control.Role) {
		if r.tick(); role == nil {
			done(nil)
			return
		}
		r.learn(c, &role.Outset)
		done(&role.Outset)
	})
}

func (r *Relay) refresh(c *class) {
	if c.logins.Ask() {
		r.lookUp(c, func(*control.Outset) { c.logins.Answered() })
	}
}

// refreshClasses makes the routine lookups, together so that they share a query.
func (r *Relay) refreshClasses() {
	if r.now < r.nextLookups || !r.serving() {
		return
	}
	r.nextLookups = r.now + login.LookupEvery
	left := mostLookups
	for _, c := range r.classes {
		if c.sessions > 0 && c.logins.Due(r.now) && left > 0 {
			left--
			r.refresh(c)
		}
	}
}

// learn takes a lookup of the class's role and database.
func (r *Relay) learn(c *class, now *control.Outset) {
	switch c.logins.Learn(now, r.now, &r.frontier) {
	case login.DatabaseGone:
		gone := failure.New(failure.CodeAdminShutdown, `terminating connection because database "%s" has been dropped or renamed`, c.Database)
		r.endClass(c, failure.WithSeverity(wire.SeverityFatal, gone), true)
		return
	case login.RoleGone:
		r.endClass(c, failure.StateLost(replay.LoginRevoked, "its role has been dropped"), false)
		return
	case login.Bequests:
		r.passOn(c)
	}
	r.dropReloaded(c)
}

// dropReloaded gives up backends whose startup packets hold a value of the server's that a reload has changed.
func (r *Relay) dropReloaded(c *class) {
	for name, now := range c.logins.ServersValues {
		for _, b := range snapshot(r.backends) {
			if value, has := b.login.Packet().Get(name); b.class == c && has && value != now {
				b.reuse.Taint()
				if b.State != pool.Busy {
					b.retire()
				}
			}
		}
	}
}

// endClass ends the sessions of a class, without cutting into a request that is running.
// A hub listens for other roles too, and stays unless all must go.
func (r *Relay) endClass(c *class, cause *wire.Error, all bool) {
	for _, s := range r.sessions {
		if s.class != c || s.doom.Cause() != nil || s.hub != nil && s.backend != nil && !all {
			continue
		}
		switch s.doom.Seal(cause); {
		case s.w == nil && s.hub != nil:
			s.end(cause)
		case s.w == nil:
			s.becameIdle()
		case s.w.wait == flow.ForBackend || s.w.wait == flow.ForFresh:
			s.wake()
		}
	}
}

// prepareLogin returns how a new backend is to log in to a node. If none can now, it sees to those who wait.
func (r *Relay) prepareLogin(c *class, node string) (how login.Backend, who Identity, ok bool) {
	how = c.logins.Begin(c.db.Analyzer())
	switch primary := node == r.view.Primary; {
	case c.logins.Private() && (!primary || c.Primary.First() == nil || c.Primary.Open() > 0): // a login that no client waits for would fire the trigger
	case c.logins.Unknown():
		r.refresh(c)
	case !primary && (how.Obstacle() != "" || !c.logins.Replayed(node, r.view.Epoch, &r.frontier)):
	case how.Obstacle() == "":
		who = c.Identity
		who.Packet, who.User = *how.Packet(), how.User(c.User)
		return how, who, true
	case r.serving() && (c.Primary.Open() == 0 || c.Primary.First() != nil && r.now-max(c.Primary.First().Place, r.servingSince) > obstaclePatience):
		c.turnAway(func(s *Session) { s.fail(failure.StateLost(replay.LoginRevoked, how.Obstacle())) })
	}
	return how, who, false
}

// prove finds out whether a backend that has just logged in did so as planned. If not, another is tried.
func (b *Backend) prove(g *Greeting) {
	r, c := b.r, b.class
	if !c.logins.Admit(&b.login, login.Arrival{RoleOID: g.RoleOID, DatabaseOID: g.DatabaseOID, Replica: b.replica, Rows: g.Rows, Notices: g.Notices}) {
		b.Node.Rest(r.now + lifecycle.DialRetry)
		b.retire()
		r.refresh(c)
		return
	}
	if b.login.Proven() {
		return
	}
	r.lookUp(c, func(after *control.Outset) {
		if b.login.Prove(after) {
			r.confirmBackends()
		} else {
			b.retire()
		}
	})
}

// refused acts on the primary's refusal of a login, which may be the first news of a change.
func (b *Backend) refused(refusal *wire.Error) {
	c := b.class
	turnAway := func() {
		c.turnAway(func(s *Session) {
			if s.told == nil {
				s.end(refusal)
			} else {
				s.fail(failure.StateLost(replay.LoginRevoked, "the server no longer admits it: "+refusal.Message))
			}
		})
	}
	lasting := b.login.Lasts(refusal.Code)
	switch c.logins.Refused(refusal.Code, lasting && c.Primary.Open() == 0) {
	case login.TurnAway:
		turnAway()
	case login.LookAgain:
		b.r.lookUp(c, func(after *control.Outset) {
			if lasting && c.Primary.Open() == 0 && b.login.StillPlanned(after) {
				turnAway()
			}
		})
	}
}
