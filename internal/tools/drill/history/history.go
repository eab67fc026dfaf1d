// Package history is the record of a drill: what each client sent and got,
// which faults struck, and what the database held before and after.
//
// The record states facts and judges nothing. All its times are offsets from
// Record.Start on one process's monotonic clock, so they can be compared with
// each other whatever the wall clock does.
package history

import (
	"slices"
	"time"
)

// Kind is the shape of an operation.
type Kind uint8

// The operations of the freight-dispatch workload.
const (
	Lookup   Kind = iota // autocommit: read a truck
	Tally                // autocommit: a slow read of many trucks, left out of the waits
	Retune               // SET one of the session's settings
	Move                 // autocommit: advance a truck, and see its new version
	Ping                 // autocommit: insert a ping
	Dispatch             // transaction: insert a load, read the truck, advance it
	Booking              // as Dispatch, but sees the load's generated id, and adds a ping
	Survey               // repeatable read: insert a load, read the truck, add a ping
	Inspect              // after the traffic: read back every setting of the session
	Peek                 // autocommit: read a truck on the primary
	Order                // transaction: insert a load and a ping
	Guard                // transaction: insert a load, usually under the lock that Truck numbers
	Visit                // autocommit: the same
	Draw                 // take values from a sequence, or move it
	Listen               // a round trip of a listener
)

func (k Kind) String() string {
	return [...]string{"lookup", "tally", "retune", "move", "ping", "dispatch", "booking", "survey", "inspect", "peek", "order", "guard", "visit", "draw", "listen"}[k]
}

// Writes reports whether the operation changes the database.
func (k Kind) Writes() bool { return k >= Move && k <= Survey || k >= Order && k <= Visit }

// Loads reports whether it inserts a load.
func (k Kind) Loads() bool { return k.Writes() && k != Move && k != Ping }

// Advances reports whether it makes a new version of its truck.
func (k Kind) Advances() bool { return k == Move || k == Dispatch || k == Booking }

// Pings reports whether it inserts a ping.
func (k Kind) Pings() bool { return k == Ping || k == Booking || k == Survey || k == Order }

// Outcome is what the client was told about an operation's effect.
type Outcome uint8

// The outcomes.
const (
	Acknowledged Outcome = iota
	Refused              // told that it had no effect, or its commit was never sent
	Unknown              // 08007, or the connection ended with the commit under way
)

// Codes of failures that carry no SQLSTATE.
const (
	CodeClosed     = "closed"      // the connection ended
	CodeTimeout    = "timeout"     // the client gave up waiting
	CodeUnsent     = "unsent"      // still queued at the client when the run ended
	CodeRolledBack = "rolled-back" // COMMIT answered ROLLBACK, with no error before it
	CodeDriver     = "driver"      // the driver rejected the reply
)

// ProxyCodes are the errors that the promises allow a proxy to give.
var ProxyCodes = []string{"40001", "08007", "57P03", "53300", "54000", "08006"}

// Version is one state of a truck's row. Each write adds one to Moves and
// leaves its own id, so a version names the write that made it.
type Version struct {
	Moves int64
	Op    int64
}

// Op is one operation. It holds no pointers, so that millions of them cost the
// garbage collector nothing.
type Op struct {
	ID int64

	Due     time.Duration // when the schedule wanted it sent
	Sent    time.Duration // just before its first byte left
	First   time.Duration // after a transaction's first real statement was answered; else zero
	Done    time.Duration // just after its last reply
	Slowest time.Duration // the longest that one of its statements took

	Locked    time.Duration // just after it was told that it had its lock; else zero
	Releasing time.Duration // just before it sent the commit that frees that lock

	// Alive is when the session's connection was last seen to work before this.
	Alive time.Duration

	Saw      Version // what its SELECT showed, if Read
	Replaced Version // what its UPDATE replaced, if Advanced
	LoadID   int64   // the generated id that it was shown; else zero
	Drawn    int64   // the random number that it was shown with its truck; else zero

	Session int32
	Truck   int32
	Address uint16 // index of the address that the session was connected to
	Logins  uint16 // how often the session had logged in
	Kind    Kind
	Hazard  Hazard
	Outcome Outcome

	Read     bool
	Advanced bool
	Snapshot bool // the server said that it ran at repeatable read
	// Unjudgeable says that it commits by itself, out of any proxy's sight.
	Unjudgeable bool
	Holds       bool // its session had a lock, a cursor or a LISTEN, whose loss ends it with 08006
	Listens     bool // it had a LISTEN
	Dropped     bool // the session's connection did not outlive it
}

// Wait is the time that the client's user waited.
func (o *Op) Wait() time.Duration { return o.Done - o.Due }

// Failure is the error that ended an operation.
type Failure struct {
	Code    string
	Message string
}

// Truck is a row of the trucks table.
type Truck struct {
	Version
	PrevOp int64
}

// LoadRow is a row of a loads table. The app mix has many, each with its own sequence.
type LoadRow struct {
	ID, Op int64
	Table  int32
}

// PingRow is a row of the pings table. Tenant is a setting as the server had it
// when it ran the INSERT; Expected is what the client had set it to.
type PingRow struct {
	Op               int64
	Tenant, Expected string
}

// Tables is the part of the database that belongs to one run. Trucks that never
// moved are left out.
type Tables struct {
	Trucks map[int32]Truck
	Loads  []LoadRow
	Pings  []PingRow
	// Receipts are in the order of their operations and lines.
	Receipts []Receipt
}

// Fault is one injected fault.
type Fault struct {
	Name       string
	Target     string
	Start, End time.Duration // End is when the cluster was whole again
	Failovers  int           // changes of epoch seen during it
	Async      bool          // it struck while the primary could show commits that the quorum lacked
	// Addresses lists the proxies that were themselves killed or frozen. Their
	// clients' data is checked like any other's, but their waits are not.
	Addresses []uint16
	// InZone lists the proxies of the zone that it struck, if it struck one.
	InZone []uint16
	// Thawed says that those proxies were only frozen, and so owe their clients
	// their connections.
	Thawed bool
	// Replaced counts the workers and keepers that it ended, one at a time. Their proxies owe their clients everything.
	Replaced int
	// Codes lists errors that the fault asks for, such as 57014 for a cancel.
	Codes []string
}

// Served counts reads by the kind of server that answered them.
type Served struct {
	Primary, Replica int
	InZone           int // of both, by a node in the proxy's zone
	// InFault is those between a fault's start and the cluster's healing, when a zone may have no fresh replica.
	InFault, InFaultInZone int
}

// Record is everything known about one run of one load process.
type Record struct {
	Start    time.Time
	Warmup   time.Duration // operations due before it are checked, but not measured
	Length   time.Duration // nothing was due after it
	Sessions int
	// ChecksState says that statements read the sessions' settings back.
	ChecksState bool
	// Watched says that Faults is complete: a proxy not named there stayed up.
	Watched bool

	Hazards []Hazard
	// LeftOut lists the hazards that were asked for, and need PostgreSQL.
	LeftOut []Hazard

	Ops      []Op
	Tickets  []Ticket
	Receipts []Receipt // as clients were shown them
	Heard    []Notification
	Failures map[int64]Failure // by operation
	// WrongState describes, by operation, each reply that showed a setting or a
	// prepared statement other than the session's own.
	WrongState map[int64]string
	Faults     []Fault
	// Problems lists failures outside the promises, such as a node that did not heal.
	Problems []string

	// Served is by the proxies' own counters, which include any other traffic.
	Served Served

	Before map[int32]Truck
	After  Tables
}

// LostProxy reports whether a fault took away the operation's own proxy at some
// time since the session's connection could last have been seen to work.
func (r *Record) LostProxy(op *Op) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool {
		since := op.Due
		if op.Dropped && f.Thawed {
			return false
		}
		if op.Dropped {
			// An idle session learns of its proxy's death only at its next operation.
			since = min(since, op.Alive)
		}
		overlaps := op.Done >= f.Start && since <= f.End
		return overlaps && slices.Contains(f.Addresses, op.Address)
	})
}

// LostProcess reports whether a fault ended a worker or a keeper since the session's connection was last seen to work.
func (r *Record) LostProcess(op *Op) bool {
	return slices.ContainsFunc(r.Faults, func(f Fault) bool { return f.Replaced > 0 && op.Done >= f.Start && min(op.Due, op.Alive) <= f.End })
}

// Provoked reports whether a fault or a hazard asked for the operation's error.
func (r *Record) Provoked(op *Op) bool {
	code := r.Failures[op.ID].Code
	return code == "57014" && op.Hazard.Interrupts() || slices.ContainsFunc(r.Faults, func(f Fault) bool {
		return op.Done >= f.Start && op.Sent <= f.End && slices.Contains(f.Codes, code)
	})
}
