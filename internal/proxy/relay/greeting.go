package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/settings"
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
		if version, _ := b.reported.Values().Get("server_version"); login.CleanApplicationName(&s.startup, &s.settings, version) {
			s.eager.Outdate()
		}
	}
	key := s.startup.Hash() + c.db.config.Changes()
	if s.hub != nil && s.hub.Greeted() != nil {
		w.oweParameters(s.hub.Greeted()) // the fleet is waiting
	} else if known := c.logins.Greeting(key, r.now); w.params == nil && known != nil && !settings.NeedsRights(&s.startup, s.class.db.Analyzer()) {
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
	s.client.Tune(s.class.logins.Keepalive(&s.settings))
	s.startKeeping()
}
