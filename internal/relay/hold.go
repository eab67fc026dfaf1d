package relay

import (
	"time"

	"holdfast/internal/replay"
	"holdfast/internal/route"
)

// While the frontier says Hold, the primary may show commits that a failover
// would lose. Whatever it says is then unproven, and no client gets it until the
// quorum has all that the primary had written when it arrived. A synchronous
// commit that wrote to the log shows that for its own transaction, and the
// frontier shows it for the rest. A transaction whose backend or epoch ends
// first is recovered as if its unproven replies had never come.

// holdBackUnproven is holdBack for output that costs a wait for the quorum each time some is given.
const holdBackUnproven = 1 << 20

// quarantine is what an attempt has had from the primary, and may not pass on yet.
type quarantine struct {
	unproven route.Ticket  // taken when the latest of it came; zero if there is none
	promised portion       // what the client gets as soon as that is proven
	heldAt   time.Duration // since when the client has waited for the proof; zero if it does not
	holdFor  time.Duration // what was left of its limit then
	released *Backend      // on which it finished, if it has
}

// heard notes that output for the client has come from the session's backend.
func (s *Session) heard() {
	if r := s.r; !s.w.replica && r.frontier.Holds(r.now) {
		s.w.unproven = r.frontier.LazyTicket()
	}
}

// proves reports whether the quorum has every commit that the primary showed when
// the ticket was taken. It has them all by the time that an answer comes without Hold.
func (r *Relay) proves(t route.Ticket) bool {
	_, answered := r.frontier.FreshAt(t)
	return answered && !r.frontier.Latest.Hold || r.frontier.Safe(t)
}

// promise gives the client some output once it is proven. More would put that off.
func (s *Session) promise(p portion) {
	if s.w.promised = p; s.w.pending > 0 {
		s.backend.pause()
	}
	s.askQuorum()
}

// mayAnswer reports whether a session that has had all its replies may give them
// to its client. If not, the current step will run again when it may.
func (s *Session) mayAnswer() bool {
	w := s.w
	if w.unproven != 0 {
		s.awaitQuorum()
		return false
	}
	if w.started && !w.replica {
		s.r.traffic.Inside++
	}
	return true
}

// awaitQuorum stops a session that has had all its replies until they are proven.
func (s *Session) awaitQuorum() {
	s.park(forSafe)
	s.askQuorum()
}

func (s *Session) askQuorum() {
	if s.w.heldAt == 0 {
		s.w.heldAt, s.w.holdFor = s.r.now, s.holdLeft()
		s.r.counters.Held++
	}
	s.awaitSafe()
}

// releaseFromPrimary is releaseProven for the primary's replies.
func (s *Session) releaseFromPrimary() {
	w, b := s.w, s.backend
	if !s.r.proves(w.safe) {
		return
	}
	if w.unproven <= w.safe {
		w.unproven = 0
	}
	if w.safe, w.heldAt = 0, 0; w.released != nil {
		s.conclude()
		return
	}
	if w.promised.size > 0 && !s.give(w.promised) {
		return
	}
	if w.pending == 0 || s.link.Buffered() <= highWater {
		b.resume()
	}
	if w.wait == forSafe {
		s.wake()
	}
}

// outlivedEpoch recovers a session whose held replies can no longer be proven.
func (s *Session) outlivedEpoch() {
	if b := s.w.released; b != nil {
		s.interrupted(b, nil)
	} else {
		s.rerun()
	}
}

// proofDue is when a client that waits for the quorum must be refused. Like a
// commit on the server, it waits for as long as the quorum makes progress.
func (s *Session) proofDue() time.Duration {
	return max(s.w.heldAt, s.r.frontier.Advanced()) + s.w.holdFor
}

// mayHaveActed reports whether a session that waits for the quorum may have done something that lasts.
func (w *work) mayHaveActed() bool {
	return (w.unproven != 0 || w.heldAt != 0) && (w.token != 0 && !w.aborted || w.unjudged)
}

// giveUpProof tells the client that its outcome is unknown.
func (s *Session) giveUpProof() {
	s.r.counters.InDoubt++
	s.r.counters.DoubtUnknown++
	s.freeze()
	s.decide(replay.Unprovable, nil)
}
