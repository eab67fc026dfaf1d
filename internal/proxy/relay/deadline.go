package relay

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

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

// endTransaction forgets a wait that was brief, or a script of thousands of transactions could not run on a busy pool.
func (w *waits) endTransaction(brief time.Duration) {
	if w.total-w.earlier.total < brief {
		w.waited = w.earlier
	}
	w.earlier = w.waited
}

// preamble is the wait of a request that ran nothing. A driver that prepares and
// then executes makes two requests of one statement, and the limits are on both together.
type preamble struct {
	waited  time.Duration // by the last request, or zero if it was no preamble
	waiting time.Duration // by the present one
	whole   bool          // the present one runs something or has failed, and so is all of its statement
}

// noteMessage follows the client's messages.
func (s *Session) noteMessage(kind byte) {
	if w := s.w; !w.journal.Verifying() && (w.skip || kind == wire.Query || kind == wire.FunctionCall || kind == wire.Execute) {
		s.preamble.whole = true
	}
}

// end follows a request that took that long. One that ran nothing has waited for all of it, if only behind a slow commit. A longer time was a lock's.
func (p *preamble) end(took, longest time.Duration) {
	if took-p.waiting < longest {
		p.waiting = max(p.waiting, took)
	}
	if p.whole {
		p.waiting = 0
	}
	*p = preamble{waited: p.waiting}
}

// waitedToPrepare is what the present request takes over from the last, if it has followed at once.
func (s *Session) waitedToPrepare() time.Duration {
	if began := s.w.began; began == 0 || began-s.readyAt >= s.r.longWait() {
		return 0
	}
	return s.preamble.waited
}

// refusal is for a wait that ends with no primary. A lease that lapses for a moment,
// as a starved proxy's does, must not make overload look like an outage.
func (w waits) refusal() *wire.Error {
	if w.total-w.queued < w.total/10 {
		return failure.NoBackend
	}
	return failure.NoPrimary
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
	if !s.r.serving() { // an outage counts from its start, wherever the request was then
		start := s.outageStart()
		elapsed = max(now-max(start, w.waits.upTo), now-start-w.waits.total)
		w.arrivals.since, w.arrivals.until = w.arrivals.since+elapsed, now
	}
	w.waits.total, w.waits.upTo = min(w.waits.total+elapsed, now-w.began), now
	s.preamble.waiting = w.waits.total
	return s.waitedSoFar()
}

// outageStart is from when an outage counts against the request. A primary is often slow before it fails, so a long outage
// takes in the time that the request had been running. A short one does not, and nor does any for a statement that is long by itself.
func (s *Session) outageStart() time.Duration {
	if r, start := s.r, s.r.frontier.KeptUp(); r.now-start < 2*r.longWait() {
		return max(start, s.w.began)
	}
	return s.longOutageStart()
}

func (s *Session) longOutageStart() time.Duration {
	if start := s.r.frontier.KeptUp(); start-s.w.began >= s.r.cfg.Hold/2 {
		return start
	}
	return s.w.began
}

// waitedSoFar is the total for the present request.
func (s *Session) waitedSoFar() time.Duration {
	before := max(s.waitedToPrepare(), s.waitedBehind()) + s.adopted().waited
	if w := s.w; w.waits.request == w.began {
		return before + w.waits.total
	}
	return before
}

// queuedTooLong takes the total of the waits. Those for a primary do not count
// against QueueTimeout, or one that is shorter than a failover would fail every request.
func (s *Session) queuedTooLong(total time.Duration) bool {
	limit := s.r.justShortOf(s.r.cfg.QueueTimeout)
	return s.w.waits.queued >= limit || total+s.timeToRun() >= max(limit, s.r.holdLimit())
}

// timeToRun is what a queued request must have left when its turn comes. A queue that moves, and
// is still long, shows a slow server, and would otherwise start every request at its last moment.
func (s *Session) timeToRun() time.Duration {
	if r, w := s.r, s.w; w.wait == forBackend && w.waits.queued >= r.longWait() && w.request.StillFor(r.now) < r.cfg.Hold/5 {
		return r.cfg.Hold / 5
	}
	return 0
}

// longWait is one that has used a good part of a request's time.
func (r *Relay) longWait() time.Duration { return r.cfg.Hold / 10 }

func (r *Relay) holdLimit() time.Duration { return r.justShortOf(r.cfg.Hold) }

// holdLeft is how much longer a request that has run may wait. It most likely needs only a moment, and always gets that.
func (s *Session) holdLeft() time.Duration {
	if !s.r.serving() {
		s.noteWait(0)
	}
	return max(s.r.holdLimit()-s.waitedSoFar(), s.r.cfg.Hold/40)
}

// limitRecovery sets the deadline of a session whose backend is gone.
func (s *Session) limitRecovery() {
	r, w := s.r, s.w
	if s.awaitedInOutage() {
		w.due = r.now + r.holdLimit() - s.noteWait(0)
	} else if due := r.now + s.holdLeft(); w.due == 0 || w.began != 0 && due < w.due {
		w.due = due
	}
	if w.heldAt != 0 {
		w.due = min(w.due, s.proofDue())
	}
}

// awaitedInOutage reports whether a client waits for the recovery while there is no primary.
func (s *Session) awaitedInOutage() bool {
	w := s.w
	return !s.r.serving() && w.began != 0 && (w.owed || w.journal.Verifying())
}

// givesUpReplyAt is when a session stops waiting for a backend whose primary has no lease. It
// leaves the last tenth of its time for a verdict, but first gives a lease that has only lapsed a moment.
func (s *Session) givesUpReplyAt() time.Duration {
	r, w := s.r, s.w
	start, left := max(s.outageStart(), w.waits.upTo), r.holdLimit()-s.waitedSoFar()
	return max(start+left-r.cfg.Hold/10, r.frontier.Heard()+r.cfg.Hold/25)
}

// justShortOf is when a refusal is sent, so that it arrives within the limit.
func (r *Relay) justShortOf(limit time.Duration) time.Duration {
	return limit - limit/20 - min(r.starvation.expected(r.now), limit/5)
}

// starvation is the last two times for which the proxy did not run. One alone may be a freeze, which says nothing of the next.
type starvation struct {
	gaps [2]time.Duration
	at   time.Duration // when the latter ended
}

func (s *starvation) note(gap, now time.Duration) {
	if gap < 20*sweepEvery {
		return
	}
	if now-gap-s.at > gap {
		s.gaps[1] = 0
	}
	s.gaps, s.at = [2]time.Duration{s.gaps[1], gap}, now
}

// expected returns how long it may be until the proxy next runs.
func (s *starvation) expected(now time.Duration) time.Duration {
	if gap := min(s.gaps[0], s.gaps[1]); now-s.at < gap {
		return gap
	}
	return 0
}

// checkDeadline refuses the session's request if it has waited too long.
func (s *Session) checkDeadline(elapsed time.Duration) {
	r, w := s.r, s.w
	if w.cancelOwed != 0 && w.cancelOwed == w.began {
		if s.cancel(); s.closed || s.w != w || w.cancelOwed == 0 {
			return
		}
	}
	if s.followWait(elapsed); s.outlastsBlock() {
		return
	}
	if w.heldAt != 0 && (w.wait <= forRoom || w.wait == forSafe) {
		if !r.serving() {
			w.holdFor = min(w.holdFor, max(r.cfg.Hold/40, r.now+r.holdLimit()-s.noteWait(elapsed)-s.heldSince()))
		}
		if r.now >= s.proofDue() {
			s.timedOut()
			return
		}
		if w.wait == forSafe && !w.journal.Verifying() { // a replay has its own limit too
			return
		}
	}
	switch w.wait {
	case forPrimary, forFresh, forBackend, forSafe:
		if r.isPaused(s.class.db) && r.serving() {
			if w.due = r.now + r.holdLimit(); w.wait == forPrimary && !w.started && s.holdsUpPause() {
				s.wake()
			}
			return
		}
		waited := s.noteWait(elapsed)
		if due := r.now - waited + r.holdLimit(); !r.serving() && (w.due == 0 || due < w.due) {
			w.due = due
		}
		switch {
		case w.due != 0 && r.now >= w.due:
			s.timedOut()
		case w.wait == forBackend && s.queuedTooLong(waited):
			s.fail(failure.NoBackend)
		case w.wait == forBackend:
			s.tendRescue()
			s.leaveStalledPool()
		}
	case forVerdict:
		// The backend may have been lost under a lease, when the outage's start was not yet known.
		if waited := s.noteWait(elapsed); s.awaitedInOutage() && !s.judgesInherited() { // a new worker needs time to reach an agent
			w.due = min(w.due, r.now+r.holdLimit()-waited)
		}
		switch {
		case r.now < w.due:
		case s.judgesInherited():
			s.carryOn(s.kept.heir)
		default:
			s.giveUpVerdict()
		}
	case forTask:
		if w.schema.publishing && !r.serving() && s.noteWait(elapsed) >= r.holdLimit() {
			s.acknowledge() // with no primary nobody is judged, and every proxy reads the next one's catalog
		}
	case forNews:
		s.checkNews(elapsed)
	case forHub:
		s.checkSubscription(elapsed)
	case forReplies, forRoom:
		if w.commit.Ending() && w.asked == 0 && !r.serving() {
			s.noteWait(0) // its commit may yet be answered, and more of the request may follow
		}
		// A replay may meet a lock that its first run did not, and its client cannot know.
		switch {
		case s.backend != nil && w.pending > 0 && !r.serving() && r.now >= s.givesUpReplyAt():
			s.backend.lose(nil)
		case w.due == 0 || !w.journal.Verifying():
		case w.clientIdle() || s.client.Buffered() > 0:
			w.due = r.now + r.holdLimit()
		case r.now >= w.due:
			s.fail(failure.NotReplayed(replay.TooSlow))
		}
	case forPin:
		if r.pinWaiters++; s.mayPin() {
			s.wake()
		} else if s.told == nil {
			s.checkLoginWait()
		} else if s.queuedTooLong(s.noteWait(elapsed)) {
			s.wakeToRefuse(failure.TooManyPins)
		} else if !w.started && s.backend != nil && r.now-w.since >= pool.Stall && s.class.Primary.First() != nil {
			s.release() // those who have the pins may need another backend to get on
			w.servedFor = 0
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
		s.refuseSubscription(failure.NoBackend)
	} else if !r.serving() && waited >= r.holdLimit() {
		s.refuseSubscription(s.w.waits.refusal())
	}
}

// clientIdle reports whether the client of a replay is waiting for nothing.
func (w *work) clientIdle() bool {
	return !w.owed && !w.live.script.active && w.live.pos == len(w.journal.In)
}

func (s *Session) timedOut() {
	switch w := s.w; {
	case w.journal.Verifying() && w.clientIdle():
		s.fail(failure.NotReplayed(replay.NoPrimary))
	case w.wait == forBackend && s.r.serving():
		s.fail(failure.NoBackend) // a primary came in time, but its queue was too long
	case w.wait == forSafe && s.r.serving() && w.waits.request == w.began && w.waits.queued >= s.r.holdLimit():
		s.fail(failure.NoBackend) // a queue has left it only a moment for the quorum
	case w.wait == forPrimary && s.r.serving() && w.awaitsExposure():
		s.fail(errNoTurn)
	case !w.started && !w.recovered:
		s.fail(w.waits.refusal())
	default:
		s.fail(failure.NoPrimary)
	}
}
