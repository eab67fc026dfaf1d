package relay

import (
	"strconv"
	"time"

	"holdfast/internal/control"
)

// Identity is who a backend logs in as.
type Identity struct {
	User, Database string
	// Profile changes when the server's defaults for them do.
	Profile string
	Edits   control.Edits // as read with it
	// Credentials are only handed back to the World.
	Credentials any
}

type classKey struct{ user, database, profile string }

// class is the sessions that can use each other's backends.
type class struct {
	Identity
	db       *database
	pools    []*pool // one for each node that it has used
	sessions int
	backends int
	emptyAt  time.Duration // when its last session left

	defaults        classDefaults
	snapshotDefault bool
	manyTenants     bool // a backend has run out of room for the statements of sessions with search paths
	greetings       map[uint64]greeting
}

// join adds a session to its class.
func (r *Relay) join(who Identity) *class {
	key := classKey{who.User, who.Database, who.Profile}
	c := r.classes[key]
	if c != nil && c.defaults.outdated {
		// The defaults have changed and changed back, and it may have backends from in between.
		r.serial++
		r.classes[classKey{profile: strconv.FormatUint(r.serial, 10)}], c = c, nil
	}
	if c == nil {
		for _, other := range r.classes {
			other.defaults.outdated = other.defaults.outdated || other.User == who.User && other.Database == who.Database
		}
		db := r.databases[who.Database]
		if db == nil {
			db = &database{name: who.Database, generation: noGeneration}
			r.databases[who.Database] = db
		}
		db.classes++
		c = &class{db: db, greetings: map[uint64]greeting{}}
		r.classes[key] = c
	}
	r.noteEdits(c, who.Edits)
	r.dropDoubtfulBackends(c)
	c.Identity = who // the latest password is the one that works
	c.sessions++
	return c
}

func (c *class) leave(now time.Duration) {
	c.sessions--
	c.emptyAt = now
}

// forgetClass drops a class that has neither sessions nor backends.
func (r *Relay) forgetClass(key classKey, c *class) {
	delete(r.classes, key)
	if c.db.classes--; c.db.classes == 0 {
		delete(r.databases, c.db.name)
	}
}

// pool returns the class's pool on a node.
func (c *class) pool(node string) *pool {
	for _, p := range c.pools {
		if p.node == node {
			return p
		}
	}
	p := &pool{class: c, node: node}
	c.pools = append(c.pools, p)
	return p
}

func (r *Relay) node(name string) (control.Node, bool) {
	for _, n := range r.view.Nodes {
		if n.Name == name {
			return n, true
		}
	}
	return control.Node{}, false
}
