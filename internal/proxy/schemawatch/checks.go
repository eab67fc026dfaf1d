package schemawatch

import (
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

// Check numbers a backend's checks, from 1.
type Check uint64

// Checks is what one backend's checks have shown.
type Checks struct {
	sent, ended, answered Check // one that is skipped or fails ends unanswered
	failing               Check // the latest of those that fail their transaction if they find an invalidation
	invalidated           Check // the latest that found one, or is taken to have
	failures              int
	failedLast            bool

	needed Refresh // the first that began after the last invalidation; zero before the first check

	// A replica can show a commit before the primary does, so that refresh must wait for the ticket's position.
	ticket   route.Ticket
	position control.LSN
	until    time.Duration
}

// Next returns the first check that has yet to be sent.
func (c *Checks) Next() Check { return c.sent + 1 }

// Send counts a check. A failing one fails its transaction if it finds an invalidation.
func (c *Checks) Send(failing bool) {
	if c.sent++; failing {
		c.failing = c.sent
	}
}

// Sent reports whether that check has been sent.
func (c *Checks) Sent(n Check) bool { return n <= c.sent }

// Pending reports whether it has been sent, and has not ended.
func (c *Checks) Pending(n Check) bool { return c.ended < n && n <= c.sent }

// Answered reports whether it or a later one has given its row.
func (c *Checks) Answered(n Check) bool { return n <= c.answered }

// Fails reports whether it is the latest failing one.
func (c *Checks) Fails(n Check) bool { return n == c.failing }

// Invalidated reports whether it or a later one has found an invalidation, or is taken to have.
func (c *Checks) Invalidated(n Check) bool { return n <= c.invalidated }

// Answer ends the oldest open check, which has given its row.
func (c *Checks) Answer() {
	c.ended++
	c.answered, c.failedLast = c.ended, false
}

// Miss ends the oldest open check, which was skipped or, if it ran, has failed.
func (c *Checks) Miss(ran bool) {
	if c.ended++; ran {
		c.failures, c.failedLast = c.failures+1, true
	}
}

// Failures counts the checks that have failed.
func (c *Checks) Failures() int { return c.failures }

// Settled reports whether a check has been answered since the last one failed, or since the login.
func (c *Checks) Settled() bool { return c.answered > 0 && !c.failedLast }

// Invalidate says that the backend has had an invalidation, or may have, by the last check to end or by check n if that is later.
// next is the database's next refresh.
func (c *Checks) Invalidate(n Check, next Refresh) {
	c.invalidated, c.needed = max(c.invalidated, c.ended, n), next
}

// Needed returns the earliest refresh that can cover the backend's statements, and false if that is not known yet.
func (c *Checks) Needed() (Refresh, bool) { return c.needed, c.needed != 0 && c.ticket == 0 }

// AwaitPrimary follows Invalidate on a replica. The refresh then counts only once the primary shows the ticket's position.
// Nobody should wait for that beyond until, since the commit may be stuck.
func (c *Checks) AwaitPrimary(ticket route.Ticket, until time.Duration) {
	c.ticket, c.position, c.until = ticket, 0, until
}

// AwaitsPrimary reports whether that has yet to happen, as far as WorthWaiting has seen.
func (c *Checks) AwaitsPrimary() bool { return c.ticket != 0 }

// WorthWaiting takes the position that the primary is known to show, and reports whether a statement should wait for it to advance.
func (c *Checks) WorthWaiting(frontier *route.Frontier, visible control.LSN, next Refresh, now time.Duration) bool {
	if c.ticket == 0 {
		return false
	}
	if c.position == 0 || frontier.Latest.Fresh < c.position { // as after a failover
		c.position, _ = frontier.FreshAt(c.ticket)
	}
	if c.position == 0 || visible < c.position {
		return now < c.until
	}
	c.ticket, c.needed = 0, next
	return false
}
