package relay

import (
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// doomDelay is how long a doomed session may stay idle. A FATAL that comes with
// the previous reply reaches libpq's users as a notice, and not as an error.
const doomDelay = 250 * time.Millisecond

var (
	errIdleTimeout  = failure.New("57P05", "terminating connection due to idle-session timeout")
	errIdleInBlock  = failure.New(failure.CodeIdleInBlock, "terminating connection due to idle-in-transaction timeout")
	errBlockTimeout = failure.New(failure.CodeBlockTimeout, "terminating connection due to transaction timeout")
)

// expiry is the end of a session, unless it has work before then.
type expiry struct {
	at    time.Duration
	cause *wire.Error
}

// becameIdle runs when the session has nothing to do and is outside a transaction.
func (s *Session) becameIdle() {
	if s.serves != nil {
		return
	}
	r := s.r
	s.notify()
	r.movers.Idle(s)
	switch {
	case s.request.UnderWay() || s.hub != nil:
	case s.r.orders.Drains(s.key):
		s.end(failure.Shutdown)
	case s.doom.Cause() != nil:
		s.expireIn(doomDelay, s.doom.Cause())
	case s.settings.Len() > 0 && s.eagerSettings().IdleTimeout > 0:
		// A new worker leaves a moment to read what came while there was none.
		s.expireIn(max(s.kept.IdleFrom(r.now)+s.eager.IdleTimeout-r.now, min(s.eager.IdleTimeout, doomDelay)), errIdleTimeout)
	}
}

func (s *Session) expireIn(limit time.Duration, cause *wire.Error) {
	r := s.r
	r.expiring[s], r.nextExpiry = expiry{r.now + limit, cause}, min(r.nextExpiry, r.now+limit)
}

// expire ends the sessions whose time is up. With a timeout for the whole server, every idle one has an expiry.
func (r *Relay) expire() {
	if r.now < r.nextExpiry {
		return
	}
	r.nextExpiry = r.now + time.Hour
	for s, e := range r.expiring {
		if r.now >= e.at {
			s.end(e.cause)
		} else {
			r.nextExpiry = min(r.nextExpiry, e.at)
		}
	}
	// Among very many, one is always about to expire. This keeps the looks to about 1% of the time.
	r.nextExpiry = max(r.nextExpiry, r.now+time.Duration(len(r.expiring))*2*time.Microsecond)
}

// outlastsBlock ends a session whose block has passed a limit that no server is
// keeping, or keeps from a later start, and reports whether it has.
func (s *Session) outlastsBlock() bool {
	w, now := s.w, s.r.now
	passed := func(name string, since time.Duration) bool {
		limit := s.class.logins.Timeout(&s.settings, name)
		return limit > 0 && now-since >= limit && !w.delta.Settled(name)
	}
	switch {
	case !w.HasBlock() || w.wait != flow.ForInput && w.wait != flow.ForReplies || w.commit.Ending() || !w.commit.Covered():
	case !w.started && !s.request.UnderWay() && passed(control.IdleInBlockTimeout, s.kept.IdleFrom(w.since)),
		w.reprieve.until != 0 && now >= w.reprieve.until && !s.request.UnderWay() && s.readyAt == w.reprieve.readyAt:
		s.end(errIdleInBlock)
	case w.Status() != wire.Failed && w.blockAt != 0 && !w.doubts.Opaque() && passed(control.TransactionTimeout, w.blockAt):
		s.end(errBlockTimeout)
	}
	return s.closed
}

// reprieve is the rest of a client's idle time in a block, after its server has ended the backend for that.
type reprieve struct {
	until   time.Duration
	readyAt time.Duration // as in Session, while the client stays idle
}

// postponesIdleTimeout reports whether the server has counted a long hold of the last reply as the client's idleness.
// The client then gets that time back, though the transaction has lost its backend.
func (s *Session) postponesIdleTimeout() bool {
	w := s.w
	if w.hold.Last() < s.r.cfg.Hold/100 {
		return false
	}
	w.reprieve = reprieve{s.r.now + w.hold.Last(), s.readyAt}
	return true
}

// startBlockClock notes the start of a block, which a replay does not move. It has an age if an earlier worker has begun it.
func (s *Session) startBlockClock(age time.Duration) {
	if !s.w.journal.Verifying() {
		s.w.blockAt = s.r.now - age
	}
}
