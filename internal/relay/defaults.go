package relay

import (
	"holdfast/internal/control"
	"holdfast/internal/route"
)

// A server gives a backend the defaults of its role and database as they stand
// during its login, and does not say which those were. A new session may use an
// older backend only if two lookups, one on each side of that login, show that
// the defaults did not change between them. The session's own can be the second.

// classDefaults is what a class knows of the history of its defaults.
type classDefaults struct {
	outdated bool             // a later login, a client's or a backend's, has found others
	known    route.Ticket     // taken after the class's Edits were read
	at       control.Position // the answer to it
	source   *Backend         // of the class's default isolation level; it may have been closed since
}

// backendDefaults is the evidence that a backend was given its class's defaults.
type backendDefaults struct {
	edits  int64 // as read before it was dialled
	proven bool  // and they were the same after its login
}

// noteEdits takes a lookup that has found the class's Profile.
func (r *Relay) noteEdits(c *class, edits control.Edits) {
	if edits != c.Edits {
		c.Edits, c.defaults.known, c.defaults.at = edits, r.frontier.Ticket(), control.Position{}
	}
}

// isDoubtful reports whether the backend's login may have fallen between two changes.
func (b *Backend) isDoubtful() bool {
	return !b.defaults.proven && b.defaults.edits != b.pool.class.Edits.After
}

// shareIsolation makes the backend's default isolation level the one by which its class's requests are routed.
// A standby's configuration may give another, which does not count.
func (b *Backend) shareIsolation() {
	if c := b.pool.class; !b.replica {
		c.snapshotDefault, c.defaults.source = b.snapshotDefault, b
	}
}

// dropDoubtfulBackends keeps a session that has just logged in from them, and from their isolation level.
func (r *Relay) dropDoubtfulBackends(c *class) {
	if source := c.defaults.source; source != nil && source.isDoubtful() {
		c.snapshotDefault, c.defaults.source = true, nil // which is safe until another backend tells
	}
	for i := len(r.backends) - 1; i >= 0 && c.backends > 0; i-- {
		switch b := r.backends[i]; {
		case b.pool.class != c:
		case b.isDoubtful():
			if b.tainted = true; b.state != busy {
				b.retire()
			}
		case c.defaults.source == nil && b.link != nil:
			b.shareIsolation()
		}
	}
}

// DefaultsAre takes a lookup of the backend's user that began after its login.
func (b *Backend) DefaultsAre(profile string, edits control.Edits) {
	c := b.pool.class
	if profile != c.Profile {
		c.defaults.outdated = true // no new session may join it, even if they change back
		return
	}
	b.defaults.proven = edits.After == b.defaults.edits
	b.r.noteEdits(c, edits)
}

// hasDefaults reports whether the pool's node has replayed its class's defaults.
func (r *Relay) hasDefaults(p *pool) bool {
	d := &p.class.defaults
	if p.node == r.view.Primary || d.known == 0 {
		return true
	}
	if d.at.Epoch != r.view.Epoch {
		fresh, answered := r.frontier.FreshAt(d.known)
		if !answered {
			return false
		}
		d.at = control.Position{Epoch: r.view.Epoch, LSN: fresh}
	}
	replayed, _ := r.frontier.Replayed(p.node)
	return replayed >= d.at.LSN
}
