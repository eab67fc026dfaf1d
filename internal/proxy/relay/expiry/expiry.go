// Package expiry times the limits that no server can keep for a session, since it has no backend or has not had one throughout.
package expiry

import (
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

// DoomDelay is how long a doomed session may stay idle. A FATAL that comes with
// the previous reply reaches libpq's users as a notice, and not as an error.
const DoomDelay = 250 * time.Millisecond

// The server's Errors for its timeouts.
var (
	ErrIdleTimeout  = failure.New("57P05", "terminating connection due to idle-session timeout")
	ErrIdleInBlock  = failure.New(failure.CodeIdleInBlock, "terminating connection due to idle-in-transaction timeout")
	ErrBlockTimeout = failure.New(failure.CodeBlockTimeout, "terminating connection due to transaction timeout")
)

// Timers is the idle sessions that will end, unless they have work before then. With a timeout for the whole server, that is every idle one.
type Timers[S comparable] struct {
	all  map[S]timer
	next time.Duration
}

type timer struct {
	at    time.Duration
	cause *wire.Error
}

// Doomed is for a session that must end, and has just had its last reply.
func (t *Timers[S]) Doomed(s S, cause *wire.Error, now time.Duration) { t.set(s, now+DoomDelay, cause) }

// Idle is for one with an idle_session_timeout. A new worker leaves a moment to read what came while there was none.
func (t *Timers[S]) Idle(s S, since, timeout, now time.Duration) {
	t.set(s, max(since+timeout, now+min(timeout, DoomDelay)), ErrIdleTimeout)
}

func (t *Timers[S]) set(s S, at time.Duration, cause *wire.Error) {
	if t.all == nil {
		t.all = map[S]timer{}
	}
	t.all[s], t.next = timer{at, cause}, min(t.next, at)
}

// Stop is for one that has work again, or has ended.
func (t *Timers[S]) Stop(s S) { delete(t.all, s) }

// Expire calls end for those whose time is up, and end must stop their timers.
func (t *Timers[S]) Expire(now time.Duration, end func(S, *wire.Error)) {
	if now < t.next {
		return
	}
	t.next = now + time.Hour
	for s, e := range t.all {
		if now >= e.at {
			end(s, e.cause)
		} else {
			t.next = min(t.next, e.at)
		}
	}
	// Among very many, one is always about to expire. This keeps the looks to about 1% of the time.
	t.next = max(t.next, now+time.Duration(len(t.all))*2*time.Microsecond)
}

// Reprieve is the rest of a client's idle time in a block, after its server has ended the backend for that.
type Reprieve struct {
	until   time.Duration
	readyAt time.Duration // when its latest request ended, while the client stays idle
}

// Grant reports whether the server has counted a long hold of the last reply as the client's idleness.
// The client then gets that time back, though the transaction has lost its backend.
func (r *Reprieve) Grant(held, longestHold, readyAt, now time.Duration) bool {
	if held < longestHold/100 {
		return false
	}
	r.until, r.readyAt = now+held, readyAt
	return true
}

// Over reports whether the client has had that time, and no request since.
func (r *Reprieve) Over(readyAt, now time.Duration) bool {
	return r.until != 0 && now >= r.until && readyAt == r.readyAt
}
