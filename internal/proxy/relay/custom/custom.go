// Package custom knows which custom settings a session has made, so that each reads as NULL or as empty just as on a connection of its own.
//
// A shared backend knows the names of all its sessions, and code can make names that no analysis shows. Scope follows what
// statements make, asks the backend where that is in doubt, and returns a flow.Step on a read that could go wrong.
package custom

import (
	"holdfast/internal/proxy/relay/eager"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Scope is a transaction, with all that is known of the custom settings of its session and its backend.
type Scope struct {
	outline.Txn
	Doubts   *Doubts
	Unknown  *Unknown
	Eager    *eager.Settings
	User     *reuse.User
	Needs    *reuse.Needs
	Opener   *string // the shape of the read with which its block began, if that bears on those
	Greeting *session.Parameters
	Login    string // the user's name

	// These are nil while it has no backend.
	Backend  *reuse.Backend
	Held     *session.Settings // where the backend's differ from a new connection's
	Triggers *Triggers

	Class   *Class
	DB      *Database
	Readers *Readers

	Sender  setbatch.Sender
	Request Request
	Pool    Pool

	HadError bool // a server has given its client one
	Erred    bool // and the backend skips what it is sent
	Inspects bool // the session's role may ask what a transaction has left
}

// Database is what has been learnt from all the sessions of one.
type Database struct {
	habits    map[habit]bool
	readNames map[string]bool // the custom settings that clients have read
}

// Len counts the names that it keeps.
func (db *Database) Len() int { return len(db.readNames) }

// Request answers what takes a look at the client's input, or at what it has been told.
type Request interface {
	// Hides reports whether statements get NULL from their Hideable reads for a name that the session lacks.
	Hides(stmts []effects.Statement, bind []byte) bool
	// BeginsBySetting reports whether a statement gives the setting a value before it reads it.
	BeginsBySetting(stmts []effects.Statement, i int, bind []byte, name string) bool
	// MeetsOwnChanges reports whether the latest query depends on what the transaction has changed in the schema.
	MeetsOwnChanges() bool
	// IsAllOfIt reports whether nothing can follow the present statement, outside a block.
	IsAllOfIt() bool
	// IsPastMoving reports whether the transaction has gone too far to start over for a mere precaution.
	IsPastMoving() bool
	// InputDropped reports whether its input was too long to keep.
	InputDropped() bool
	// ReadsCommitted reports whether its block has that isolation level.
	ReadsCommitted() bool
}

// Pool answers for the backends that the session may have.
type Pool interface {
	// HasDefault reports whether the role or the database gives them a setting.
	HasDefault(name string) bool
	// Configured returns the hash of a setting in the server's configuration.
	Configured(name string) (int64, bool)
	// RoomToPin reports whether the session could keep its backend.
	RoomToPin() bool
	// MayPin is RoomToPin for one that can wait, and so leaves room for those that are about to.
	MayPin() bool
	// PinsRoutinely is as for reuse.Request.
	PinsRoutinely(stmts []effects.Statement) bool
	// CanSpare reports whether one more could be opened at nobody's cost.
	CanSpare() bool
	// MayOpenPrimary reports whether a login on the primary is likely to succeed.
	MayOpenPrimary() bool
}
