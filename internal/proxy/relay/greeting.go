package relay

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

const (
	greetingLife = 10 * time.Second
	maxGreetings = 256
)

// greeting is what a server reported for one set of startup settings.
type greeting struct {
	params *session.Parameters
	until  time.Duration
}

// greet finishes the client's login. The first client with a given set of
// startup settings has a backend check them and say how it spells them.
func (s *Session) greet() {
	if s.class.Outset.LoginTrigger && !s.ownsLogin() && !s.takePrivateClass() {
		return
	}
	r, w, c := s.r, s.w, s.class
	w.clock.Awaited(r.now)
	s.inherit(c.bequest)
	s.completeDateStyle()
	s.cleanApplicationName()
	key := s.startup.Hash()
	if s.hub != nil && s.hub.Greeted() != nil {
		w.params = s.hub.Greeted() // the fleet is waiting
	} else if g := c.greetings[key]; w.params == nil && r.now < g.until && !s.needsRights() {
		w.params = g.params
	} else if w.params != nil {
		bounded.Put(c.greetings, maxGreetings, key, greeting{w.params, r.now + greetingLife})
	}
	if w.params == nil {
		if s.enter(nil, nil, nil) {
			s.checkStartup()
		}
		return
	}
	if s.ownsLogin() {
		s.client.Announce(s.backend.login.notices)
		s.backend.login.notices = nil
	} else {
		c.logins.warnings.tell(s)
		s.release()
	}
	s.endJournal()
	s.told, s.greeted, w.params = w.params, w.params, nil
	w.clock.EndWait()
	w.clock.Answered()
	m := s.told.AppendChanges(r.scratch[:0], nil)
	start := len(m)
	m = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(wire.Begin(m, wire.BackendKeyData), s.key.PID), s.key.Secret)
	r.scratch = wire.AppendReady(wire.End(m, start), wire.Idle)
	s.client.Announce(r.scratch)
	s.tuneKeepalive()
	s.startKeeping()
}

// completeDateStyle keeps a partial one in the startup packet from taking the rest from a role's
// or database's default. A server applies the packet first, to the value from its configuration.
func (s *Session) completeDateStyle() {
	const name = "datestyle"
	if value, has := s.startup.Get(name); has && !s.w.started {
		if d := findDefault(s.class.Outset.Defaults, name); d != nil && d.HasWithout {
			value = session.DateStyle(string(d.Without), value)
			s.startup.Set(name, value)
			s.settings.Set(name, value)
		}
	}
}

// cleanApplicationName does what the server would with one that is not UTF-8, which it takes from a startup packet but not from SQL.
func (s *Session) cleanApplicationName() {
	const name = "application_name"
	value, _ := s.startup.Get(name)
	if s.backend == nil || utf8.ValidString(value) {
		return
	}
	version, _ := s.backend.reported.Get("server_version")
	var clean []byte
	for _, c := range []byte(value) {
		switch {
		case c >= ' ' && c <= '~':
			clean = append(clean, c)
		case strings.HasPrefix(version, "15"):
			clean = append(clean, '?')
		default:
			clean = fmt.Appendf(clean, `\x%02x`, c)
		}
	}
	s.startup.Set(name, string(clean))
	s.settings.Set(name, string(clean))
	s.eager.Outdate()
}

// needsRights reports whether the startup packet has a setting that takes a right, which may have been
// revoked since an earlier login. The server must then set it afresh, even on a backend that has it.
func (s *Session) needsRights() bool {
	for name := range s.startup.All() {
		if !s.isAnyones(name) || session.Identity(name) {
			return true
		}
	}
	return false
}

// isAnyones reports whether a setting is known to take no right but, for a role, membership.
func (s *Session) isAnyones(name string) bool {
	a := s.class.db.Analyzer()
	return lendable(name) || outline.AffectsParsing(name) || strings.HasPrefix(name, "default_transaction_") ||
		name == "client_min_messages" || name == control.IdleSessionTimeout || a != nil && a.Inert(name)
}

func (s *Session) checkStartup() {
	s.send(syncMessage, exchange.Prelude)
	s.w.flight.Drain()
}
