package relay

import (
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/rounds"
	"holdfast/internal/proxy/route"
)

// quarantine is an attempt's wait for the proof of its replies.
type quarantine struct {
	hold     deadline.Hold
	vouch    rounds.Vouch
	released *Backend // on which it finished, if it has
}

// vouching describes the request that is about to be sent, for its round.
func (s *Session) vouching() rounds.Request {
	w, write := s.w, s.w.plan.LoneWrite()
	if w.replica && !s.r.cfg.SessionConsistency { // whose ticket can be older than the read
		return rounds.Request{Arrival: w.proof.Ticket()}
	}
	return rounds.Request{Write: write && s.pin == 0, Later: write && s.r.frontier.Latest.Hold || w.reads.Locks()}
}

// heard notes that output for the client has come from the session's backend.
func (s *Session) heard() {
	w, frontier := s.w, &s.r.frontier
	if w.hold.Heard(); !w.replica {
		s.seen.SawPrimary(&s.r.frontier)
	}
	if w.replica || w.vouch.Owed() || frontier.Holds(s.r.now) {
		w.out.Doubt(frontier.LazyTicket())
	}
}

// mayAnswer reports whether a session that has had all its replies may give them
// to its client. If not, the current step will run again when it may.
func (s *Session) mayAnswer() bool {
	w := s.w
	if s.sendAtRequestEnd() && !s.caughtUp() || w.judgement.Unchecked() && !s.judgedAgain() || !s.basisHolds() || s.awaitsSeal() {
		return false
	}
	if w.out.Unproven() {
		s.awaitProof()
		return false
	}
	if w.executed && !w.replica {
		s.r.traffic.Inside++
	}
	return true
}

// awaitProof stops a session that has had all its replies until they are proven.
func (s *Session) awaitProof() {
	s.park(flow.ForSafe)
	s.askProof()
}

// heldReply is a session that waits for a claim.
type heldReply struct {
	s      *Session
	ticket route.Ticket
}

func (h heldReply) Release()                       { h.s.releaseProven() }
func (h heldReply) Source() (replica, seated bool) { return h.s.w.replica, h.s.backend != nil }
func (h heldReply) Waits() bool                    { return h.s.w != nil && h.s.w.out.Claim.Ticket == h.ticket }

// askProof has releaseProven called once all that the session has heard by now may be proven.
func (s *Session) askProof() {
	r, w := s.r, s.w
	if w.vouch.AskOwed(&r.rounds, &w.commit); !w.hold.Waiting() {
		if w.hold.Begin(s.timing()); !w.replica {
			r.counters.Held++
		}
	}
	if b := w.released; w.replica && b != nil && b.probes.UnderWay() {
		b.beforeProbe = append(b.beforeProbe, waiter{s, s.serial})
	} else if w.replica {
		r.frontier.ReadTicket()
	}
	if claim := &w.out.Claim; claim.Ticket != r.frontier.LazyTicket() {
		claim.Ticket, claim.Replica = r.frontier.LazyTicket(), w.replica
		r.unsafe.Add(heldReply{s, claim.Ticket})
	}
}

// releaseSafe gives the clients all the replies that are proven by now.
func (r *Relay) releaseSafe() {
	r.releaseNotifications()
	r.unsafe.Release()
}

// releaseProven lets the session go on if its claim is proven.
func (s *Session) releaseProven() {
	w, b := s.w, s.backend
	if w.replica && !s.checkFresh() || w.draws.Holds(&s.r.seals) || w.vouch.Awaits(&s.r.rounds, &s.r.frontier, w.out.Claim) {
		return
	}
	shown, proven := w.out.Prove(&s.r.frontier)
	if !proven {
		return
	}
	if w.hold.Proven(s.r.now); w.replica {
		s.r.visibility.SawReplica(&s.seen, shown)
	} else {
		s.seen.SawPrimary(&s.r.frontier) // it may not have been flushed when it came
	}
	if commit.Weigh(&w.commit, &w.out); w.released != nil {
		s.conclude()
		return
	}
	if w.out.Offered() && !s.give() {
		return
	}
	if w.flight.Pending() == 0 || s.client.Buffered() <= highWater {
		b.resume()
	}
	if w.wait == flow.ForSafe {
		s.wake()
	}
}

// IsSafe is route.Showing.Safe, for output of the primary's that no session has.
func (r *Relay) IsSafe(s *route.Showing) bool { return s.Safe(&r.frontier) }
