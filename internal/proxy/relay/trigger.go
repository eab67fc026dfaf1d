package relay

import (
	"strconv"

	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/session"
)

// A login trigger must fire once for each client, and may leave anything in its
// session. So in a database that has one, the client's login is a backend's too,
// and the session keeps that backend.

// takePrivateClass gives a session that is logging in a class of its own, whose
// one backend gets the client's startup packet. It returns false if the session must wait.
func (s *Session) takePrivateClass() bool {
	r, shared := s.r, s.class
	if !s.mayPin() {
		s.park(flow.ForPin)
		return false
	}
	who := shared.Identity
	who.Profile += "/" + strconv.FormatUint(r.tokens.Serial(), 10)
	c := r.newClass(who)
	c.logins.SetApart(&shared.logins, &s.startup)
	c.enter()
	shared.leave(r.now)
	s.class, s.startup = c, s.startup.Only(login.KeptHere)
	s.replaceSettings(s.startup.Clone())
	s.setPin(session.Unnamed)
	return true
}
