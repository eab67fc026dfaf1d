package relay

import (
	"time"

	"holdfast/internal/proxy/relay/expiry"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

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
		r.expiring.Doomed(s, s.doom.Cause(), r.now)
	case s.settings.Len() > 0 && s.eagerSettings().IdleTimeout > 0:
		r.expiring.Idle(s, s.kept.IdleFrom(r.now), s.eager.IdleTimeout, r.now)
	}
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
		w.reprieve.Over(s.readyAt, now) && !s.request.UnderWay():
		s.end(expiry.ErrIdleInBlock)
	case w.Status() != wire.Failed && w.blockAt != 0 && !w.doubts.Opaque() && passed(control.TransactionTimeout, w.blockAt):
		s.end(expiry.ErrBlockTimeout)
	}
	return s.closed
}

// startBlockClock notes the start of a block, which a replay does not move. An earlier worker may have begun it.
func (w *work) startBlockClock(at time.Duration) {
	if !w.journal.Verifying() {
		w.blockAt = at
	}
}
