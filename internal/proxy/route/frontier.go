// Package route keeps track of the primary's frontier: whether its lease is
// live, which replicas are fresh enough for a read, and which replies are safe
// to release. Times are readings of one monotonic clock.
package route

import (
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
)

const (
	heartbeat   = 25 * time.Millisecond  // between requests when nobody waits
	pollGap     = 250 * time.Microsecond // between requests for those who wait on a position
	overlapGap  = 500 * time.Microsecond // the least before a request may follow an unanswered one
	overlaps    = 3                      // requests in one round trip, where that is long
	maxInFlight = control.MostRequests
	longestPace = 8 * time.Millisecond   // between requests for replies that the primary gave
	quietAfter  = 100 * time.Millisecond // without a write
	idleAfter   = 2 * time.Second        // without a write or a ticket

	// longestConfirmGap is as long as the agent of a large fleet rests between samples.
	longestConfirmGap = time.Millisecond
)

// History is how many requests are remembered.
const History = 1024

// Ticket stands for the first frontier request sent after it was taken. Its
// answer was therefore read later than everything known when it was taken.
type Ticket uint64

// Frontier follows the answers of one epoch's primary.
type Frontier struct {
	Latest control.Frontier
	// ExposedAt is the safe position of the latest answer that told of an exposure.
	ExposedAt control.LSN

	leaseEnd time.Duration
	outage   outage
	moved    time.Duration // when Fresh last changed
	used     time.Duration // when a ticket was last taken, roughly
	heard    time.Duration // when the latest answer was asked for
	advanced time.Duration // when Safe last changed
	keptUp   time.Duration // when it last did, or had nothing to catch up with

	sent, replied      Ticket // requests, counted over all connections
	answered           Ticket // the latest request whose answer counts
	wanted             Ticket
	awaited            Ticket // the first request of the wait that is under way
	paced, pacedOpen   bool
	spared, strained   time.Duration // see Spare
	queueing, queuedAt time.Duration
	readers            readers
	sentAt             [History]time.Duration // by ticket
	fresh              [History]control.LSN   // by ticket
	written            [History]control.LSN   // by ticket

	// The quorum may lag by more than the history, so one ticket at a time is followed until it is safe.
	safe, followed Ticket
	followedTo     control.LSN

	roundTrip time.Duration // of a request, smoothed
	lag       time.Duration // from sending a request until its ticket is ripe
	ripe      Ticket
}

// Ticket asks for an answer as soon as possible.
func (f *Frontier) Ticket() Ticket {
	f.wanted, f.used = f.sent+1, f.heard
	return f.wanted
}

// LazyTicket is a Ticket that the next heartbeat will do for.
func (f *Frontier) LazyTicket() Ticket {
	f.used = f.heard
	return f.sent + 1
}

// Pace says whether replies of the primary are held. They get a request each
// round trip, since more would cost the primary more than they save.
// They get fewer while the primary is spared, unless one is of a transaction that is still open.
func (f *Frontier) Pace(held, open bool) { f.paced, f.pacedOpen = held, open }

// Due returns how long from now the next request should be sent. Polling says
// that someone other than a reader waits for a position to advance.
func (f *Frontier) Due(now time.Duration, polling bool) time.Duration {
	forReads := max(f.due(now, f.readers.wanted > f.sent, f.readers.polling), f.readsDueAt()-now)
	due := min(f.due(now, f.wanted > f.sent, polling), forReads)
	if f.wanted > f.sent || f.Latest.Replaying {
		return due
	}
	gap := f.fleetGap()
	if f.confirms() {
		gap = min(gap, longestConfirmGap)
	}
	return max(due, f.sentAt[f.sent%History]+gap-now)
}

// confirms reports whether replies wait for a request that can leave now, though their commits have waited on the server already.
func (f *Frontier) confirms() bool {
	return f.paced && f.Latest.Wary && !f.Latest.Hold && f.sent == f.replied
}

func (f *Frontier) due(now time.Duration, wanted, polling bool) time.Duration {
	inFlight, gap := f.sent-f.replied, heartbeat
	switch {
	case inFlight == maxInFlight:
		return heartbeat
	case wanted && inFlight == 0:
		return 0
	case polling && inFlight == 0, f.confirms():
		gap = min(max(pollGap, f.spared/4), mostSpared*pollGap)
	case polling, wanted:
		// Each request costs the primary's machine, and more would save little time.
		gap = min(max(overlapGap, f.roundTrip/overlaps, min(f.spared/4, mostSpared*pollGap)), heartbeat)
	case f.paced && !f.pacedOpen:
		gap = min(max(overlapGap, f.roundTrip, min(f.spared, f.readGap())), longestPace)
	case f.paced:
		gap = min(max(overlapGap, f.roundTrip), longestPace)
	case inFlight == 0 && f.heard == f.sentAt[f.sent%History] && f.heard-max(f.moved, f.used) > idleAfter && !f.Latest.Hold:
		gap = min(max(heartbeat, f.Latest.Lease/3), 4*heartbeat) // only the lease needs it
	}
	return f.sentAt[f.sent%History] + gap - now
}

// Cause is why a request is sent. How many there are of all but the first kind depends on the clock.
type Cause uint8

const (
	Asked     Cause = iota // somebody has asked for it, or has begun to wait
	Repeat                 // those who waited for the last one still do
	Heartbeat              // nobody has hastened it
)

// Cause returns that of the next request. It must be asked in each turn, to see a wait end.
func (f *Frontier) Cause(polling bool) Cause {
	asked := max(f.wanted, f.readers.wanted) > f.sent
	if !asked && !f.readers.polling && !f.paced && !polling {
		if f.awaited > f.sent || f.sent == f.replied {
			f.awaited = 0
		}
		return Heartbeat
	}
	if asked || f.awaited == 0 || f.awaited > f.sent {
		f.awaited = f.sent + 1
		return Asked
	}
	return Repeat
}

// Sent notes a request. It returns its ticket, and whether that is the first since some read arrived.
func (f *Frontier) Sent(now time.Duration) (t Ticket, forReads bool) {
	f.payForRequest(now)
	f.sent++
	f.sentAt[f.sent%History] = now
	return f.sent, f.readers.arrived == f.sent
}

// Answer takes the reply to the oldest open request, and reports whether it
// counts: it must be of this epoch and under a lease.
func (f *Frontier) Answer(now time.Duration, a *control.Frontier, epoch uint64) bool {
	if f.replied == f.sent {
		return false
	}
	f.replied++
	if a.Epoch != epoch || a.Lease <= 0 {
		return false
	}
	for t := max(f.answered+1, f.replied-min(f.replied, History-1)); t <= f.replied; t++ {
		f.fresh[t%History], f.written[t%History] = a.Fresh, max(a.Fresh, a.Written)
	}
	f.answered, f.heard = f.replied, f.sentAt[f.replied%History]
	f.roundTrip += (min(now-f.heard, 2*f.roundTrip+overlapGap) - f.roundTrip) / 16 // one stall says little
	if !f.Live(now) {
		f.noteLapse(now)
	}
	if f.leaseEnd = f.heard + a.Lease; a.Fresh != f.Latest.Fresh {
		f.moved = f.heard
	}
	if a.Safe != f.Latest.Safe {
		f.advanced = f.heard
	}
	if a.Safe != f.Latest.Safe || a.Safe >= a.Fresh {
		f.keptUp = f.heard
	}
	if f.followedTo <= a.Safe {
		f.safe, f.followed, f.followedTo = f.followed, f.answered, f.written[f.answered%History]
	}
	replicas := append(f.Latest.Replicas[:0], a.Replicas...)
	if f.Latest = *a; a.Demand != 0 {
		f.ExposedAt = a.Safe
	}
	f.Latest.Replicas = replicas
	return true
}

// Disconnected drops the open requests. Their tickets go to the next answer.
func (f *Frontier) Disconnected() { f.replied = f.sent }

// NewEpoch forgets the old primary. Its positions mean nothing in the new
// history, so every ticket taken so far goes to the next answer.
func (f *Frontier) NewEpoch() {
	f.Disconnected()
	f.answered, f.leaseEnd = 0, 0
	f.safe, f.followed, f.followedTo = 0, 0, 0
	f.Latest = control.Frontier{Wary: f.Latest.Wary} // the old primary may still answer
}

// EndLease gives up what is left of it.
func (f *Frontier) EndLease() { f.leaseEnd = 0 }

// Live reports whether no other epoch can have opened by now.
func (f *Frontier) Live(now time.Duration) bool { return now < f.leaseEnd }

// Quiet reports whether the next answer is likely to repeat the latest one.
func (f *Frontier) Quiet() bool { return f.Still() >= quietAfter }

// Still returns for how long nothing is known to have been written.
func (f *Frontier) Still() time.Duration { return f.heard - f.moved }

// Moving reports whether the safe position may be about to advance.
func (f *Frontier) Moving() bool {
	return !f.Quiet() || f.Latest.Safe < max(f.Latest.Fresh, f.Latest.Written)
}

// RoundTrip returns how long a request usually takes.
func (f *Frontier) RoundTrip() time.Duration { return f.roundTrip }

// Heard returns when the primary was last known to be serving.
func (f *Frontier) Heard() time.Duration { return f.heard }

// Advanced returns when the quorum was last known to be making progress.
func (f *Frontier) Advanced() time.Duration { return f.advanced }

// FreshAt returns a position no older than the ticket, once there is one.
func (f *Frontier) FreshAt(t Ticket) (control.LSN, bool) {
	if t > f.answered {
		return 0, false
	}
	return f.fresh[f.slot(t)], true
}

// Safe reports whether the quorum has everything that any server could have
// shown when the ticket was taken. A standby has only what the primary flushed,
// and the primary shows more only while replies are held.
func (f *Frontier) Safe(t Ticket) bool {
	return t <= f.answered && (f.written[f.slot(t)] <= f.Latest.Safe || t <= f.safe)
}

// Outlived reports whether the quorum has some of the log that only the primary can have had when the ticket was taken.
func (f *Frontier) Outlived(t Ticket) bool {
	flushed, answered := f.FreshAt(t)
	return answered && f.Latest.Safe > flushed
}

// Holds reports whether what the primary has said by now may rest on a commit
// that the quorum lacks. Leave to release it at once lasts only as long as the lease.
func (f *Frontier) Holds(now time.Duration) bool {
	return f.Latest.Hold || now >= min(f.leaseEnd, f.heard+commitmode.LongestTrust)
}

// slot is where an answered ticket is remembered, or the oldest that is.
func (f *Frontier) slot(t Ticket) Ticket {
	return max(t, f.answered-min(f.answered, History-1)) % History
}

// Replayed returns how far a replica has come, and whether it may serve reads.
func (f *Frontier) Replayed(name string) (control.LSN, bool) {
	for i := range f.Latest.Replicas {
		if r := &f.Latest.Replicas[i]; r.Name == name {
			return r.Replayed, true
		}
	}
	return 0, false
}
