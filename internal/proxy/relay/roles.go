package relay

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
func (s *Session) isOtherRole(setting, value string) bool {
	return session.Identity(setting) && session.Valued(value) && value != "none" && value != s.class.User && !s.class.db.Analyzer().Builtin()
}

// noteRole takes an OID as the server sends it, or none. held says that the session's backend keeps that role.
func (s *Session) noteRole(setting, name string, oid []byte, held bool) {
	if !s.isOtherRole(setting, name) {
		oid = nil
	}
	s.unknown.TakeRole(setting, name, oid)
	if held {
		s.backend.roles[slices.Index(outline.Identity[:], setting)] = s.unknown.RoleOID(setting, name)
	}
}

// readRoles follows the reading of the values.
func (s *Session) readRoles(role exchange.Role) {
	w := s.w
	changed := w.delta.Has(session.Assigned, "role") || role == exchange.Epilogue && w.doubts.RanUnnamed()
	if changed && !s.class.db.Analyzer().Builtin() {
		s.run(sqlRoles, role).reads = exchange.RoleOIDs
	}
}

func (s *Session) gotRoles(row *wire.Reader) {
	for _, setting := range outline.Identity {
		s.w.delta.Read(setting+oidSuffix, new(string(row.Value())))
	}
}

// keepRole is part of keepSetting.
func (s *Session) keepRole(setting, name string, held *session.Settings) {
	var oid []byte
	if read, _ := s.w.delta.Value(setting + oidSuffix); read != nil {
		oid = []byte(*read)
	}
	s.noteRole(setting, name, oid, s.backend != nil && held == &s.backend.settings)
}

// addRole is add for another role than the login's.
func (b setBatch) addRole(setting, name string) {
	s := b.s
	oid := s.unknown.RoleArgument(setting, name)
	b.Send()
	e := s.run(sqlTakeRole, b.Role(), b.Local(), []byte(setting), []byte(name), oid)
	if oid == nil && b.Role() == exchange.Prelude && !s.w.replica {
		e.reads, e.name = exchange.RoleTaken, setting
	}
}

func (s *Session) gotRoleTaken(setting string, oid []byte) {
	if name, has := s.settings.Get(setting); has {
		s.noteRole(setting, name, oid, false) // another session's prelude may have been sent since
	}
}

// doubtNamesakes has the prelude change the backend's role, if that only has the same name as the session's.
func (s *Session) doubtNamesakes() {
	b := s.backend
	if s.pin != 0 || len(s.unknown) == 0 && b.roles == [len(outline.Identity)]string{} {
		return
	}
	for i, setting := range outline.Identity {
		if name, held := b.settings.Get(setting); held && b.roles[i] != s.unknown.RoleOID(setting, name) {
			b.settings.Set(setting, session.Blank)
		}
	}
}
