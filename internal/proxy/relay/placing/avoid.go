// Package placing decides where a request may run: on a replica or the primary, and alone or beside others on its backend.
//
// A Survey says what the request is, Avoidance what its earlier attempts have ruled out, and a Seat whom it has got
// beside it. Package pool then chooses among the backends that are allowed.
package placing

import (
	"cmp"

	"holdfast/internal/proxy/route"
)

// Reason is something that a transaction has met, and stands for where its attempts may not run from then on.
type Reason uint8

const (
	noReplica Reason = 1 << iota
	noStack
	asWrite // it is sent as one, with a marker, even if it is proved to be a read
	noRead  // it is not even surveyed as one
)

const (
	ReplicasLate     = noReplica // none has caught up in time, or has a backend for it
	ReplicaLost      = noReplica
	ReplicasOutdated = noReplica           // they may lack a change of the schema on which it depends
	FailedBeside     = noReplica | noStack // on a replica or in a stack, perhaps for that reason
	Unfit            = noStack             // its backend would not do, or what it had borrowed there
	Overran          = noStack             // the time or the size of reply that a stack allows
	ChangeComing     = noStack             // of the schema, on which it depends
	ChangeUnderWay   = asWrite | noStack
	MayWrite         = asWrite // a standby has refused it, or its analysis may be outdated
	Misjudged        = noRead  // the survey took it for a read, and was wrong
)

// Avoidance is where the attempts of a transaction may not run, after what the earlier ones met.
type Avoidance struct {
	reasons Reason
	missed  route.Ticket // the proof's, of an attempt that ran on a replica too early or was evicted
	evicted bool         // from behind a slow read
}

// Note adds a reason.
func (a *Avoidance) Note(why Reason) { a.reasons |= why }

// Replicas reports whether it must run on the primary.
func (a *Avoidance) Replicas() bool { return a.reasons&noReplica != 0 }

// Stacks reports whether it must have its backend to itself.
func (a *Avoidance) Stacks() bool { return a.reasons&noStack != 0 }

// Distrusted reports whether it counts as a write.
func (a *Avoidance) Distrusted() bool { return a.reasons&asWrite != 0 }

// trains reports whether it may not run with the requests behind it. A ticket that is already held may be older than theirs.
func (a *Avoidance) trains() bool { return a.missed != 0 || a.reasons&(noReplica|noStack) != 0 }

// NewEpoch lets it try the replicas again. Those that were late for it were waiting for a dead primary.
func (a *Avoidance) NewEpoch() { a.reasons &^= noReplica }

// Missed says that a read starts over. It need see no more than it had to before.
func (a *Avoidance) Missed(ticket route.Ticket) { a.missed = ticket }

// Evicted is Missed for one that was behind a slow read. After the second time it is stacked no more.
func (a *Avoidance) Evicted(ticket route.Ticket) {
	if a.evicted {
		a.reasons |= noStack
	}
	a.evicted, a.missed = true, ticket
}

// TicketOr returns that of an earlier attempt, if one has missed.
func (a *Avoidance) TicketOr(fresh route.Ticket) route.Ticket { return cmp.Or(a.missed, fresh) }

// NextRequest drops that ticket, since the next request must see more.
func (a *Avoidance) NextRequest() { a.missed = 0 }
