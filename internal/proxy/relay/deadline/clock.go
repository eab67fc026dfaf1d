package deadline

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

// Clock is the time of a session's present request.
type Clock struct {
	began    time.Duration // when the request did; zero between requests
	due      time.Duration // when to stop waiting for a primary; zero if not waiting
	waits    waits
	arrivals arrivals
}

// Began returns when the request did, which also names it. It is zero between requests.
func (c *Clock) Began() time.Duration { return c.began }

// Due returns when to stop waiting for a primary, or zero if the session is not waiting.
func (c *Clock) Due() time.Duration { return c.due }

// Awaited notes that a client waits for work that is no request of its own, such as its login or a replay.
func (c *Clock) Awaited(now time.Duration) { c.began = cmp.Or(c.began, now) }

// Answered ends the request.
func (c *Clock) Answered() { c.began = 0 }

// EndWait lifts the deadline. The next wait gets what the earlier ones have left.
func (c *Clock) EndWait() { c.due = 0 }

// WaitUntil begins a wait whose limit an earlier worker's checkpoint has given.
func (c *Clock) WaitUntil(due time.Duration) { c.due = due }

// Shorten brings the end of the wait forward, if it is later.
func (c *Clock) Shorten(due time.Duration) { c.due = min(c.due, due) }

// Waited returns the total of the waits that were last counted.
func (c *Clock) Waited() time.Duration { return c.waits.total }

// waits is how long the proxy has kept a request waiting. It can hold several
// transactions, and pass through several queues, and the limits are on all of them together.
type waits struct {
	request time.Duration // the value of began
	waited
	upTo    time.Duration // when that was last added to
	earlier waited        // the part of its transactions that are over
}

type waited struct {
	total  time.Duration
	queued time.Duration // of that, while there was a primary to serve it
}

// EndTransaction forgets a wait that was brief, or a script of thousands of transactions could not run on a busy pool.
func (c *Clock) EndTransaction(brief time.Duration) {
	w := &c.waits
	if w.total-w.earlier.total < brief {
		w.waited = w.earlier
	}
	w.earlier = w.waited
}

// Refusal is for a wait that ends with no primary. A lease that lapses for a moment,
// as a starved proxy's does, must not make overload look like an outage.
func (c *Clock) Refusal() *wire.Error {
	if w := &c.waits; w.total-w.queued < w.total/10 {
		return failure.NoBackend
	}
	return failure.NoPrimary
}
