package control

// PathAdmit takes an Admission, and answers with a Full.
const PathAdmit = "admit"

// ConnectionLimits are those of a role and a database. Zero is none; a limit of zero shows in CanLogin or CanConnect.
type ConnectionLimits struct{ Role, Database int }

// Applicant is a client that has proved itself, and is no session yet.
type Applicant struct {
	ID                   string
	RoleOID, DatabaseOID uint32
}

// Admission asks whether the fleet has room for an applicant. Its proxy lists that in every Answer until it is a session or has gone.
type Admission struct {
	Applicant
	Limits ConnectionLimits
}

// Full names the limit that leaves no room, if one does.
type Full struct{ Role, Database bool }

// Clients is a number of sessions of one role in one database.
type Clients struct {
	RoleOID, DatabaseOID uint32
	Count                int
}

// Limited names roles and databases that have a connection limit.
type Limited struct{ Roles, Databases map[uint32]bool }

// Covers reports whether a connection counts against any of them.
func (l *Limited) Covers(role, database uint32) bool {
	return l != nil && (l.Roles[role] || l.Databases[database])
}
