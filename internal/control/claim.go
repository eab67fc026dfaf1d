package control

import (
	"slices"

	"holdfast/internal/probe"
)

// Claim asks whether a session may keep what it had on a Doubt's backend.
type Claim struct {
	Since Position // a safe position, noted before the backend was last seen alive
	UpTo  LSN      `json:",omitempty"` // the end of its server's WAL at such a time, which may not have survived

	// Locks are its session advisory locks. Has nobody else had one of them before its primary ended?
	Locks []probe.AdvisoryLock `json:",omitempty"`
	// Retaken says that the backend is one of the new primary's, and is asking for them. The agent is to pass them on.
	Retaken bool `json:",omitempty"`

	// Listens says that it listened, as another does by now. Has nothing been notified in between?
	Listens bool `json:",omitempty"`
	// Heard is the xid of the last transaction whose notifications it is known to have had, or zero.
	Heard uint32 `json:",omitempty"`
	// TakesCopies says that it has had all or none of each transaction's, and so can be given the rest.
	TakesCopies bool `json:",omitempty"`
	// Until is the end of the new primary's WAL at some time after that other began to listen, or zero.
	Until LSN `json:",omitempty"`
}

// Assurance is what a commit is known not to have done. A token has it in the two bits that its secret's last digit has to spare.
type Assurance uint8

// The assurances.
const (
	NoUnloggedLock Assurance = 1 << iota // it has held no advisory lock that lacks a probe.LocksRecord
	NoNotification

	FullAssurance = NoUnloggedLock | NoNotification
)

const tokenAlphabet = "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567"

// AddTo changes the last digit of a secret.
func (a Assurance) AddTo(secret []byte) {
	last := &secret[len(secret)-1]
	*last = tokenAlphabet[slices.Index([]byte(tokenAlphabet), *last)|int(a)]
}

// AssuranceOf reads a token. Those of commit 72a1acf give none.
func AssuranceOf(token string) Assurance {
	if _, current := AuthorOf(token); !current {
		return 0
	}
	return Assurance(max(0, slices.Index([]byte(tokenAlphabet), token[SecretDigits-1]))) & FullAssurance
}

// Event is a WAL record that bears on claims.
type Event struct {
	Kind     EventKind
	End      LSN
	Database string // empty if the WAL does not show it

	XID           uint32 // of a commit
	Assurance     Assurance
	Notifications []byte // all that it sent, as NotificationResponses; nil if that is not known

	PID   uint32               // of a backend that has listed its locks
	Locks []probe.AdvisoryLock // nil if there were too many
}

// EventKind tells events apart.
type EventKind uint8

// The kinds.
const (
	CommitEvent EventKind = iota
	LocksEvent
	ForkEvent // the server that wrote the WAL up to here has ended
)

// Stands judges a claim by the events since its position, once its backend's epoch has ended. A listener's may stand only with some notifications.
func (c *Claim) Stands(b Backend, events []Event) (stands bool, missed []byte) {
	stands, forked := true, false
	for _, e := range events {
		switch {
		case e.Kind == ForkEvent && !c.Listens:
			return stands, nil // what follows is for Retaken
		case e.Kind == ForkEvent:
			forked = true
		case e.End <= c.UpTo && !forked, c.Until != 0 && e.End > c.Until, e.Database != "" && e.Database != b.Database:
		case c.Listens && e.Kind == CommitEvent && e.XID == c.Heard && !forked: // notifications arrive in the order of their commits
			stands, missed = true, nil
		case c.Listens && e.Kind == CommitEvent && e.Assurance&NoNotification == 0:
			// Any role can write such a copy, so only its rows tell in which database.
			stands = stands && !forked && c.TakesCopies && (c.Heard != 0 || c.UpTo != 0) && e.Notifications != nil && e.Database == b.Database
			missed = append(missed, e.Notifications...)
		case c.Listens:
		case e.Kind == CommitEvent:
			stands = stands && e.Assurance&NoUnloggedLock != 0
		case e.PID != b.PID:
			stands = stands && e.Locks != nil && !slices.ContainsFunc(e.Locks, c.conflictsWith)
		}
	}
	// A safe position can lie in a record that was never completed, and so beyond the fork.
	return stands && (forked || !c.Listens), missed
}

func (c *Claim) conflictsWith(lock probe.AdvisoryLock) bool {
	return slices.ContainsFunc(c.Locks, lock.ConflictsWith)
}
