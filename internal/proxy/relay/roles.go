package relay

import (
	"encoding/hex"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A role can be taken only by its name, which may have passed to another since the session took it. So its OID is read back with
// the setting, and a backend refuses a namesake. The OID of a role from the startup packet is that of its first use on a primary.

// takenRole begins an entry of Session.unknown, so that the OID is saved and handed over with that. The
// setting, the role's name and the OID in hex follow, between spaces.
const takenRole = "=" + followed

// oidSuffix follows a setting's name in the delta, for the OID that has been read back.
const oidSuffix = " oid"

var (
	sqlRoles    = session.Own(probe.Roles)
	sqlTakeRole = session.Own(probe.TakeRole, exchange.OIDBool, exchange.OIDText, exchange.OIDBytea, exchange.OIDOID)
)

func isTakenRole(entry string) bool { return strings.HasPrefix(entry, takenRole) }

// hasUnknown reports whether any of the session's settings is unknown.
func (s *Session) hasUnknown() bool {
	return slices.ContainsFunc(s.unknown, func(entry string) bool { return !isTakenRole(entry) })
}

// roleOID returns that of the role which the session has taken by a setting of identity, if it has that name and is known.
func (s *Session) roleOID(setting, name string) string {
	for _, entry := range s.unknown {
		if of, rest, _ := strings.Cut(entry, " "); isTakenRole(of) && of[len(takenRole):] == setting {
			if space := strings.LastIndexByte(rest, ' '); space >= 0 && rest[:space] == name {
				return rest[space+1:]
			}
		}
	}
	return ""
}

// isOtherRole reports whether a setting's value names a role, other than the login's.
func (s *Session) isOtherRole(setting, value string) bool {
	return session.Identity(setting) && session.Valued(value) && value != "none" && value != s.class.User && !s.class.db.Analyzer().Builtin()
}

// noteRole takes an OID as the server sends it, or none. held says that the session's backend keeps that role.
func (s *Session) noteRole(setting, name string, oid []byte, held bool) {
	start := takenRole + setting + " "
	s.unknown = slices.DeleteFunc(s.unknown, func(entry string) bool { return strings.HasPrefix(entry, start) })
	if len(oid) > 0 && s.isOtherRole(setting, name) {
		s.unknown = append(s.unknown, start+name+" "+hex.EncodeToString(oid))
	}
	if held {
		s.backend.roles[slices.Index(identity[:], setting)] = s.roleOID(setting, name)
	}
}

// readRoles follows the reading of the values.
func (s *Session) readRoles(role exchange.Role) {
	w := s.w
	changed := w.delta.Has(session.Assigned, "role") || role == exchange.Epilogue && w.doubts.unnamed != noSettings
	if changed && !s.class.db.Analyzer().Builtin() {
		s.run(sqlRoles, role).reads = exchange.RoleOIDs
	}
}

func (s *Session) gotRoles(row *wire.Reader) {
	for _, setting := range identity {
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
func (b *setBatch) addRole(setting, name string) {
	s := b.s
	var oid []byte
	if known := s.roleOID(setting, name); known != "" {
		oid = []byte(fromHex(known))
	}
	b.send()
	e := s.run(sqlTakeRole, b.role, b.args[0], []byte(setting), []byte(name), oid)
	if oid == nil && b.role == exchange.Prelude && !s.w.replica {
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
	if s.pin != 0 || len(s.unknown) == 0 && b.roles == [len(identity)]string{} {
		return
	}
	for i, setting := range identity {
		if name, held := b.settings.Get(setting); held && b.roles[i] != s.roleOID(setting, name) {
			b.settings.Set(setting, session.Blank)
		}
	}
}
