package relay

import (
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
	source *Backend
}

// holds reports whether a new session may be given the greeting.
func (g greeting) holds(now time.Duration) bool {
	return now < g.until && !g.source.isDoubtful()
}

// greet finishes the client's login. The first client with a given set of
// startup settings has a backend check them and say how it spells them.
func (s *Session) greet() {
	r, w, c := s.r, s.w, s.class
	key := s.startup.Hash()
	if g := c.greetings[key]; w.params == nil && g.holds(r.now) {
		w.params = g.params
	} else if w.params != nil {
		remember(c.greetings, maxGreetings, key, greeting{w.params, r.now + greetingLife, w.greeter})
	}
	if w.params == nil {
		if s.enter(nil, nil, nil) {
			s.checkStartup()
		}
		return
	}
	s.release()
	s.endJournal()
	s.told, s.greeted, w.params, w.due = w.params, w.params, nil, 0
	m := s.told.AppendChanges(r.scratch[:0], nil)
	start := len(m)
	m = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(wire.Begin(m, wire.BackendKeyData), s.key.PID), s.key.Secret)
	r.scratch = wire.AppendReady(wire.End(m, start), wire.Idle)
	s.link.Write(r.scratch)
}

func (s *Session) checkStartup() {
	s.send(syncMessage, prelude)
	s.w.drain, s.w.greeter = true, s.backend
}
