package relay

import (
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A session that is between transactions, and has neither a backend nor a hub,
// is only a value, and can move to another process's relay by its checkpoint. Its commit
// position need not go with it: the ticket that it takes there is later than any of its commits.

// Moving is a session on its way to another relay.
type Moving struct {
	Login
	Key     control.CancelKey
	Address string
	Age     time.Duration
	State   *session.State
	Unheard *dialogue.Unheard
}

// BeginMoving has the relay note its sessions as they become able to move.
func (r *Relay) BeginMoving() {
	r.movable = make(map[*Session]struct{}, len(r.sessions))
	for _, s := range r.sessions {
		r.movable[s] = struct{}{}
	}
}

// Move offers at most n sessions to another process. Call it between turns. free gives a session a link that can
// leave this one, if its own cannot. If pass returns true the link has gone, with a last checkpoint, and must not call the
// session again. A session that either refuses is offered again after its next request.
func (r *Relay) Move(n int, free func(Link, *Session) (Link, error), pass func(Link) bool) {
	for s := range r.movable {
		if n == 0 {
			return
		}
		if delete(r.movable, s); !s.mayMove() {
			continue
		}
		n--
		link, err := free(s.client.Link(), s)
		if err != nil {
			r.log.Debug("a session stays for now", "address", s.address, "error", err)
			continue
		}
		if link != s.client.Link() {
			s.client, s.kept = outbox.To(link), nil
		}
		if !s.kept.Holds() {
			s.startKeeping()
		}
		if s.kept.HasValues() && pass(link) {
			r.movedAt = r.world.Now()
			s.close()
		}
	}
}

func (s *Session) mayMove() bool {
	return !s.closed && s.w == nil && !s.request.UnderWay() && s.toDrop == 0 && s.told != nil &&
		s.backend == nil && s.pin == 0 && !s.locks.Any() && !s.cursors.Any() && !s.listening.Any() && s.hub == nil && s.doom.Cause() == nil && s.unjudged == nil
}

// Arrive takes in a session from another relay, whatever the limits on clients are.
// attach gives it its connection. outdated is any analyzer: it stands in for the
// database's until that is fetched, which happens before any statement is sent.
func (r *Relay) Arrive(m Moving, outdated *effects.Analyzer, attach func(*Session) (Link, error)) error {
	s, err := r.arrive(m, 0, outdated, attach)
	if err == nil {
		s.startKeeping()
		s.becameIdle()
	}
	return err
}

// arrive is told which of the session's settings it has from its class.
func (r *Relay) arrive(m Moving, inherited uint8, outdated *effects.Analyzer, attach func(*Session) (Link, error)) (*Session, error) {
	r.now = r.world.Now()
	state := m.State
	s := &Session{
		r: r, key: m.Key, address: m.Address, since: r.now - m.Age, seen: proof.NewSight(&r.frontier),
		startup: state.Startup, settings: state.Settings, greeted: state.Greeted, told: state.Told,
		statements: state.Statements, sequences: state.Sequences, unknown: state.Unknown, unheard: m.Unheard, inherited: inherited,
	}
	link, err := attach(s)
	if err != nil {
		return nil, err
	}
	s.client = outbox.To(link)
	// A class that is here already knows of a later password or later defaults, if anything.
	if s.class = r.classes[classKey{m.Who.User, m.Who.Database, m.Who.Profile}]; s.class != nil {
		s.class.sessions++
	} else {
		m.Who.member = true
		if s.class = r.join(m.Who); s.class.hasOIDs() {
			r.refresh(s.class)
		}
	}
	c := s.class
	if c.snapshotDefault = c.snapshotDefault || m.SnapshotDefault; c.db.Analyzer() == nil {
		c.db.StandIn(outdated)
	}
	r.sessions[s.key] = s
	s.inherit()
	return s, nil
}

// Quit closes the backends and the feed of a relay that has no session left,
// and will be given no more sessions or views.
func (r *Relay) Quit() {
	r.now = r.world.Now()
	for _, b := range snapshot(r.backends) {
		b.retire()
	}
	r.view = control.View{}
	r.feed.Drop()
}

// Serving reports whether the relay knows a primary whose lease is live.
func (r *Relay) Serving() bool { return r.serving() }
