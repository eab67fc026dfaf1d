package relay

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/blockread"
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/lifecycle"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/relay/startup"
	"holdfast/internal/proxy/relay/warm"
	"holdfast/internal/shared/effects"
)

// Identity is who a backend logs in as.
type Identity = login.Identity

// class is the sessions that can use each other's backends.
type class struct {
	reuse       reuse.Class
	sets        settings.Shared
	undelegated blockread.Bans
	habits      blockread.Habits

	Identity
	*pool.Class
	db         *database
	usage      *oversight.Usage
	sessions   int
	emptyAt    time.Duration // when its last session left
	dials      lifecycle.Dials
	probePause proof.Pause

	askingForRoom bool

	names           custom.Class
	shapes          prepared.Shapes
	samples         warm.Samples
	logins          login.Class
	resetLate       startup.Late
	snapshotDefault bool
}

// join adds a session to its class.
func (r *Relay) join(who Identity) *class {
	c := r.classes[who.Key()]
	if c == nil {
		for _, other := range r.classes {
			if other.User == who.User && other.Database == who.Database && other.Outset.RoleOID == who.Outset.RoleOID && who.IsNews() {
				r.learn(other, &who.Outset)
			}
		}
		c = r.newClass(who)
	}
	if who.IsNews() {
		r.learn(c, &who.Outset)
	}
	c.Credentials = who.Credentials // the latest password is the one that works
	c.enter()
	return c
}

func (r *Relay) newClass(who Identity) *class {
	db := r.databases[who.DatabaseKey()]
	if db == nil {
		db = &database{r: r}
		db.Copy = r.catalogs.Open(who.Database, db)
		r.databases[who.DatabaseKey()] = db
	}
	db.classes++
	who.Joined()
	c := &class{Identity: who, db: db, usage: r.counters.Accounts.Of(who.Database, who.User)}
	c.logins = login.NewClass(c.User, &c.Outset)
	c.Class, r.classes[who.Key()] = r.sched.NewClass(c), c
	r.assignQuota(c)
	return c
}

func (c *class) enter() { c.sessions++ }

func (c *class) leave(now time.Duration) {
	c.sessions--
	c.emptyAt = now
}

// forgetClass drops a class that has neither sessions nor backends.
func (r *Relay) forgetClass(key login.Key, c *class) {
	delete(r.classes, key)
	r.sched.Forget(c.Class)
	if c.db.classes--; c.db.classes == 0 {
		delete(r.databases, c.DatabaseKey())
		c.db.Close()
	}
}

// rejoin is join for a session from another process. outdated stands in for the database's analyzer, if that has none.
func (r *Relay) rejoin(l *Login, outdated *effects.Analyzer) (c *class) {
	// A class that is here already knows of a later password or later defaults, if anything.
	if c = r.classes[l.Who.Key()]; c != nil {
		c.enter()
	} else {
		l.Who.Joined()
		if c = r.join(l.Who); c.hasOIDs() {
			r.refresh(c)
		}
	}
	if c.snapshotDefault = c.snapshotDefault || l.SnapshotDefault; c.db.Analyzer() == nil {
		c.db.StandIn(outdated)
	}
	return c
}

// joinWithStartup moves the session to the class whose backends also log in with its values for these settings.
func (s *Session) joinWithStartup(names []string) {
	r, old := s.r, s.class
	packet := s.startup.Only(func(name string) bool { return old.logins.Startup().Has(name) || slices.Contains(names, name) })
	who := old.Identity
	who.Profile += fmt.Sprintf(" %q", maps.Collect(packet.All()))
	c := r.classes[who.Key()]
	if c == nil {
		c = r.newClass(who)
		// Another process, which is handed only the Profile, must put the session back with the others.
		c.logins.Branch(&old.logins, packet, r.frontier.Ticket())
		c.Profile, c.snapshotDefault = old.Profile, old.snapshotDefault
	}
	c.Credentials = old.Credentials
	c.enter()
	old.leave(r.now)
	s.class = c
}
