package login

import (
	"cmp"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Backend is how a backend logged in.
type Backend struct {
	Plan
	before  control.Outset // as read before it was dialled
	proven  bool           // it stood until after the login
	notices []byte         // that came with the login, if that is a client's
}

// Begin returns how a backend would log in now.
func (c *Class) Begin(a *effects.Analyzer) Backend {
	return Backend{Plan: c.Plan(a), before: c.latest, proven: c.RoleOID() == 0 || c.private != nil}
}

// User returns the name to log in with, given that of the sessions' login.
func (b *Backend) User(name string) string { return cmp.Or(b.before.Renamed, name) }

// Arrival is what a backend has said of itself.
type Arrival struct {
	RoleOID, DatabaseOID uint32
	Replica              bool
	Rows                 uint64 // on a standby, as in control.Outset
	Notices              []byte
}

// Admit reports whether a backend that has just logged in is the class's.
func (c *Class) Admit(b *Backend, got Arrival) bool {
	// A standby shows a commit before the primary does, so the lookups may miss what it had.
	if got.RoleOID != c.outset.RoleOID || got.DatabaseOID != c.outset.DatabaseOID || got.Replica && got.Rows != b.before.Rows {
		return false
	}
	if c.private != nil {
		b.notices = got.Notices
	} else {
		c.warnings = warningsIn(got.Notices, b.before.Version)
	}
	return true
}

// Proven reports whether the backend is known to have logged in as planned.
func (b *Backend) Proven() bool { return b.proven }

// Prove takes a lookup from after the login, or nil, and reports whether it is.
func (b *Backend) Prove(after *control.Outset) bool {
	b.proven = after != nil && b.before.StoodUntil(after)
	return b.proven
}

// TakeNotices returns those that its client is owed, once.
func (b *Backend) TakeNotices() (notices []byte) {
	notices, b.notices = b.notices, nil
	return notices
}

// Lasts reports whether a refusal of the login will not pass by itself.
func (b *Backend) Lasts(code string) bool {
	// The server takes a bad value in a default with a warning, and refuses one in a packet.
	return RefusesLogin(code) || b.packet.Len() > 0 && RefusesSetting(code)
}

// StillPlanned reports whether a lookup from after a refusal, or nil, shows nothing that would make another try different.
func (b *Backend) StillPlanned(after *control.Outset) bool {
	return after != nil && after.Renamed == b.before.Renamed && after.Rows == b.before.Rows
}

// RefusesLogin reports whether an error is about who logs in, and so will not pass.
func RefusesLogin(code string) bool {
	return strings.HasPrefix(code, "28") || code == "3D000" || code == "42501" || code == "55000"
}

// RefusesSetting reports whether it may be about a value in the startup packet.
func RefusesSetting(code string) bool {
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42") || code == failure.CodeUnsupported
}
