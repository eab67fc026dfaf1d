package relay

import (
	"time"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/shared/wire"
)

// A server's ReadyForQuery says that the session still has its advisory locks, and has been told of everything that was notified.
// The proxy answers some requests itself, and a hub's backend is another connection. So a holder's request ends with a sign of life
// from its backend (lifesigns.go), and a listener's with a round trip of the hub's, which all who are waiting share.

// mayEndRequest reports whether a ReadyForQuery would be true. If not, the session has ended, or the current step will run again.
func (s *Session) mayEndRequest() bool {
	w := s.w
	switch {
	case w.journal.Verifying():
		return true
	case w.RequestFailed():
	case !s.request.PartlyDone() && s.doom.MisleadsBySuccess(): // one that has committed is told so first, since any error would put that in doubt
		s.end(s.doom.Cause())
		return false
	case !s.heardFromLocks():
		return false
	}
	return w.HasBlock() || s.hasNews()
}

// hasNews reports whether the session has all that was notified before it first asked. If not, the current step will run again.
func (s *Session) hasNews() bool {
	return s.listening.HasNews(func() waiter { return s.park(flow.ForNews) })
}

// checkNewsAhead has a commit wait for its statements, and then for the hub. lost is why the session has missed notifications, if it has.
func (w *work) checkNewsAhead(lost *wire.Error) flow.Step {
	switch {
	case w.executed && w.flight.Pending() > 0:
		return flow.WaitUntil(flow.ForReplies)
	case lost != nil:
		return flow.GiveUpWith(lost)
	}
	return flow.WaitUntil(flow.ForNews)
}

// checkListener comes before a commit, which would be acknowledged although notifications are lost. So if some may have been, that is settled first.
func (s *Session) checkListener() flow.Step {
	switch {
	case s.doom.Bereft():
		return s.w.checkNewsAhead(s.doom.Cause())
	case s.listening.InDoubt():
		return s.w.checkNewsAhead(nil)
	}
	return flow.Step{}
}

// listenerOnlyRead reports whether a commit leaves nothing that the end of a listener's session would put in doubt.
func (s *Session) listenerOnlyRead() bool {
	return (s.listening.Any() || s.doom.Bereft()) && s.w.flags&commit.Markable == 0 && !s.w.commit.ByItself()
}

// checkNews limits the wait. A request that has failed goes on without its notifications, and so does a
// commit, which may hold up the hub. Any other has had its effect, so the only true error for it is the session's end.
func (s *Session) checkNews(elapsed time.Duration) {
	r, w, l := s.r, s.w, &s.listening
	if !l.AwaitsNews() {
		s.checkSignOfLife(elapsed)
		return
	}
	waited := r.now - w.since
	overdue := waited >= r.holdLimit() || s.timing().OutageOutlasts(elapsed) && waited >= r.cfg.Hold/40
	switch {
	case w.RequestFailed() && (overdue || !r.serving()), w.started && (overdue || r.serving() && waited >= r.longWait()):
		l.Excuse()
		s.wake()
	case overdue:
		s.missNotifications()
		s.wake()
	}
}
