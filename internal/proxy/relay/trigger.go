package relay

import (
	"strconv"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/session"
)

// A login trigger must fire once for each client, and may leave anything in its
// session. So in a database that has one, the client's login is a backend's too,
// and the session keeps that backend.

var errTooManyLogins = failure.Explained(failure.New(failure.CodeTooMany, "too many sessions hold a server connection of their own"),
	"The database has a login trigger, so each of its sessions ties one up.", "Raise the connection budget, or drop the trigger.")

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
	c.sessions++
	shared.leave(r.now)
	s.class, s.startup = c, s.startup.Only(login.KeptHere)
	s.replaceSettings(s.startup.Clone())
	s.setPin(session.Unnamed)
	return true
}

// checkLoginWait refuses a login that has waited too long for a backend of its own.
func (s *Session) checkLoginWait() {
	if s.r.now-s.w.since >= s.r.limits().JustShortOf(s.r.cfg.QueueTimeout) {
		s.end(errTooManyLogins)
	}
}
