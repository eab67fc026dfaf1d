package login

import (
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// A backend logs in with its own value for a few settings. The value that a
// session would have had is then put among those of its startup packet, so that
// SHOW gives it and RESET returns to it.

const eventTriggers = "event_triggers"

// inheritable are those settings. See Bequeath.
var inheritable = [...]string{control.IdleSessionTimeout, eventTriggers}

// bequest returns the value for a session that has not chosen one, if backends lack it.
func (c *Class) bequest(name string) (string, bool) {
	value, has := c.DefaultOf(name)
	switch {
	case name == eventTriggers && !has:
		return "on", c.skipsTriggers
	case name == eventTriggers:
		return value, c.skipsTriggers
	case !has:
		value, has = c.latest.Timeouts[name]
	}
	return value, has
}

// passOn reports whether those values have changed since it last did.
func (c *Class) passOn() (changed bool) {
	var now [len(inheritable)]string
	for i, name := range inheritable {
		if value, has := c.bequest(name); has {
			now[i] = value
		}
	}
	changed, c.passedOn = now != c.passedOn, now
	return changed
}

// Bequeath gives a session the values, where it has none of its own, and reports whether any is new.
// inherited has a bit for each that is in startup, though not from the client.
func (c *Class) Bequeath(startup, settings *session.Settings, inherited *uint8) (changed bool) {
	for i, name := range inheritable {
		bit := uint8(1) << i
		value, has := c.bequest(name)
		old, had := startup.Get(name)
		if had && *inherited&bit == 0 || had == has && (!has || old == value) {
			continue
		}
		current, set := settings.Get(name)
		follows := !set || had && (current == old || name != eventTriggers && ParseTimeout(current) == ParseTimeout(old))
		startup.Delete(name)
		if *inherited &^= bit; follows {
			settings.Delete(name)
		}
		if has {
			startup.Set(name, value)
			if *inherited |= bit; follows {
				settings.Set(name, value)
			}
		}
		changed = true
	}
	return changed
}
