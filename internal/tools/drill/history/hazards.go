package history

// Hazard is a habit of real applications that a proxy can easily get wrong. Each
// is played by a few sessions of its own, beside the ordinary traffic.
type Hazard uint8

// The hazards.
const (
	Ordinary   Hazard = iota
	Swallow           // errors are ignored, and a COMMIT without one is believed
	Locks             // work is guarded by a lock
	Isolation         // repeatable read is reached by other ways than BEGIN
	Sequences         // open transactions draw blocks of ids
	Setval            // open transactions move a sequence that others draw on
	Timeouts          // commits run under a statement_timeout of a few milliseconds
	Cancels           // commits are cancelled
	Procedures        // the server's own code commits, or keeps a commit from waiting
	Reread            // a session reads on the primary what it has just read on a replica
	Values            // open transactions are shown generated ids, UUIDs and times
	Leaders           // sessions take turns at a session advisory lock
	Listeners         // sessions count on every notification
)

var hazardNames = [...]string{
	"ordinary", "swallow", "locks", "isolation", "sequences", "setval", "timeouts", "cancels", "procedures", "reread", "values", "leaders", "listeners",
}

func (h Hazard) String() string { return hazardNames[h] }

// Hazards lists them all.
func Hazards() (all []Hazard) {
	for h := Ordinary + 1; int(h) < len(hazardNames); h++ {
		all = append(all, h)
	}
	return all
}

// NeedsPostgres reports whether the built-in database lacks what it uses.
func (h Hazard) NeedsPostgres() bool { return h == Procedures || h >= Values }

// Holds reports whether its sessions have something on the server that a failover may take, which ends them.
func (h Hazard) Holds() bool { return h == Leaders || h == Listeners }

// Interrupts reports whether it cancels its own statements.
func (h Hazard) Interrupts() bool { return h == Timeouts || h == Cancels || h == Procedures }

// Ticket is a value that an operation was shown by its hazard's own sequence.
type Ticket struct{ Op, Value int64 }

// Receipt is a row whose values the server generates. Line 0 is its operation's total, whose ID is that of the last other line.
type Receipt struct {
	Op, ID int64
	At     int64 // in microseconds
	Token  [16]byte
	Line   int32
}

// Notification is one that had arrived by the end of an operation. Both are operations' ids.
type Notification struct{ Listen, Sender int64 }
