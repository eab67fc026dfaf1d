package relay

import (
	"strconv"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// A login trigger must fire once for each client, and may leave anything in its
// session. So in a database that has one, the client's login is a backend's too,
// and the session keeps that backend.

const eventTriggers = "event_triggers"

var errTooManyLogins = failure.Explained(failure.New(failure.CodeTooMany, "too many sessions hold a server connection of their own"),
	"The database has a login trigger, so each of its sessions ties one up.", "Raise the connection budget, or drop the trigger.")

// takePrivateClass gives a session that is logging in a class of its own, whose
// one backend gets the client's startup packet. It returns false if the session must wait.
func (s *Session) takePrivateClass() bool {
	r, shared := s.r, s.class
	if !s.mayPin() {
		s.park(forPin)
		return false
	}
	who := shared.Identity
	r.serial++
	who.Profile += "/" + strconv.FormatUint(r.serial, 10)
	c := r.newClass(who)
	c.private, c.logins = new(s.startup.Only(func(name string) bool { return !keptHere(name) })), classLogins{latest: shared.logins.latest}
	c.sessions++
	shared.leave(r.now)
	s.class, s.startup = c, s.startup.Only(keptHere)
	s.replaceSettings(s.startup.Clone())
	s.setPin(session.Unnamed)
	return true
}

// keptHere reports whether a setting from a client's startup packet is the proxy's to act on.
func keptHere(name string) bool {
	return name == control.IdleSessionTimeout || strings.HasPrefix(name, session.ReservedPrefix)
}

// checkLoginWait refuses a login that has waited too long for a backend of its own.
func (s *Session) checkLoginWait() {
	if s.r.now-s.w.since >= s.r.limits().JustShortOf(s.r.cfg.QueueTimeout) {
		s.end(errTooManyLogins)
	}
}

// ownsLogin reports whether the session's backend was opened for it alone.
func (s *Session) ownsLogin() bool { return s.class.private != nil }

// loginValue returns the value that the class's backends have for a setting when they have logged in, unless it is the server's.
func (c *class) loginValue(name string) (string, bool) {
	if c.private != nil && c.private.Has(name) {
		return c.private.Get(name)
	}
	if c.startup.Has(name) {
		return c.startup.Get(name)
	}
	return c.defaultOf(name)
}
