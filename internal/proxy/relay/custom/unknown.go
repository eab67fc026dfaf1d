package custom

import (
	"encoding/hex"
	"slices"
	"strings"
)

// Unknown is those of a session's custom settings that it may or may not have made. It is saved and handed over as it is.
type Unknown []string

// Beside names, Unknown has these entries.
const (
	anyRest  = "*" // after the start of names that the session has computed
	followed = "!" // before a name that has been followed through all such statements
)

// takenRole begins an entry of Unknown, so that the OID is saved and handed over with that. The
// setting, the role's name and the OID in hex follow, between spaces.
const takenRole = "=" + followed

func isTakenRole(entry string) bool { return strings.HasPrefix(entry, takenRole) }

// askedSince begins the entry of Unknown that lists, between spaces, what has been asked for since its first such statement.
const askedSince = "?" + followed

func isAskedList(entry string) bool { return strings.HasPrefix(entry, askedSince) }

func fromHex(text string) string {
	decoded, _ := hex.DecodeString(text) // the server has encoded it
	return string(decoded)
}

// Any reports whether any of the session's settings is unknown.
func (u Unknown) Any() bool {
	return slices.ContainsFunc(u, func(entry string) bool { return !isTakenRole(entry) })
}

// Forget follows the proof that the session has made a setting.
func (u *Unknown) Forget(name string) {
	*u = slices.DeleteFunc(*u, func(other string) bool { return other == name })
}

// RoleOID returns, in hex, that of the role which the session has taken by a setting of identity, if it has that name and is known.
func (u Unknown) RoleOID(setting, name string) string {
	for _, entry := range u {
		if of, rest, _ := strings.Cut(entry, " "); isTakenRole(of) && of[len(takenRole):] == setting {
			if space := strings.LastIndexByte(rest, ' '); space >= 0 && rest[:space] == name {
				return rest[space+1:]
			}
		}
	}
	return ""
}

// RoleArgument is RoleOID as the server takes it, or nil.
func (u Unknown) RoleArgument(setting, name string) []byte {
	if known := u.RoleOID(setting, name); known != "" {
		return []byte(fromHex(known))
	}
	return nil
}

// TakeRole notes the OID of the role that a setting now names, as the server sends it, or none.
func (u *Unknown) TakeRole(setting, name string, oid []byte) {
	start := takenRole + setting + " "
	*u = slices.DeleteFunc(*u, func(entry string) bool { return strings.HasPrefix(entry, start) })
	if len(oid) > 0 {
		*u = append(*u, start+name+" "+hex.EncodeToString(oid))
	}
}
