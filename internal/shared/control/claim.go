package control

import (
	"cmp"
	"crypto/hmac"
	"slices"

	"holdfast/internal/shared/probe"
)

// Claim asks whether a session may keep what it had on a Doubt's backend.
type Claim struct {
	Since Position // a safe position, noted before the backend was last seen alive
	UpTo  LSN      `json:",omitempty"` // the end of its server's WAL at such a time, which may not have survived

	// NoCalls says that the proxy has heard of no Exposure since then. Any statement that commits by itself has thus begun later, with a CallEvent.
	NoCalls bool `json:",omitempty"`

	// Locks are its session advisory locks. Has nobody else had one of them before its primary ended?
	Locks []probe.AdvisoryLock `json:",omitempty"`
	// Retaken says that the backend is one of the new primary's, and is asking for them. The agent is to pass them on.
	Retaken bool `json:",omitempty"`

	// Listens says that it listened, as another does by now. Has nothing been notified in between?
	Listens bool `json:",omitempty"`
	// Heard is the xid of the last transaction whose notifications it is known to have had, or zero.
	Heard uint32 `json:",omitempty"`
	// Held is the xids of later ones whose notifications have all come, and were waiting for the quorum.
	Held []uint32 `json:",omitempty"`
	// TakesCopies says that it has had all or none of each transaction's, and so can be given the rest.
	TakesCopies bool `json:",omitempty"`
	// Key proves the seals of those copies.
	Key *AuthorKey `json:",omitempty"`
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
	Upkeep        bool   // it has no marker, and has changed only the planner's statistics, as autovacuum does
	Notifications []byte // all that it sent, as NotificationResponses; nil if that is not known
	SealedIn      string // the database that their copy names, or empty
	Seal          []byte // as from AuthorKey.Seal, unless the copy is forged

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
	GapEvent  // this server lacks the WAL up to here
	CallEvent // a proxy's client has begun a statement that may commit with no marker
)

// Judge goes by the events since a position, once the backend's epoch has ended. It says why the claim falls, if it does.
// A listener's may stand only with some notifications.
func (c *Claim) Judge(b Backend, from LSN, events []Event) (refusal string, missed []byte) {
	// Only the servers' own processes commit with no marker, unless a proxy's client has made a call.
	forked, noCalls := false, c.NoCalls && from <= c.Since.LSN
	if from > c.Since.LSN {
		refusal = "too much has been logged since its backend was last heard from"
	}
	for _, e := range events {
		if e.Database == "" && c.Key != nil && e.SealedIn != "" && hmac.Equal(e.Seal, c.Key.Seal(e.SealedIn, e.Notifications)) {
			e.Database = e.SealedIn
		}
		switch {
		case e.End <= c.Since.LSN:
		case e.Kind == CallEvent:
			noCalls = false
		case e.Upkeep && noCalls:
		case e.Kind == GapEvent:
			refusal = "the new primary lacks some of the WAL since its backend was last heard from"
		case e.Kind == ForkEvent && !c.Listens:
			return refusal, nil // what follows is for Retaken
		case e.Kind == ForkEvent:
			forked = true
		case e.End <= c.UpTo && !forked, c.Until != 0 && e.End > c.Until, e.Database != "" && e.Database != b.Database:
		case c.Listens && e.Kind == CommitEvent && (e.XID == c.Heard || slices.Contains(c.Held, e.XID)) && !forked: // notifications arrive in the order of their commits
			refusal, missed = "", nil
		case c.Listens && e.Kind == CommitEvent && e.Assurance&NoNotification == 0:
			refusal, missed = cmp.Or(refusal, c.lacksCopies(e, forked)), append(missed, e.Notifications...)
		case c.Listens:
		case e.Kind == CommitEvent && e.Assurance&NoUnloggedLock == 0:
			refusal = "a transaction has committed on a direct connection, or under a lock of its own"
		case e.Kind == LocksEvent && e.PID != b.PID && (e.Locks == nil || slices.ContainsFunc(e.Locks, c.conflictsWith)):
			refusal = "another session has had one of its locks"
		}
	}
	if c.Listens && !forked { // a safe position can lie in a record that was never completed
		refusal = "its position is beyond the promotion"
	}
	return refusal, missed
}

// LastHeld is as in a Verdict, for a claim that stands.
func (c *Claim) LastHeld(events []Event) (xid uint32) {
	for _, e := range events {
		switch {
		case e.End <= c.Since.LSN:
		case e.Kind == ForkEvent: // the next server may use an xid again
			return xid
		case e.Kind == CommitEvent && slices.Contains(c.Held, e.XID):
			xid = e.XID
		}
	}
	return xid
}

// lacksCopies says why a hub cannot be given the notifications of a commit, if it cannot.
func (c *Claim) lacksCopies(e Event, forked bool) string {
	switch {
	case forked:
		return "the new primary may have notified before the proxy listened again"
	case e.Notifications == nil:
		return "a commit may have notified without a copy: a direct connection's, or one that ran such code"
	case e.Database == "": // any role can write a copy, so only rows or a seal tell in which database
		return "a commit has notified and changed no row, and its copy does not prove its database"
	case !c.TakesCopies || c.Heard == 0 && c.UpTo == 0:
		return "the proxy may have had some of a commit's notifications"
	}
	return ""
}

func (c *Claim) conflictsWith(lock probe.AdvisoryLock) bool {
	return slices.ContainsFunc(c.Locks, lock.ConflictsWith)
}
