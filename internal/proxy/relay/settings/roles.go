package settings

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A role can be taken only by its name, which may have passed to another since the session took it. So its OID is read back with
// the setting, and a backend refuses a namesake. The OID of a role from the startup packet is that of its first use on a primary.

// oidSuffix follows a setting's name in the delta, for the OID that has been read back.
const oidSuffix = " oid"

var (
	sqlRoles    = session.Own(probe.Roles)
	sqlTakeRole = session.Own(probe.TakeRole, exchange.OIDBool, exchange.OIDText, exchange.OIDBytea, exchange.OIDOID)
)

// isOtherRole reports whether a setting's value names a role, other than the login's.
func (c *Scope) isOtherRole(setting, value string) bool {
	return session.Identity(setting) && session.Valued(value) && value != "none" && value != c.Login && !c.Analyzer.Builtin()
}

// noteRole takes an OID as the server sends it, or none. held says that the session's backend keeps that role.
func (c *Scope) noteRole(setting, name string, oid []byte, held bool) {
	if !c.isOtherRole(setting, name) {
		oid = nil
	}
	c.Unknown.TakeRole(setting, name, oid)
	if held {
		c.Given.roles[slices.Index(outline.Identity[:], setting)] = c.Unknown.RoleOID(setting, name)
	}
}

// readRoles follows the reading of the values.
func (c *Scope) readRoles(role exchange.Role) {
	changed := c.Delta.Has(session.Assigned, "role") || role == exchange.Epilogue && c.Doubts.RanUnnamed()
	if changed && !c.Analyzer.Builtin() {
		c.Sender.Ask(sqlRoles, role, exchange.RoleOIDs, "")
	}
}

// GotRoles takes the answer.
func (c *Scope) GotRoles(row *wire.Reader) {
	for _, setting := range outline.Identity {
		c.Delta.Read(setting+oidSuffix, new(string(row.Value())))
	}
}

// keepRole is part of keepSetting.
func (c *Scope) keepRole(setting, name string, held *session.Settings) {
	var oid []byte
	if read, _ := c.Delta.Value(setting + oidSuffix); read != nil {
		oid = []byte(*read)
	}
	c.noteRole(setting, name, oid, held == c.Held)
}

// addRole is add for another role than the login's.
func (b batch) addRole(setting, name string) {
	c := b.c
	oid := c.Unknown.RoleArgument(setting, name)
	b.Send()
	if oid == nil && b.Role() == exchange.Prelude && !c.Replica {
		c.Sender.Ask(sqlTakeRole, b.Role(), exchange.RoleTaken, setting, b.Local(), []byte(setting), []byte(name), oid)
	} else {
		c.Sender.Run(sqlTakeRole, b.Role(), b.Local(), []byte(setting), []byte(name), oid)
	}
}

// GotRoleTaken takes the OID of a role that a backend has been given by name.
func (c *Scope) GotRoleTaken(setting string, oid []byte) {
	if name, has := c.Settings.Get(setting); has {
		c.noteRole(setting, name, oid, false) // another session's prelude may have been sent since
	}
}

// DoubtNamesakes has the prelude change the backend's role, if that only has the same name as the session's.
func (c *Scope) DoubtNamesakes() {
	if c.Pin != 0 || len(*c.Unknown) == 0 && c.Given.roles == [len(outline.Identity)]string{} {
		return
	}
	for i, setting := range outline.Identity {
		if name, held := c.Held.Get(setting); held && c.Given.roles[i] != c.Unknown.RoleOID(setting, name) {
			c.Held.Set(setting, session.Blank)
		}
	}
}
