package relay

import (
	"maps"

	"holdfast/internal/proxy/relay/proof"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/shared/effects"
)

// BeginMoving has the relay note its sessions as they become able to move.
func (r *Relay) BeginMoving() { r.movers.Begin(maps.Values(r.sessions)) }

// Move offers at most n sessions to another process. Call it between turns. free gives a session a link that can
// leave this one, if its own cannot. If pass returns true the link has gone, with a last checkpoint, and must not call the
// session again. A session that either refuses is offered again after its next request.
func (r *Relay) Move(n int, free func(Link, *Session) (Link, error), pass func(Link) bool) {
	for s := range r.movers.Take(n, (*Session).mayMove) {
		link, err := free(s.client.Link(), s)
		if err != nil {
			r.log.Debug("a session stays for now", "address", s.address, "error", err)
			continue
		}
		if link != s.client.Link() {
			s.client.Attach(link)
			s.kept = nil
		}
		if !s.kept.Holds() {
			s.startKeeping()
		}
		if s.kept.HasValues() && pass(link) {
			r.movers.Moved(r.world.Now())
			s.close()
		}
	}
}

func (s *Session) mayMove() bool {
	return !s.closed && s.w == nil && !s.request.UnderWay() && s.toDrop == 0 && s.told != nil &&
		s.backend == nil && s.pin == 0 && !s.locks.Any() && !s.cursors.Any() && !s.listening.Any() && s.hub == nil && s.doom.Cause() == nil && s.unjudged == nil
}

// arrive takes in a session from another relay, whatever the limits on clients are. It is told which of its settings it has from its class.
// attach gives it its connection. outdated is any analyzer: it stands in for the
// database's until that is fetched, which happens before any statement is sent.
func (r *Relay) arrive(m takeover.Moving, inherited uint8, outdated *effects.Analyzer, attach func(*Session) (Link, error)) (*Session, error) {
	r.tick()
	state := m.State
	s := &Session{
		r: r, key: m.Key, address: m.Address, encryption: m.Encryption, since: r.now - m.Age, seen: proof.NewSight(&r.frontier),
		startup: state.Startup, settings: state.Settings, greeted: state.Greeted, told: state.Told,
		statements: state.Statements, sequences: state.Sequences, unknown: state.Unknown, unheard: m.Unheard, inherited: inherited,
	}
	link, err := attach(s)
	if err != nil {
		return nil, err
	}
	s.client.Attach(link)
	s.class = r.rejoin(&m.Login, outdated)
	r.enrol(s)
	s.inherit()
	return s, nil
}
