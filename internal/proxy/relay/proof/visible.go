package proof

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

// What a session has seen, its next statement sees too, on any server.
//
// A replica shows a commit as soon as it has replayed it, and the primary only once
// the committer is done waiting for the standbys. So a session remembers how far
// its replica reads can have seen, and takes no backend on the primary until the
// agent says that this shows as much.

// visibleAge is how old the agent's word may get while some session has seen past it.
// A client that pauses for longer than this and a commit never waits.
const visibleAge = 25 * time.Millisecond

// Sight is what a session has seen.
type Sight struct {
	floor  route.Ticket // taken after the primary last told it anything
	upTo   control.LSN  // how far its reads on replicas can have seen
	reign  uint32       // in which they did
	reader route.Reader
}

// SawPrimary notes that the client is being told something by the primary, which its reads on replicas must then see.
func (s *Sight) SawPrimary(f *route.Frontier) { s.floor = f.LazyTicket() }

// Floor returns the ticket that covers all of that.
func (s *Sight) Floor() route.Ticket { return s.floor }

// NewSight is for a session that may have been told anything until now.
func NewSight(f *route.Frontier) Sight { return Sight{floor: f.LazyTicket()} }

// Visibility is what the relay knows of the commits that the primary shows.
type Visibility struct {
	// reign counts the primaries. A server that is promoted shows all that it has.
	reign   uint32
	primary string
	visible control.LSN
	askedAt time.Duration // when the agent was last asked to look at the locks
	movedAt time.Duration // when that last advanced

	seen control.LSN // the most, of any session
}

// Visible returns how far the primary is known to show all commits.
func (v *Visibility) Visible() control.LSN { return v.visible }

// SawReplica notes that the client is being given a reply of a replica.
func (v *Visibility) SawReplica(s *Sight, position control.LSN) {
	s.upTo, s.reign, v.seen = max(v.Seen(s), position), v.reign, max(v.seen, position)
}

// Seen returns the position that the session's next statement must see.
func (v *Visibility) Seen(s *Sight) control.LSN {
	if s.reign != v.reign {
		return 0
	}
	return s.upTo
}

// ShowsEnough reports whether the primary shows that.
func (v *Visibility) ShowsEnough(s *Sight) bool { return v.Seen(s) <= v.visible }

// Primary returns the server on whose history the positions are.
func (v *Visibility) Primary() string { return v.primary }

// Inherit takes what a session has seen under an earlier worker, on the history of that primary.
func (v *Visibility) Inherit(s *Sight, position control.LSN, primary string) {
	if position == 0 {
		return
	}
	if v.primary = cmp.Or(v.primary, primary); v.primary == primary {
		v.SawReplica(s, position)
	}
}

// NeedsLook reports whether the agent should look at the locks, if a long transaction keeps it from knowing otherwise.
func (v *Visibility) NeedsLook(f *route.Frontier, now time.Duration, awaited bool) bool {
	needs := now-v.askedAt >= f.VisibleGap() && (awaited || v.seen > v.visible && now-v.movedAt >= visibleAge)
	if needs {
		v.askedAt = now
	}
	return needs
}

// Follow takes an answer of the agent.
func (v *Visibility) Follow(latest *control.Frontier, now time.Duration) {
	if latest.Fresh < v.seen {
		v.forget() // the log has been cut back, so the server has restarted
	}
	if latest.Visible > v.visible {
		v.visible, v.movedAt = latest.Visible, now
	}
}

// NewEpoch keeps the positions only if the same server goes on as the primary.
func (v *Visibility) NewEpoch(primary string) {
	if v.visible = 0; v.primary != primary {
		v.primary = primary
		v.forget()
	}
}

func (v *Visibility) forget() { v.reign, v.seen = v.reign+1, 0 }

// Lend returns the sight of a session that reads for this one.
func (s *Sight) Lend() Sight {
	return Sight{floor: s.floor, upTo: s.upTo, reign: s.reign, reader: s.reader}
}

// SawThrough takes over what such a session has seen on replicas.
func (s *Sight) SawThrough(other *Sight) {
	s.upTo, s.reign, s.reader = other.upTo, other.reign, other.reader
}
