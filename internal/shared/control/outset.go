package control

// Outset is what a login to the primary starts out with. It is zero on a server whose logins all start alike.
type Outset struct {
	RoleOID, DatabaseOID uint32 // zero for one that does not exist
	// Renamed is the role's name, if the Login found it by an OID that now has another.
	Renamed  string    `json:",omitempty"`
	Defaults []Default `json:",omitempty"` // sorted by name
	// Timeouts are the server's own, of those that a proxy must keep itself or heed, unless they are zero.
	Timeouts map[string]string `json:",omitempty"`
	// LoginTrigger says that the database has one, or had at its last login.
	LoginTrigger bool `json:",omitempty"`
	// MaySkipTriggers says that the role may log in with event_triggers off.
	MaySkipTriggers bool `json:",omitempty"`

	Rows    uint64 // the sum of xmin over the rows that hold the Defaults
	Version uint32 // the xmin of the database's row, which a first login trigger changes
	Edits   Edits
}

// The names in Outset.Timeouts.
const (
	IdleSessionTimeout = "idle_session_timeout"
	IdleInBlockTimeout = "idle_in_transaction_session_timeout"
	TransactionTimeout = "transaction_timeout"
	StatementTimeout   = "statement_timeout"
	LockTimeout        = "lock_timeout"
)

// Default is what ALTER ROLE or ALTER DATABASE gives one setting. Values are in no known encoding.
type Default struct {
	Name  string // in lower case
	Value []byte
	// Without is the value that the server would give in its place, if HasWithout.
	Without    []byte `json:",omitempty"`
	HasWithout bool   `json:",omitempty"`
	// Custom says that the server itself has no such setting, though a module may.
	Custom bool `json:",omitempty"`
	// Privileged says that the role may not choose a value.
	Privileged bool `json:",omitempty"`
}

// Edits identifies all that has been written to the catalog of defaults, for any
// role, as read before the rest of an Outset and after it.
type Edits struct{ Before, After int64 }

// StoodUntil reports whether every login between two lookups started out as the first says.
func (o *Outset) StoodUntil(later *Outset) bool {
	return o.Edits.Before == later.Edits.After && o.Rows == later.Rows && o.Version == later.Version &&
		o.RoleOID == later.RoleOID && o.DatabaseOID == later.DatabaseOID && o.Renamed == later.Renamed
}
