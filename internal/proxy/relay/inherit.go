package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// A backend logs in with its own value for a few settings. The value that a
// session would have had is then put among those of its startup packet, so that
// SHOW gives it and RESET returns to it.

// inheritable are those settings. Session.inherited has a bit for each.
var inheritable = [...]string{control.IdleSessionTimeout, eventTriggers}

// bequest returns the value for a session that has not chosen one, if backends lack it.
func (c *class) bequest(name string) (string, bool) {
	value, has := c.defaultOf(name)
	switch {
	case name == eventTriggers && !has:
		return "on", c.skipsTriggers
	case name == eventTriggers:
		return value, c.skipsTriggers
	case !has:
		value, has = c.logins.latest.Timeouts[name]
	}
	return value, has
}

// passOn brings the class's sessions up to date, as a reload would.
func (r *Relay) passOn(c *class) {
	var now [len(inheritable)]string
	for i, name := range inheritable {
		if value, has := c.bequest(name); has {
			now[i] = value
		}
	}
	if now == c.passedOn {
		return
	}
	c.passedOn = now
	for _, s := range r.sessions {
		if s.class == c && s.inherit(c.bequest) && s.w == nil {
			delete(r.expiring, s)
			s.becameIdle()
		}
	}
}

// inherit gives the session the values, where it has none of its own, and reports whether any is new.
func (s *Session) inherit(bequest func(name string) (string, bool)) (changed bool) {
	for i, name := range inheritable {
		bit := uint8(1) << i
		value, has := bequest(name)
		old, had := s.startup.Get(name)
		if had && s.inherited&bit == 0 || had == has && (!has || old == value) {
			continue
		}
		current, set := s.settings.Get(name)
		follows := !set || had && (current == old || name != eventTriggers && parseTimeout(current) == parseTimeout(old))
		s.startup.Delete(name)
		if s.inherited &^= bit; follows {
			s.settings.Delete(name)
		}
		if has {
			s.startup.Set(name, value)
			if s.inherited |= bit; follows {
				s.settings.Set(name, value)
			}
		}
		s.eager.Outdate()
		changed = true
	}
	return changed
}

var resetIdleTimeout = wire.AppendText(nil, wire.Query, "RESET "+control.IdleSessionTimeout)

// liftIdleTimeouts keeps a server from ending a backend for a timeout that a statement has left there.
// A backend can idle while its session does not.
func (r *Relay) liftIdleTimeouts() {
	for _, b := range r.backends {
		pinned := b.State == pool.Busy && len(b.users) == 1 && (b.users[0].w == nil || !b.users[0].w.started)
		if value, _ := b.settings.Get(control.IdleSessionTimeout); parseTimeout(value) > 0 && (b.State == pool.Idle || pinned) && b.queue.Len() == 0 && b.cancels == 0 {
			if b.settings.Delete(control.IdleSessionTimeout); !pinned {
				b.enter(pool.Busy)
			}
			b.sendAlone(resetIdleTimeout, expect{role: exchange.Support})
		}
	}
}
