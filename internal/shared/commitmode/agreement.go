// Package commitmode decides who waits for the standbys: the server, with a
// backend and its row locks, or the proxies, with only a reply. It has no sockets
// and no clock. Times are readings of a monotonic clock that starts with the agent.
//
// A commit that does not wait is visible before it is safe, so from the first
// such commit until the last is safe, every proxy must hold whatever the primary
// says. Leave not to hold is a lease, which lapses by itself,
// and leave not to wait is a position that the server checks.
package commitmode

import "time"

// Mode is who waits.
type Mode string

// The modes, in the order in which they follow each other.
const (
	Sync    Mode = "sync"    // the server waits, and replies go out at once
	Opening Mode = "opening" // replies are held, but some proxy may not know yet
	Async   Mode = "async"   // replies are held, and commits need not wait
	Closing Mode = "closing" // replies are held until the last such commit is safe
)

const (
	// LongestTrust caps the part of a lease for which a proxy leaves replies
	// unheld. A new agent knows no more than that of its predecessor's leases.
	LongestTrust = time.Second
	// MaxWindow is the most log by which a permit leads the end of the log. An agent
	// relies on its predecessor's having kept to it, so it can never be raised.
	MaxWindow = 4 << 20
)

// Task is work for the agent. It does one at a time.
type Task int

// The tasks. The first opens the mode and the others close it, in this order.
const (
	None Task = iota
	// Record leaves word for a later agent of this epoch that permits may be out.
	Record
	// Expire takes the end of the log past Limit, after which no marker passes the server's check.
	Expire
	// Outwait waits for the transactions that are between their marker and their commit.
	Outwait
	// Barrier puts the whole log on the quorum.
	Barrier
	// Forget takes back what Record has left.
	Forget
)

// Agreement is the mode of one epoch, as its primary's agent keeps it. It is not safe for concurrent use.
type Agreement struct {
	mode  Mode
	next  Task
	limit uint64 // the highest permit

	trusted time.Duration // until when some proxy may leave replies unheld
}

// NewAgreement begins an epoch, or takes it over. recorded says that an earlier
// agent left it with a Record.
func NewAgreement(recorded bool) *Agreement {
	a := &Agreement{mode: Sync, trusted: withDrift(LongestTrust)}
	if recorded {
		a.mode, a.next = Closing, Expire
	}
	return a
}

// withDrift is how long a time may last on a proxy's clock.
func withDrift(d time.Duration) time.Duration { return d + d/32 }

// Request is a proxy's request for the frontier, which the agent could answer with a lease.
type Request struct {
	Lease  time.Duration
	End    uint64 // of the log
	Window uint64 // how far past that it is worth permitting
	// Unheard says that some proxy has not shown that it holds replies. Its clock may have stopped.
	Unheard bool
}

// Answer is the mode's part of a frontier.
type Answer struct {
	Hold       bool
	AsyncBelow uint64
}

// Answer must be called after the request has arrived.
func (a *Agreement) Answer(now time.Duration, r Request) Answer {
	if a.mode == Opening && now >= a.trusted && !r.Unheard {
		a.mode = Async
	}
	switch a.mode {
	case Sync:
		a.trusted = max(a.trusted, now+withDrift(min(r.Lease, LongestTrust)))
		return Answer{}
	case Async:
		a.limit = max(a.limit, r.End+min(r.Window, MaxWindow))
		return Answer{Hold: true, AsyncBelow: a.limit}
	}
	return Answer{Hold: true}
}

// Next returns what to do, given whether the mode would pay. A task that is not
// reported as Done is given again, if it is still of use.
func (a *Agreement) Next(wanted bool) Task {
	switch {
	case !wanted:
		a.close()
	case a.mode == Sync && a.next == None:
		a.next = Record
	}
	return a.next
}

// Done notes that the task has succeeded.
func (a *Agreement) Done(task Task) {
	if task != a.next {
		return // it was called off
	}
	switch task {
	case Record:
		a.mode, a.next = Opening, None
	case Barrier:
		a.mode, a.next = Sync, Forget
	case Forget:
		a.next = None
	default:
		a.next++
	}
}

func (a *Agreement) close() {
	switch {
	case a.mode == Async:
		a.mode, a.next = Closing, Expire
	case a.mode == Opening, a.next == Record: // no permit is out
		a.mode, a.next = Sync, Forget
	}
}

// Mode returns the mode.
func (a *Agreement) Mode() Mode { return a.mode }

// Limit returns the position for Expire, given the present end of the log.
func (a *Agreement) Limit(end uint64) uint64 {
	if a.limit == 0 { // the permits are an earlier agent's
		a.limit = end + MaxWindow
	}
	return a.limit
}
