package relay

import (
	"cmp"
	"encoding/binary"
	"time"

	"holdfast/internal/session"
	"holdfast/internal/wire"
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
	w.began = cmp.Or(w.began, r.now)
	s.inherit(c.bequest)
	key := s.startup.Hash()
	if g := c.greetings[key]; w.params == nil && r.now < g.until {
		w.params = g.params
	} else if w.params != nil {
		remember(c.greetings, maxGreetings, key, greeting{w.params, r.now + greetingLife})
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
		s.release()
	}
	s.endJournal()
	s.told, s.greeted, w.params, w.due, w.began = w.params, w.params, nil, 0, 0
	m := s.told.AppendChanges(r.scratch[:0], nil)
	start := len(m)
	m = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(wire.Begin(m, wire.BackendKeyData), s.key.PID), s.key.Secret)
	r.scratch = wire.AppendReady(wire.End(m, start), wire.Idle)
	s.client.Announce(r.scratch)
}

func (s *Session) checkStartup() {
	s.send(syncMessage, prelude)
	s.w.drain = true
}
