package login

import (
	"cmp"
	"strconv"
	"strings"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// Identity is who a backend logs in as.
type Identity struct {
	User, Database string
	// Alias is the name by which the client has asked for the database, if that is another.
	Alias string
	// Profile changes when the server's defaults for them do, and with the method of the login.
	Profile string
	Outset  control.Outset // as of the client's login
	// Credentials are only handed back to the World.
	Credentials any
	// Packet is set for World.Dial. It is the settings for the startup packet.
	Packet session.Settings

	member bool // it is a class's, and no news
}

// Key tells a class from all others.
type Key struct{ user, database, alias, profile string }

// Key is that of its class.
func (who *Identity) Key() Key { return Key{who.User, who.Database, who.Alias, who.Profile} }

// Asked returns the name that the client has given for the database.
func (who *Identity) Asked() string { return cmp.Or(who.Alias, who.Database) }

// Joined notes that it stands for a class from now on.
func (who *Identity) Joined() { who.member = true }

// DatabaseKey tells a database from another that has had its name.
func (who *Identity) DatabaseKey() string {
	return strconv.FormatUint(uint64(who.Outset.DatabaseOID), 10) + "/" + who.Database
}

// IsNews reports whether the Outset has just been looked up.
func (who *Identity) IsNews() bool { return !who.member && who.Outset.RoleOID != 0 }

// CountsAgainst reports whether a limit is its role's or its database's.
func (who *Identity) CountsAgainst(l *control.Limited) bool {
	return l.Covers(who.Outset.RoleOID, who.Outset.DatabaseOID)
}

// LimitIn returns the CONNECTION LIMIT that a server's refusal of one connection too many names, or nil.
func (who *Identity) LimitIn(refusal *wire.Error) *control.Limited {
	ofRole, ofDatabase := strings.Contains(refusal.Message, who.User), strings.Contains(refusal.Message, who.Database) // in any language
	if who.Outset.RoleOID == 0 || !ofRole && !ofDatabase {
		return nil
	}
	return &control.Limited{Roles: map[uint32]bool{who.Outset.RoleOID: ofRole}, Databases: map[uint32]bool{who.Outset.DatabaseOID: ofDatabase}}
}
