package login

import "holdfast/internal/proxy/relay/failure"

// Sequel is what follows the primary's refusal of a backend.
type Sequel uint8

const (
	WaitOn    Sequel = iota // another may be admitted
	TurnAway                // the sessions that wait for one
	LookAgain               // at the role and the database, which may have changed
)

// Refused takes the refusal's SQLSTATE. hopeless says that it will last, and that the class has no other backend.
func (c *Class) Refused(code string, hopeless bool) Sequel {
	switch {
	case c.Private():
		if code != failure.CodeNoPrimary && code != failure.CodeAdminShutdown && code != failure.CodeCrashShutdown {
			return TurnAway // a trigger may raise anything
		}
	case c.RoleOID() == 0:
		if hopeless {
			return TurnAway
		}
	case code != failure.CodeNoPrimary:
		return LookAgain
	}
	return WaitOn
}
