package route

import "time"

// A request costs the primary's host as much as several short reads would, so reads must share it. Those that
// only reads want are spaced, and further as more proxies ask, which bounds the fleet's cost. See journal/frontier.md.

const (
	leastReadGap, readGapPerProxy = 750 * time.Microsecond, 250 * time.Microsecond
	// readBurst is how many gaps that were not used can be saved up, so that a light load never waits.
	readBurst = 4
	// worthAGap is how many readers must be yet to come for a whole gap to be worth waiting.
	worthAGap = 16
	// One part in sparedPart of the primary's queueing time makes a gap, of up to mostSpared times the least.
	sparedPart, mostSpared = 8, 5
	// strainedGap is that of a primary with no idle time.
	strainedGap = 5 * time.Millisecond
	// A session counts as a reader for one or two of these.
	readerWindow = 25 * time.Millisecond
)

// Reader lets a session be counted once. It is the last window in which it has read.
type Reader uint16

// readers is the demand for requests that may be spaced.
type readers struct {
	wanted  Ticket
	arrived Ticket // taken when the latest read did
	waiting int
	polling bool
	paidTo  time.Duration // when the last request would have been sent, had there been no bursts

	window          Reader
	windowAt        time.Duration
	count, previous int // of sessions, in this window and the one before
}

// NoteReader counts a session that reads from replicas.
func (f *Frontier) NoteReader(now time.Duration, session *Reader) {
	r := &f.readers
	r.arrived = f.sent + 1
	if age := now - r.windowAt; age >= readerWindow {
		if r.previous = r.count; age >= 2*readerWindow {
			r.previous = 0
		}
		r.window, r.windowAt, r.count = r.window+1, now, 0
	}
	if *session != r.window {
		*session, r.count = r.window, r.count+1
	}
}

// ReadTicket is a Ticket that may wait a little for others to share it.
func (f *Frontier) ReadTicket() Ticket {
	f.readers.wanted = f.LazyTicket()
	return f.readers.wanted
}

// ReadersWait says how many readers wait for the frontier, and whether any does for a position to advance.
func (f *Frontier) ReadersWait(waiting int, polling bool) {
	f.readers.waiting, f.readers.polling = waiting, polling
}

func (f *Frontier) readGap() time.Duration {
	least := leastReadGap + readGapPerProxy*time.Duration(max(1, f.Latest.BusyProxies))
	return min(max(least, f.spared), mostSpared*least, heartbeat/2)
}

// fleetGap is the least time between requests that are not urgent, whoever wants them. It holds a large fleet to about 3,000 a second.
func (f *Frontier) fleetGap() time.Duration {
	const few, perProxy = 3, 400 * time.Microsecond
	return min(perProxy*time.Duration(max(0, f.Latest.BusyProxies-few)), longestPace)
}

// Spare takes the time for which requests queue for the primary, and how short it is of CPU, from 0 to 1. The gaps then grow,
// since the primary needs its CPU more than anybody needs a quick answer. See journal/primary-cpu.md.
func (f *Frontier) Spare(now, queueing time.Duration, strain float64) {
	if queueing != f.queueing {
		f.queueing, f.queuedAt = queueing, now
	} else if now-f.queuedAt > quietAfter {
		queueing = 0 // it is an average over requests, and there have been none
	}
	f.strained = time.Duration(strain * float64(strainedGap))
	f.spared = max(queueing/sparedPart, f.strained)
}

// VisibleGap returns the least time between requests that have the agent read the locks, which costs as much as ten others.
func (f *Frontier) VisibleGap() time.Duration { return min(4*f.spared, heartbeat) }

// readsDueAt returns the earliest time for their next request. A few clients that all wait already would gain nothing by a gap,
// unless it is the primary that holds them back.
func (f *Frontier) readsDueAt() time.Duration {
	r := &f.readers
	all := max(r.count, r.previous)
	toCome := min(max(all-max(1, r.waiting), all/8), worthAGap)
	return r.paidTo + max(f.readGap()*time.Duration(toCome)/worthAGap, min(f.strained, f.readGap()))
}

// payForRequest notes one that is being sent, for whatever reason.
func (f *Frontier) payForRequest(now time.Duration) {
	gap := f.readGap()
	f.readers.paidTo = max(min(f.readers.paidTo+gap, now), now-readBurst*gap)
}
