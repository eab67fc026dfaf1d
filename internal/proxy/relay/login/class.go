// Package login decides how a backend logs in for a class of sessions, so that each keeps the defaults that it had at its own
// login, and what a client is told when it logs in. It takes lookups of roles and databases, and never sees a session or a backend.
package login

import (
	"maps"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// A server does not say which defaults it gave a backend. So a backend serves
// only once two lookups, one on each side of its login, show that nothing
// changed between them. Classes are also looked up now and then, so that the
// first of the two is at hand, and so that idle sessions learn what befalls them.

// LookupEvery is the time between routine lookups.
const LookupEvery = time.Second

// Class is how the sessions that share backends have logged in, and how a backend would now.
type Class struct {
	user   string
	outset *control.Outset // as of its sessions' login

	latest   control.Outset
	learntAt time.Duration
	asking   bool             // a routine lookup is under way
	known    route.Ticket     // taken after latest was read
	at       control.Position // the answer to it

	private       *session.Settings        // the startup packet of its one session, if it is a private class
	startup       session.Settings         // what its backends get of its sessions' startup packets
	skipsTriggers bool                     // some of its backends may have logged in with event triggers off
	passedOn      [len(inheritable)]string // to its sessions

	warnings  warnings // of the newest backend
	greetings map[uint64]greeting
}

// NewClass keeps outset, and fills it in at the first lookup if it lacks its defaults.
func NewClass(user string, outset *control.Outset) Class {
	return Class{user: user, outset: outset, greetings: map[uint64]greeting{}}
}

// SetApart makes a new class the private one of a session from another, whose one backend gets the client's startup packet.
func (c *Class) SetApart(shared *Class, startup *session.Settings) {
	c.private, c.latest = new(startup.Only(func(name string) bool { return !KeptHere(name) })), shared.latest
}

// Branch makes a new class like another, but for the settings with which its backends log in. The ticket has just been taken.
func (c *Class) Branch(old *Class, packet session.Settings, ticket route.Ticket) {
	c.startup, c.latest, c.known, c.passedOn = packet, old.latest, ticket, old.passedOn
}

// Private reports whether the class has one session, whose backend is opened for it alone.
func (c *Class) Private() bool { return c.private != nil }

// Startup returns what its backends get of its sessions' startup packets. It must not be modified.
func (c *Class) Startup() *session.Settings { return &c.startup }

// User returns the role's name at the login, and the one that it has been given since, if any.
func (c *Class) User() (name, renamed string) { return c.user, c.latest.Renamed }

// RoleOID is zero on a server that has neither defaults nor renames, as the built-in one.
func (c *Class) RoleOID() uint32 { return c.outset.RoleOID }

// Value returns the value that the class's backends have for a setting when they have logged in, unless it is the server's.
func (c *Class) Value(name string) (string, bool) {
	if c.private != nil && c.private.Has(name) {
		return c.private.Get(name)
	}
	if c.startup.Has(name) {
		return c.startup.Get(name)
	}
	return c.DefaultOf(name)
}

// KeptHere reports whether a setting from a client's startup packet is the proxy's to act on.
func KeptHere(name string) bool {
	return name == control.IdleSessionTimeout || strings.HasPrefix(name, session.ReservedPrefix)
}

// Standing returns the value that a session with those settings has, unless it is the server's.
func (c *Class) Standing(settings *session.Settings, name string) string {
	value, has := settings.Get(name)
	if !has {
		value, _ = c.Value(name)
	}
	return value
}

// Due reports whether a routine lookup would be worth making.
func (c *Class) Due(now time.Duration) bool {
	return c.RoleOID() != 0 && now-c.learntAt > LookupEvery/4
}

// Ask reports whether a routine lookup may begin, since none is under way. Answered ends it.
func (c *Class) Ask() (begins bool) {
	begins, c.asking = !c.asking, true
	return begins
}

// Answered ends a routine lookup, whatever has come of it.
func (c *Class) Answered() { c.asking = false }

// News is what a lookup has shown.
type News uint8

const (
	Nothing      News = iota
	Bequests          // what the sessions inherit has changed
	RoleGone          // it has been dropped
	DatabaseGone      // it has been dropped or renamed
)

// Learn takes a lookup of the class's role and database.
func (c *Class) Learn(now *control.Outset, at time.Duration, frontier *route.Frontier) News {
	switch c.learntAt = at; {
	case now.DatabaseOID != c.outset.DatabaseOID:
		return DatabaseGone
	case now.RoleOID != c.outset.RoleOID:
		return RoleGone
	}
	was, stood := c.latest, c.latest.StoodUntil(now)
	if c.outset.Version == 0 {
		*c.outset = *now // its sessions came from a process that did not hand their defaults over
	}
	if c.latest = *now; !stood {
		c.known, c.at = frontier.Ticket(), control.Position{}
	}
	c.skipsTriggers = c.skipsTriggers || now.LoginTrigger && now.MaySkipTriggers && c.private == nil
	if (!stood || !maps.Equal(was.Timeouts, now.Timeouts)) && c.passOn() {
		return Bequests
	}
	return Nothing
}

// Unknown reports whether a lookup must come before any backend's login.
func (c *Class) Unknown() bool { return c.RoleOID() != 0 && c.latest.Version == 0 }

// Replayed reports whether a standby has all that the class's latest lookup saw.
func (c *Class) Replayed(node string, epoch uint64, frontier *route.Frontier) bool {
	if c.known == 0 {
		return true
	}
	if c.at.Epoch != epoch {
		fresh, answered := frontier.FreshAt(c.known)
		if !answered {
			return false
		}
		c.at = control.Position{Epoch: epoch, LSN: fresh}
	}
	replayed, _ := frontier.Replayed(node)
	return replayed >= c.at.LSN
}

// ErrTooManyLogins is for a client that has waited too long for a backend of its own.
var ErrTooManyLogins = failure.Explained(failure.New(failure.CodeTooMany, "too many sessions hold a server connection of their own"),
	"The database has a login trigger, so each of its sessions ties one up.", "Raise the connection budget, or drop the trigger.")

// ErrRoleRenamed ends a session whose role could not be given to its next backend.
var ErrRoleRenamed = failure.StateLost(replay.SessionSettings, "a role that it had taken has been renamed")
