package deadline

import (
	"time"

	"holdfast/internal/proxy/route"
)

// Request is a session's request at one moment. It is made for one question, and is not kept.
type Request struct {
	Limits
	Now      time.Duration
	Frontier *route.Frontier

	Clock      *Clock
	Client     *Client
	ReadyAt    time.Duration // when the client's last request ended
	Since      time.Duration // when the present wait began
	Adopted    time.Duration // what it had waited under earlier workers
	ForPrimary bool          // the present wait is for a primary or its verdict, and so in no queue
}

func (q Request) serving() bool { return q.Frontier.Live(q.Now) }

// Adopt starts the clock of a request that an earlier worker had. If that was in the middle of it, its messages so far are not seen again.
func (q Request) Adopt(midRequest bool) { q.Clock.began, q.Client.preamble.whole = q.Now, midRequest }

// WaitedToPrepare is what the request takes over from the last, if it has followed at once.
func (q Request) WaitedToPrepare() time.Duration {
	if began := q.Clock.began; began == 0 || began-q.ReadyAt >= q.LongWait() {
		return 0
	}
	return q.Client.preamble.waited
}

// NoteWait counts some time as waited, and returns the total.
func (q Request) NoteWait(elapsed time.Duration) time.Duration {
	c, now := q.Clock, q.Now
	if c.began == 0 { // a replay that no client waits for
		return now - q.Since
	}
	if c.waits.request != c.began {
		c.waits = waits{request: c.began}
	}
	if q.serving() && !q.ForPrimary {
		c.waits.queued = min(c.waits.queued+elapsed, now-c.began)
	}
	if !q.serving() { // an outage counts from its start, wherever the request was then
		start := q.OutageStart()
		elapsed = max(now-max(start, c.waits.upTo), now-start-c.waits.total)
		c.arrivals.since, c.arrivals.until = c.arrivals.since+elapsed, now
	}
	c.waits.total, c.waits.upTo = min(c.waits.total+elapsed, now-c.began), now
	q.Client.preamble.waiting = c.waits.total
	return q.Waited()
}

// OutageStart is from when an outage counts against the request. A primary is often slow before it fails, so a long outage
// takes in the time that the request had been running. A short one does not, and nor does any for a statement that is long by itself.
func (q Request) OutageStart() time.Duration {
	if start := q.Frontier.KeptUp(); q.Now-start < 2*q.LongWait() {
		return max(start, q.Clock.began)
	}
	return q.LongOutageStart()
}

// LongOutageStart is that if the outage turns out to be long.
func (q Request) LongOutageStart() time.Duration {
	if start := q.Frontier.KeptUp(); start-q.Clock.began >= q.Hold/2 {
		return start
	}
	return q.Clock.began
}

// Waited is the total so far.
func (q Request) Waited() time.Duration {
	before := max(q.WaitedToPrepare(), q.Clock.waitedBehind()) + q.Adopted
	if c := q.Clock; c.waits.request == c.began {
		return before + c.waits.total
	}
	return before
}

// Left is how much longer a request that has run may wait. It most likely needs only a moment, and always gets that.
func (q Request) Left() time.Duration {
	if !q.serving() {
		q.NoteWait(0)
	}
	return max(q.HoldLimit()-q.Waited(), q.Hold/40)
}

// BeginWait sets the deadline of a wait for the primary. It returns false if an earlier wait's still stands.
func (q Request) BeginWait() bool {
	if q.Clock.due != 0 {
		return false
	}
	q.Clock.due = q.Now + q.Left()
	return true
}

// Postpone gives the request all of its time again, while it is the operator or the client who keeps it waiting.
func (q Request) Postpone() { q.Clock.due = q.Now + q.HoldLimit() }

// LimitRecovery sets the deadline of a session whose backend is gone. owed says that a reply or a replay is outstanding.
func (q Request) LimitRecovery(owed bool, h *Hold) {
	c := q.Clock
	if q.awaitedInOutage(owed) {
		c.due = q.Now + q.HoldLimit() - q.NoteWait(0)
	} else if due := q.Now + q.Left(); c.due == 0 || c.began != 0 && due < c.due {
		c.due = due
	}
	if h.Waiting() {
		c.due = min(c.due, h.due(q.Frontier))
	}
}

// awaitedInOutage reports whether a client waits for the recovery while there is no primary.
func (q Request) awaitedInOutage(owed bool) bool { return !q.serving() && q.Clock.began != 0 && owed }
