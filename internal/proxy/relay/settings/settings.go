// Package settings carries a session's settings from backend to backend.
//
// It notes which of them a statement may change, has those read back, and keeps them when the transaction commits. It
// gives a backend the ones that statements need: for good in a prelude, or as a loan within the transaction.
package settings

import (
	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/eager"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Scope is a transaction, with all that is known of the settings of its session and its backend.
type Scope struct {
	custom.Scope
	Attempt *Attempt
	Given   *Given // nil while it has no backend
	Shared  *Shared
	Scratch *Scratch
	Applied *uint64 // counts the settings that backends are sent
	Host    Host

	GivenAll  bool // the backend must have them all at once, since nothing of the proxy's may run later
	SecondTry bool // one backend has refused them
}

// Host is the rest of what the settings need of their session.
type Host interface {
	// Eager returns those that a backend must have for any statement, as of the present catalog.
	Eager() *eager.Settings
	// OnlyReplaces reports whether the statements are SETs that make up a whole transaction.
	OnlyReplaces(stmts []effects.Statement) bool
	// MayBorrow reports whether a statement of the proxy's can share the transaction of this one at no cost.
	MayBorrow(st *effects.Statement) bool
	// Share returns a value, as a copy that other sessions may have too.
	Share(value []byte) string
	// Doom ends the session at its next request.
	Doom(e *wire.Error)
}

// Attempt is what one run of a transaction has done with settings, beyond its session.Delta.
type Attempt struct {
	borrower       *effects.Statement // the statement whose settings were set in its own transaction, if any
	triggersMaySet bool               // a write of its may change a setting, perhaps only at the commit
	cursorsMaySet  bool               // the same for a cursor, whenever it is fetched
	unreported     bool               // it may have changed a setting that affects parsing since the last ReadyForQuery
	owesHash       bool               // see GotLoadedAt
	denied         bool               // its role may not ask what it has left
}

// Borrower returns the statement whose settings were set in its own transaction, or nil.
func (a *Attempt) Borrower() *effects.Statement { return a.borrower }

// TriggersMaySet reports whether a write may change a setting as late as the commit, and CursorsMaySet whether a cursor may.
func (a *Attempt) TriggersMaySet() bool { return a.triggersMaySet }
func (a *Attempt) CursorsMaySet() bool  { return a.cursorsMaySet }

// Unreported reports whether the server may have yet to report a setting that affects parsing.
func (a *Attempt) Unreported() bool { return a.unreported }

// Reported follows a ReadyForQuery.
func (a *Attempt) Reported() { a.unreported = false }

// Deny follows an epilogue that was refused for lack of a right.
func (a *Attempt) Deny() { a.denied = true }

// Inspects reports whether the epilogue asks for more than the values of settings and sequences.
func (a *Attempt) Inspects() bool { return !a.denied }

// Given is what is known of a backend's settings, beyond their values.
type Given struct {
	schemas     uint32                        // where its search path leads, as in eager.Settings; only a hint
	roles       [len(outline.Identity)]string // the OIDs of those in its settings, as custom.Unknown.RoleOID gives them
	churn       churn
	storing     storingKey // as of the last first write
	storingHash []byte     // that was kept for that
}

// Schemas identifies where the backend's search path leads.
func (b *Given) Schemas() uint32 { return b.schemas }

// Scrubbed comes ahead of a scrub, which takes the backend's settings away.
func (c *Scope) Scrubbed() { *c.Held, c.Given.schemas = session.Settings{}, 0 }

// Shared is what has been learnt from the sessions that share a pool.
type Shared struct {
	takesRights   bool // see mayNeedRole
	storingHashes map[storingKey][]byte
}

// Scratch is room that all sessions use in turn.
type Scratch struct {
	batch        setbatch.Batch
	names        []string
	needed, kept session.Settings
}
