package placing

import "holdfast/internal/shared/effects"

// Seat is whom an attempt has beside it on its backend.
type Seat uint8

const (
	Alone       Seat = iota
	AmongReads       // it was sent behind or ahead of other sessions' reads
	MayLead          // it is a write that is being sent, and another is ready to go behind it
	timeBound        // so it was sent under the timeout of a stack, or a shorter one of the session's
	leadsWrites      // and the other has followed
	leadsCommit      // another session has been sent behind its commit
)

// Shared reports whether it is in a stack of reads.
func (at Seat) Shared() bool { return at == AmongReads }

// Limited reports whether it runs under the timeout of a stack of writes.
func (at Seat) Limited() bool { return at == timeBound || at == leadsWrites }

// Followed reports whether a write of another session is behind it.
func (at Seat) Followed() bool { return at == leadsWrites || at == leadsCommit }

// ReadyToLead reports whether it has its timeout, and nobody behind it yet.
func (at Seat) ReadyToLead() bool { return at == timeBound }

// LeadsWrites reports whether it has both.
func (at Seat) LeadsWrites() bool { return at == leadsWrites }

// Limit comes ahead of the first message of a write, and after any loan. It reports whether to send the timeout.
// No write may follow a prelude: if that failed, it would run and commit with the wrong settings.
func (at *Seat) Limit(stmts []effects.Statement) bool {
	if *at != MayLead || len(stmts) != 1 || !StackableWrite(&stmts[0]) {
		return false
	}
	*at = timeBound
	return true
}

// Sent follows the attempt's first turn. One that has no timeout by then has sent nothing yet, or a prelude.
func (at *Seat) Sent() {
	if *at == MayLead {
		*at = Alone
	}
}

// Lead says that another session is about to be given the backend, behind a commit or in a stack.
func (at *Seat) Lead() {
	if at.Limited() {
		*at = leadsWrites
	} else {
		*at = leadsCommit
	}
}
