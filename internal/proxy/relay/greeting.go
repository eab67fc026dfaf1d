package relay

import (
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// greet finishes the client's login. The first client with a given set of
// startup settings has a backend check them and say how it spells them.
func (s *Session) greet() {
	if s.class.Outset.LoginTrigger && !s.class.logins.Private() && !s.takePrivateClass() {
		return
	}
	r, w, c := s.r, s.w, s.class
	w.clock.Awaited(r.now)
	s.inherit()
	if !w.started {
		c.logins.CompleteDateStyle(&s.startup, &s.settings)
	}
	if b := s.backend; b != nil {
		if version, _ := b.reported.Get("server_version"); login.CleanApplicationName(&s.startup, &s.settings, version) {
			s.eager.Outdate()
		}
	}
	key := s.startup.Hash()
	if s.hub != nil && s.hub.Greeted() != nil {
		w.oweParameters(s.hub.Greeted()) // the fleet is waiting
	} else if known := c.logins.Greeting(key, r.now); w.params == nil && known != nil && !s.needsRights() {
		w.oweParameters(known)
	} else if w.params != nil {
		c.logins.Greeted(key, w.params, r.now)
	}
	if w.params == nil {
		if s.enter(nil, nil, nil) {
			s.send(syncMessage, exchange.Prelude)
			s.w.flight.Drain()
		}
		return
	}
	if s.class.logins.Private() {
		s.client.Announce(s.backend.login.TakeNotices())
	} else {
		if warnings := c.logins.Warnings(&s.settings); len(warnings) > 0 {
			s.client.Announce(warnings)
		}
		s.release()
	}
	s.endJournal()
	s.greeted = s.tellParameters()
	w.clock.EndWait()
	w.clock.Answered()
	s.client.Announce(login.AppendReady(make([]byte, 0, 512), s.told, s.key))
	s.tuneKeepalive()
	s.startKeeping()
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
	return settings.Lendable(name) || outline.AffectsParsing(name) || strings.HasPrefix(name, "default_transaction_") ||
		name == "client_min_messages" || name == control.IdleSessionTimeout || a != nil && a.Inert(name)
}
