package relay

import (
	"time"

	"holdfast/internal/wire"
)

// waits is how long the proxy has kept a transaction waiting in one request. A
// read can pass through several queues, and the limits are on all of them together.
type waits struct {
	request time.Duration // the value of began
	total   time.Duration
	queued  time.Duration // of that, while there was a primary to serve it
}

// refusal is for a wait that ends with no primary. A lease that lapses for a moment,
// as a starved proxy's does, must not make overload look like an outage.
func (w waits) refusal() *wire.Error {
	if w.total-w.queued < w.total/10 {
		return errNoBackend
	}
	return errNoPrimary
}

// noteWait counts some time as waited, and returns the total.
func (s *Session) noteWait(elapsed time.Duration) time.Duration {
	w, now := s.w, s.r.now
	if w.began == 0 { // a replay that no client waits for
		return now - w.since
	}
	if w.waits.request != w.began {
		w.waits = waits{request: w.began}
	}
	if s.r.serving() && w.wait != forPrimary && w.wait != forVerdict {
		w.waits.queued = min(w.waits.queued+elapsed, now-w.began)
	}
	w.waits.total = min(w.waits.total+elapsed, now-w.began)
	return w.waits.total
}

// waitedSoFar is the total for the present request.
func (w *work) waitedSoFar() time.Duration {
	if w.waits.request != w.began {
		return 0
	}
	return w.waits.total
}

// queuedTooLong takes the total of the waits. Those for a primary do not count
// against QueueTimeout, or one that is shorter than a failover would fail every request.
func (s *Session) queuedTooLong(total time.Duration) bool {
	limit := justShortOf(s.r.cfg.QueueTimeout)
	return s.w.waits.queued >= limit || total >= max(limit, s.r.holdLimit())
}

func (r *Relay) holdLimit() time.Duration { return justShortOf(r.cfg.Hold) }

// holdLeft is how much longer a request that has run may wait. It most likely needs only a moment, and always gets that.
func (s *Session) holdLeft() time.Duration {
	return max(s.r.holdLimit()-s.w.waitedSoFar(), s.r.cfg.Hold/40)
}

// limitRecovery sets the deadline of a session whose backend is gone.
func (s *Session) limitRecovery() {
	r, w := s.r, s.w
	if w.owed && !r.serving() && w.began != 0 {
		w.due = r.now + r.holdLimit() - s.noteWait(r.now-r.frontier.Heard())
	} else if w.due == 0 {
		w.due = r.now + s.holdLeft()
	}
	if w.heldAt != 0 {
		w.due = min(w.due, s.proofDue())
	}
}

// justShortOf is when a refusal is sent, so that it arrives within the limit.
func justShortOf(limit time.Duration) time.Duration { return limit - limit/20 }

// checkDeadline refuses the session's request if it has waited too long.
func (s *Session) checkDeadline(elapsed time.Duration) {
	r, w := s.r, s.w
	if w.cancelOwed != 0 && w.cancelOwed == w.began {
		s.cancel()
		return
	}
	if w.heldAt != 0 && (w.wait <= forRoom || w.wait == forSafe) {
		if r.now >= s.proofDue() {
			s.timedOut()
			return
		}
		if w.wait == forSafe && !w.digests.Verifying() { // a replay has its own limit too
			return
		}
	}
	switch w.wait {
	case forPrimary, forFresh, forBackend, forSafe:
		if r.isPaused(s.class.db) && r.serving() {
			w.due = r.now + r.holdLimit()
			return
		}
		waited := s.noteWait(elapsed)
		switch due := r.now - waited + r.holdLimit(); {
		case !r.serving() && (w.due == 0 || due < w.due):
			w.due = due
		case w.due == 0 && w.wait == forSafe:
			w.due = max(due, w.since+r.cfg.Hold/40) // it has run, and most likely needs only a moment
		}
		switch {
		case w.due != 0 && r.now >= w.due:
			s.timedOut()
		case w.wait == forBackend && s.queuedTooLong(waited):
			s.fail(errNoBackend)
		case w.wait == forBackend:
			s.leaveStalledPool()
		}
	case forVerdict: // which has its own limit
		s.noteWait(elapsed)
	case forHub:
		s.checkSubscription(elapsed)
	case forReplies, forRoom:
		// A replay may meet a lock that its first run did not, and its client cannot know.
		switch {
		case s.backend != nil && w.pending > 0 && !r.serving() && r.now >= r.frontier.Heard()+max(s.holdLeft(), r.cfg.Hold/25):
			s.backend.lose(nil) // it has queued for so long that it cannot wait for abandonSilentPrimary
		case w.due == 0 || !w.digests.Verifying():
		case w.clientIdle() || s.link.Buffered() > 0:
			w.due = r.now + r.holdLimit()
		case r.now >= w.due:
			s.fail(errNotReplayed("its replay did not finish in time"))
		}
	case forPin:
		if r.pinWaiters++; s.mayPin() {
			s.wake()
		} else if s.queuedTooLong(s.noteWait(elapsed)) {
			s.wakeToRefuse(errTooManyPins)
		}
	}
}

// checkSubscription refuses a LISTEN whose hub, with its own waits, takes too long.
func (s *Session) checkSubscription(elapsed time.Duration) {
	r := s.r
	if r.isPaused(s.class.db) && r.serving() {
		return
	}
	if waited := s.noteWait(elapsed); r.serving() && s.queuedTooLong(waited) {
		s.refuseSubscription(errNoBackend)
	} else if !r.serving() && waited >= r.holdLimit() {
		s.refuseSubscription(s.w.waits.refusal())
	}
}

// clientIdle reports whether the client of a replay is waiting for nothing.
func (w *work) clientIdle() bool { return !w.owed && !w.live.script.active && w.live.pos == len(w.in) }

func (s *Session) timedOut() {
	switch w := s.w; {
	case w.mayHaveActed():
		s.giveUpProof()
	case w.digests.Verifying() && w.clientIdle():
		s.fail(errNotReplayed("no primary was available in time"))
	case w.wait == forBackend && s.r.serving():
		s.fail(errNoBackend) // a primary came in time, but its queue was too long
	case !w.started && !w.recovered:
		s.fail(w.waits.refusal())
	default:
		s.fail(errNoPrimary)
	}
}
