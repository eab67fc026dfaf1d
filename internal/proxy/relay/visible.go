package relay

import (
	"time"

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

// seen is how far a session's reads on replicas can have seen.
type seen struct {
	upTo  control.LSN
	reign uint32
}

// visibility is what the relay knows of the commits that the primary shows.
type visibility struct {
	// reign counts the primaries. A server that is promoted shows all that it has.
	reign   uint32
	primary string
	visible control.LSN
	askedAt time.Duration // when the agent was last asked to look at the locks
	movedAt time.Duration // when that last advanced

	seen    control.LSN // the most, of any session
	waiters []waiter
}

// sawUpTo notes that the client is being given a reply of a replica.
func (s *Session) sawUpTo(position control.LSN) {
	v := &s.r.visibility
	s.seen, v.seen = seen{max(s.mustKeepSeeing(), position), v.reign}, max(v.seen, position)
}

// mustKeepSeeing returns the position that the session's next statement must see.
func (s *Session) mustKeepSeeing() control.LSN {
	if s.seen.reign != s.r.visibility.reign {
		return 0
	}
	return s.seen.upTo
}

// primaryShowsEnough reports whether the session may queue for the primary, and else parks it.
func (s *Session) primaryShowsEnough() bool {
	r, v := s.r, &s.r.visibility
	if s.mustKeepSeeing() <= v.visible {
		return true
	}
	s.timing().BeginWait()
	v.waiters = append(v.waiters, s.park(forPrimary))
	r.frontier.ReadTicket()
	return false
}

// needsVisible reports whether the agent should look at the locks, if a long transaction keeps it from knowing otherwise.
func (r *Relay) needsVisible() bool {
	v := &r.visibility
	needs := r.now-v.askedAt >= r.frontier.VisibleGap() && (r.awaitsVisible() || v.seen > v.visible && r.now-v.movedAt >= visibleAge)
	if needs {
		v.askedAt = r.now
	}
	return needs
}

// awaitsVisible reports whether the frontier is worth polling for that.
func (r *Relay) awaitsVisible() bool { return len(r.visibility.waiters) > 0 }

// noteVisible acts on an answer of the agent.
func (r *Relay) noteVisible() {
	v, latest := &r.visibility, &r.frontier.Latest
	if latest.Fresh < v.seen {
		v.forget() // the log has been cut back, so the server has restarted
	}
	if latest.Visible > v.visible {
		v.visible, v.movedAt = latest.Visible, r.now
	}
	waiters := v.waiters
	v.waiters = nil
	for _, waiting := range waiters {
		switch {
		case !waiting.valid():
		case waiting.s.mustKeepSeeing() > v.visible:
			v.waiters = append(v.waiters, waiting)
		default:
			waiting.wake()
		}
	}
}

// visibleInNewEpoch keeps the positions only if the same server goes on as the primary.
func (r *Relay) visibleInNewEpoch() {
	v := &r.visibility
	if v.visible = 0; v.primary != r.view.Primary {
		v.primary = r.view.Primary
		v.forget()
	}
}

func (v *visibility) forget() { v.reign, v.seen = v.reign+1, 0 }

// mustSee returns how far a replica must be for the session's read, which must not show less than its earlier ones did.
func (s *Session) mustSee() (control.LSN, bool) {
	fresh, answered := s.r.frontier.FreshAt(s.w.fresh)
	return max(fresh, s.mustKeepSeeing()), answered
}

// sawPrimary notes that the client is being told something by the primary, which its reads on replicas must then see.
func (s *Session) sawPrimary() { s.floor = s.r.frontier.LazyTicket() }
