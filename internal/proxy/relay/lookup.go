package relay

import (
	"maps"
	"strings"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/lifecycle"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// A server does not say which defaults it gave a backend. So a backend serves
// only once two lookups, one on each side of its login, show that nothing
// changed between them. Classes are also looked up now and then, so that the
// first of the two is at hand, and so that idle sessions learn what befalls them.

const (
	lookupEvery = time.Second
	mostLookups = 256 // of those, at a time
	// obstaclePatience is how long sessions queue for the backends of a class that can have no more.
	obstaclePatience = time.Second
)

// classLogins is what a class knows of how a backend would log in now.
type classLogins struct {
	latest   control.Outset
	learntAt time.Duration
	asking   bool             // a routine lookup is under way
	known    route.Ticket     // taken after latest was read
	at       control.Position // the answer to it
	warnings loginWarnings    // of the newest backend
}

// backendLogin is how a backend logged in.
type backendLogin struct {
	plan
	before  control.Outset // as read before it was dialled
	proven  bool           // it stood until after the login
	notices []byte         // that came with the login, if that is a client's
}

// hasOIDs is false on a server that has neither defaults nor renames, as the built-in one.
func (c *class) hasOIDs() bool { return c.Outset.RoleOID != 0 }

// lookUp has the class learn how things stand, and then calls done with that, or with nil.
func (r *Relay) lookUp(c *class, done func(*control.Outset)) {
	r.world.LookUp(control.Login{User: c.User, Database: c.Database, RoleOID: c.Outset.RoleOID}, func(role *control.Role) {
		if r.now = r.world.Now(); role == nil {
			done(nil)
			return
		}
		r.learn(c, &role.Outset)
		done(&role.Outset)
	})
}

func (r *Relay) refresh(c *class) {
	if l := &c.logins; !l.asking {
		l.asking = true
		r.lookUp(c, func(*control.Outset) { l.asking = false })
	}
}

// refreshClasses makes the routine lookups, together so that they share a query.
func (r *Relay) refreshClasses() {
	if r.now < r.nextLookups || !r.serving() {
		return
	}
	r.nextLookups = r.now + lookupEvery
	left := mostLookups
	for _, c := range r.classes {
		if c.hasOIDs() && c.sessions > 0 && r.now-c.logins.learntAt > lookupEvery/4 && left > 0 {
			left--
			r.refresh(c)
		}
	}
}

// learn takes a lookup of the class's role and database.
func (r *Relay) learn(c *class, now *control.Outset) {
	l := &c.logins
	switch l.learntAt = r.now; {
	case now.DatabaseOID != c.Outset.DatabaseOID:
		gone := failure.New(failure.CodeAdminShutdown, `terminating connection because database "%s" has been dropped or renamed`, c.Database)
		r.endClass(c, failure.WithSeverity(wire.SeverityFatal, gone), true)
		return
	case now.RoleOID != c.Outset.RoleOID:
		r.endClass(c, failure.StateLost(replay.LoginRevoked, "its role has been dropped"), false)
		return
	}
	was, stood := l.latest, l.latest.StoodUntil(now)
	if c.Outset.Version == 0 {
		c.Outset = *now // its sessions came from a process that did not hand their defaults over
	}
	if l.latest = *now; !stood {
		l.known, l.at = r.frontier.Ticket(), control.Position{}
	}
	c.skipsTriggers = c.skipsTriggers || now.LoginTrigger && now.MaySkipTriggers && c.private == nil
	if !stood || !maps.Equal(was.Timeouts, now.Timeouts) {
		r.passOn(c)
	}
	r.dropReloaded(c)
}

// dropReloaded gives up backends whose startup packets hold a value of the server's that a reload has changed.
func (r *Relay) dropReloaded(c *class) {
	for _, d := range c.logins.latest.Defaults {
		if _, own := c.defaultOf(d.Name); own || !d.HasWithout || c.private != nil || c.startup.Has(d.Name) || d.Name == eventTriggers {
			continue
		}
		for _, b := range snapshot(r.backends) {
			if value, has := b.login.packet.Get(d.Name); b.class == c && has && value != string(d.Without) {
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
		case s.w.wait == forBackend || s.w.wait == forFresh:
			s.wake()
		}
	}
}

// prepareLogin returns how a new backend is to log in to a node. If none can now, it sees to those who wait.
func (r *Relay) prepareLogin(c *class, node string) (login backendLogin, who Identity, ok bool) {
	login = backendLogin{plan: c.planLogin(), before: c.logins.latest, proven: !c.hasOIDs() || c.private != nil}
	switch primary := node == r.view.Primary; {
	case c.private != nil && (!primary || c.Primary.First() == nil || c.Primary.Open() > 0): // a login that no client waits for would fire the trigger
	case c.hasOIDs() && c.logins.latest.Version == 0:
		r.refresh(c)
	case !primary && (login.obstacle != "" || !r.hasReplayedDefaults(c, node)):
	case login.obstacle == "":
		who = c.Identity
		if who.Packet = login.packet; login.before.Renamed != "" {
			who.User = login.before.Renamed
		}
		return login, who, true
	case r.serving() && (c.Primary.Open() == 0 || c.Primary.First() != nil && r.now-max(c.Primary.First().Place, r.servingSince) > obstaclePatience):
		c.turnAway(func(s *Session) { s.fail(failure.StateLost(replay.LoginRevoked, login.obstacle)) })
	}
	return login, who, false
}

// hasReplayedDefaults reports whether a standby has all that the class's latest lookup saw.
func (r *Relay) hasReplayedDefaults(c *class, node string) bool {
	l := &c.logins
	if l.known == 0 {
		return true
	}
	if l.at.Epoch != r.view.Epoch {
		fresh, answered := r.frontier.FreshAt(l.known)
		if !answered {
			return false
		}
		l.at = control.Position{Epoch: r.view.Epoch, LSN: fresh}
	}
	replayed, _ := r.frontier.Replayed(node)
	return replayed >= l.at.LSN
}

// prove finds out whether a backend that has just logged in did so as planned. If not, another is tried.
func (b *Backend) prove(g *Greeting) {
	r, c := b.r, b.class
	// A standby shows a commit before the primary does, so the lookups may miss what it had.
	if g.RoleOID != c.Outset.RoleOID || g.DatabaseOID != c.Outset.DatabaseOID || b.replica && g.Rows != b.login.before.Rows {
		b.Node.Rest(r.now + lifecycle.DialRetry)
		b.retire()
		r.refresh(c)
		return
	}
	if c.private != nil {
		b.login.notices = g.Notices
	} else {
		c.logins.warnings = warningsIn(g.Notices, b.login.before.Version)
	}
	if b.login.proven {
		return
	}
	r.lookUp(c, func(after *control.Outset) {
		if b.login.proven = after != nil && b.login.before.StoodUntil(after); b.login.proven {
			r.confirmBackends()
		} else {
			b.retire()
		}
	})
}

// refused acts on the primary's refusal of a login, which may be the first news of a change.
func (b *Backend) refused(refusal *wire.Error) {
	r, p, c := b.r, &b.class.Primary, b.class
	endAfterPanic := func() {
		c.turnAway(func(s *Session) {
			if s.told == nil {
				s.end(refusal)
			} else {
				s.fail(failure.StateLost(replay.LoginRevoked, "the server no longer admits it: "+refusal.Message))
			}
		})
	}
	// The server takes a bad value in a default with a warning, and refuses one in a packet.
	lasting := refusesLogin(refusal.Code) || b.login.packet.Len() > 0 && refusesSetting(refusal.Code)
	switch {
	case c.private != nil:
		if refusal.Code != failure.CodeNoPrimary && refusal.Code != failure.CodeAdminShutdown && refusal.Code != failure.CodeCrashShutdown {
			endAfterPanic() // a trigger may raise anything
		}
	case !c.hasOIDs():
		if lasting && p.Open() == 0 {
			endAfterPanic()
		}
	case refusal.Code != failure.CodeNoPrimary:
		r.lookUp(c, func(after *control.Outset) {
			if lasting && p.Open() == 0 && after != nil && after.Renamed == b.login.before.Renamed && after.Rows == b.login.before.Rows {
				endAfterPanic()
			}
		})
	}
}

// refusesLogin reports whether an error is about who logs in, and so will not pass.
func refusesLogin(code string) bool {
	return strings.HasPrefix(code, "28") || code == "3D000" || code == "42501" || code == "55000"
}

func refusesSetting(code string) bool {
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42") || code == failure.CodeUnsupported
}
