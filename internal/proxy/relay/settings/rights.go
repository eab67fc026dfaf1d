package settings

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
)

// A session may have made a setting with the rights of a role that it had taken. Another backend gets it under such a role too.

var (
	sqlTakeRights   = session.Own(probe.TakeRights, exchange.OIDText, exchange.OIDText)
	lateCheckedPart = []string{"plpgsql.variable_conflict", "plperl.", "pltcl.", "pgcrypto.", "postgis.gdal_", "postgis.enable_outdb_"}
)

// mayNeedRole reports whether the user that logged in may be unable to change a setting. A module that
// is yet to be loaded refuses nothing: it drops such a value later, with a warning.
func (c *Scope) mayNeedRole(name string) bool {
	return c.Greeted && !session.Identity(name) && (c.Shared.takesRights && !isAnyones(c.Analyzer, name) ||
		slices.ContainsFunc(lateCheckedPart, func(start string) bool { return strings.HasPrefix(name, start) }))
}

// addWithRights is add for such a setting. A value that names an object takes a right to that, so a second try has the session's role.
func (b batch) addWithRights(name string, value *string) {
	c, otherwise := b.c, "none"
	if role, has := c.Settings.Get("role"); has && c.SecondTry {
		otherwise = role
	}
	b.Send()
	c.Sender.Run(sqlTakeRights, b.Role(), []byte(name), []byte(otherwise))
	b.add(name, value)
	b.add("role", nil)
}

// Refused follows a backend that has refused a session's settings for lack of a right.
func (s *Shared) Refused() { s.takesRights = true }
