package deadline

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

// The checks of a sweep. Each is for one kind of wait, and takes the time since the last sweep.

// Step is what a check asks of the relay.
type Step uint8

const (
	WaitOn     Step = iota
	TimeOut         // the request's deadline has passed
	LeaveQueue      // it has been queued for too long
)

// CheckWait is for a wait for a primary, a replica or a backend. turn is nil unless the request is queued for the last.
func (q Request) CheckWait(elapsed time.Duration, turn *pool.Request) Step {
	c, waited := q.Clock, q.NoteWait(elapsed)
	if due := q.Now - waited + q.HoldLimit(); !q.serving() && (c.due == 0 || due < c.due) {
		c.due = due
	}
	switch {
	case c.due != 0 && q.Now >= c.due:
		return TimeOut
	case turn != nil && q.queuedTooLong(waited+q.timeToRun(turn)):
		return LeaveQueue
	}
	return WaitOn
}

// CheckQueue is for a wait in any queue other than a pool's.
func (q Request) CheckQueue(elapsed time.Duration) Step {
	if q.queuedTooLong(q.NoteWait(elapsed)) {
		return LeaveQueue
	}
	return WaitOn
}

// queuedTooLong takes the total of the waits. Those for a primary do not count
// against QueueTimeout, or one that is shorter than a failover would fail every request.
func (q Request) queuedTooLong(total time.Duration) bool {
	limit := q.JustShortOf(q.Queue)
	return q.Clock.waits.queued >= limit || total >= max(limit, q.HoldLimit())
}

// timeToRun is what a queued request must have left when its turn comes. A queue that moves, and
// is still long, shows a slow server, and would otherwise start every request at its last moment.
func (q Request) timeToRun(turn *pool.Request) time.Duration {
	if q.Clock.waits.queued >= q.LongWait() && turn.StillFor(q.Now) < q.Hold/5 {
		return q.Hold / 5
	}
	return 0
}

// CheckSubscription is for a LISTEN, whose hub has its own waits. It returns the refusal if that takes too long.
func (q Request) CheckSubscription(elapsed time.Duration) *wire.Error {
	switch waited := q.NoteWait(elapsed); {
	case q.serving() && q.queuedTooLong(waited):
		return failure.NoBackend
	case !q.serving() && waited >= q.HoldLimit():
		return q.Clock.Refusal()
	}
	return nil
}

// CheckVerdict is for a wait for the outcome of a commit. owed is as for LimitRecovery.
func (q Request) CheckVerdict(elapsed time.Duration, owed bool) Step {
	// The backend may have been lost under a lease, when the outage's start was not yet known.
	if waited := q.NoteWait(elapsed); q.awaitedInOutage(owed) {
		q.Clock.Shorten(q.Now + q.HoldLimit() - waited)
	}
	if q.Now < q.Clock.due {
		return WaitOn
	}
	return TimeOut
}

// OutageOutlasts reports whether there is no primary, and the request has waited for all of its time.
func (q Request) OutageOutlasts(elapsed time.Duration) bool {
	return !q.serving() && q.NoteWait(elapsed) >= q.HoldLimit()
}

// GivesUpReply reports whether the session stops waiting for a backend whose primary has no lease. It
// leaves the last tenth of its time for a verdict, but first gives a lease that has only lapsed a moment.
func (q Request) GivesUpReply() bool {
	if q.serving() {
		return false
	}
	start, left := max(q.OutageStart(), q.Clock.waits.upTo), q.HoldLimit()-q.Waited()
	return q.Now >= max(start+left-q.Hold/10, q.Frontier.Heard()+q.Hold/25)
}

// CheckReplay is for a replay that waits for its backend. It may meet a lock that its first run did not, and its client cannot know.
func (q Request) CheckReplay(clientWaits bool) Step {
	switch {
	case q.Clock.due == 0:
	case !clientWaits:
		q.Postpone()
	case q.Now >= q.Clock.due:
		return TimeOut
	}
	return WaitOn
}

// SpentInQueues reports whether those have taken all of the request's time.
func (q Request) SpentInQueues() bool {
	c := q.Clock
	return c.waits.request == c.began && c.waits.queued >= q.HoldLimit()
}
