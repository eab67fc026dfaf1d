package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// passOn brings the class's sessions up to date, as a reload would.
func (r *Relay) passOn(c *class) {
	for _, s := range r.sessions {
		if s.class == c && s.inherit() && s.w == nil {
			r.expiring.Stop(s)
			s.becameIdle()
		}
	}
}

// inherit gives the session the values that its class's backends lack, and reports whether any is new.
func (s *Session) inherit() (changed bool) {
	if changed = s.class.logins.Bequeath(&s.startup, &s.settings, &s.inherited); changed {
		s.eager.Outdate()
	}
	return changed
}

var resetIdleTimeout = wire.AppendText(nil, wire.Query, "RESET "+control.IdleSessionTimeout)

// liftIdleTimeouts keeps a server from ending a backend for a timeout that a statement has left there.
// A backend can idle while its session does not.
func (r *Relay) liftIdleTimeouts() {
	for _, b := range r.backends {
		pinned := b.State == pool.Busy && len(b.users) == 1 && (b.users[0].w == nil || !b.users[0].w.started)
		if b.State != pool.Idle && !pinned || b.queue.Len() > 0 || b.cancels > 0 {
			continue
		}
		if value, _ := b.settings.Get(control.IdleSessionTimeout); login.ParseTimeout(value) > 0 {
			if b.settings.Delete(control.IdleSessionTimeout); !pinned {
				b.enter(pool.Busy)
			}
			b.sendAlone(resetIdleTimeout, expect{role: exchange.Support})
		}
	}
}
