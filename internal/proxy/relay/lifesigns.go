package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// noteAlive follows the last reply to what a session has sent. For a hub that proves nothing, but no commit before its first LISTEN matters.
func (s *Session) noteAlive() {
	if s.hub == nil {
		s.backend.life.Answered(s.r.now)
	}
	if s.locks.Any() || s.retakes != nil || s.hub != nil && s.pin == 0 {
		s.backend.life.Seen(s.w.tenure.SentAbove(), 0)
	}
}

// pingHolders is part of the sweep.
func (r *Relay) pingHolders() {
	if r.pinned == 0 || !r.serving() {
		return
	}
	for _, b := range r.backends {
		if b.life.Due(r.now, r.frontier.Latest.Safe) {
			b.ping()
		}
	}
}

// ping leaves a block alone, since any message would restart its idle timeout.
func (b *Backend) ping() {
	if len(b.users) != 1 || b.queue.Len() > 0 || b.status != wire.Idle || b.cancels > 0 {
		return
	}
	s := b.users[0]
	if s.w != nil && s.w.started || s.pin != session.AdvisoryLocks && s.pin != session.Channels || s.class.db.Analyzer().Builtin() {
		return
	}
	b.sendPing(s.hub != nil)
}

func (b *Backend) sendPing(hub bool) {
	if msg := b.life.Ping(hub, b.r.now, b.r.frontier.Latest.Safe); msg != nil {
		b.sendAlone(msg, expect{role: exchange.Optional, want: want{reads: exchange.SignOfLife}})
	}
}

// noteHangUp follows the end of the connection.
func (b *Backend) noteHangUp() {
	link, tells := b.link.(interface{ HungUp() bool })
	b.life.HungUp(tells && link.HungUp(), b.State < pool.Closing)
}

// answeredPing takes its ReadyForQuery.
func (b *Backend) answeredPing(sent byte) {
	if len(b.users) != 1 {
		return
	}
	switch s, l := b.users[0], &b.life; {
	case s.hub == nil:
		if l.AnsweredPing(); s.w != nil && s.w.wait == flow.ForNews && !s.listening.AwaitsNews() {
			s.wake()
		}
	case sent == wire.Sync:
		l.Delivering()
		b.notifications.After(func() {
			l.Delivered()
			s.hub.HeardAll()
		})
	case l.AwaitsSignals():
		b.r.world.AwaitSignals(b.id, func(err error) {
			if b.r.tick(); l.Signalled(err) {
				b.ping()
			}
		})
	}
}

// heardFromLocks reports whether the backend that has the session's advisory locks, if it may have any,
// has shown a sign of life within the request. If not, the current step will run again.
func (s *Session) heardFromLocks() bool {
	b := s.backend
	switch {
	case !s.locks.Any() && s.pin&(session.AdvisoryLocks|session.Unnamed) == 0, s.request.PartlyDone():
		return true
	case s.locks.Claim() != nil: // its claim has a time limit
	case b == nil, b.life.AliveAt(s.w.clock.Began()):
		return true
	case b.queue.Len() == 0 && b.cancels == 0:
		b.sendPing(false)
	}
	s.park(flow.ForNews)
	return false
}

// checkSignOfLife is part of the sweep, for a session that waits there.
func (s *Session) checkSignOfLife(elapsed time.Duration) {
	if b := s.backend; b != nil && b.queue.Len() > 0 && s.timing().OutageOutlasts(elapsed) {
		b.lose(nil)
	} else {
		s.wake()
	}
}
