package relay

import (
	"slices"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/route"
)

// A reply from a replica is held until two things are proven.
//
// It is fresh: before the read ran, the replica had replayed every commit that was
// acknowledged when the read arrived (see route.Frontier.MustSee). The primary's
// report of the replica shows that, or a probe ahead of the read. The read may be
// sent before the proof is complete, and runs again if it fails.
//
// It is safe: the quorum has everything that the replica could have shown, since
// a standby shows a commit as soon as it has it. A probe behind the read bounds
// that. So does the primary's flush position after the rows came, more slowly.

// proof is what is known of one attempt at a read on a replica.
type proof struct {
	fresh route.Ticket // its answer is the position that the read must see
	// hopeful is how far a replica must be reported for the read to be sent there
	// without proof. It is zero if the read must wait for proof.
	hopeful  control.LSN
	replayed control.LSN // by the replica before the read ran, at least
	probe    uint32      // the number of the backend's last one ahead of the read
	isFresh  bool
	quorumAt time.Duration // when the quorum was first seen to have the position

	safe  route.Ticket // taken after the latest rows came; zero if none are held
	shown control.LSN  // the most that the whole read can have seen; zero if unknown
}

// askFresh finds out which commits the session's read must see.
func (s *Session) askFresh() {
	r, w := s.r, s.w
	switch {
	case w.missed != 0:
		w.fresh = w.missed
	case r.cfg.SessionConsistency:
		w.fresh = s.floor
	default:
		w.fresh = r.frontier.LazyTicket()
	}
	if _, answered := r.frontier.FreshAt(w.fresh); !answered {
		r.frontier.Ticket()
	}
	// What a replica says of a statement's columns is kept even if the read runs
	// again, so it must have the latest schema.
	schema, known := r.frontier.FreshAt(r.schemaTicket)
	cheap := w.first == nil || w.first.Cost < unstackableCost
	if known && !w.recovered && (cheap || r.frontier.Quiet()) {
		w.hopeful = max(schema, r.frontier.Latest.Safe)
	}
}

// needed returns how far a replica must be reported for the read to be sent
// there now, and false if it is too soon for any.
func (s *Session) needed() (control.LSN, bool) {
	w, frontier := s.w, &s.r.frontier
	fresh, answered := frontier.MustSee(w.fresh)
	if w.hopeful != 0 && (frontier.Quiet() || frontier.Ripe(w.fresh)) && (!answered || w.hopeful < fresh) {
		return w.hopeful, true
	}
	return fresh, answered
}

// startProof comes before the read is sent to a replica's backend.
func (s *Session) startProof(b *Backend) {
	w, frontier := s.w, &s.r.frontier
	w.replayed, _ = frontier.Replayed(b.id.Node)
	w.isFresh = false // it may have been given another replica's backend first
	fresh, answered := frontier.MustSee(w.fresh)
	switch {
	case answered && w.replayed >= fresh:
		s.checkFresh()
	case frontier.Quiet(): // the report will most likely do
	case !b.probes.ahead:
		b.probes.ahead = b.sendProbe()
	}
	w.probe = b.probes.sent
}

// checkFresh settles whether the read is fresh, if the position is known. If the
// replica may have been behind it, the read starts over and the result is false.
func (s *Session) checkFresh() bool {
	r, w := s.r, s.w
	fresh, answered := r.frontier.MustSee(w.fresh)
	if w.isFresh || !answered {
		return true
	}
	w.isFresh = w.replayed >= fresh
	if r.frontier.Learn(w.isFresh, slowestFrontier+r.replicaWait()); w.isFresh {
		return true
	}
	if w.isFresh = onlyCancelled(w.held); w.isFresh {
		return true // a later snapshot would give the same
	}
	r.counters.TooEarly++
	w.missed = w.fresh
	s.rerun()
	return false
}

// heldReply is a session that has rows from a replica.
type heldReply struct {
	s      *Session
	ticket route.Ticket
}

func (h heldReply) valid() bool { return h.s.w != nil && h.s.w.safe == h.ticket }

// awaitSafe holds the session's output until it is proven.
func (s *Session) awaitSafe() {
	if s.w.replica {
		s.r.frontier.Ticket()
	}
	s.hold(s.r.frontier.LazyTicket())
}

// awaitProof is awaitSafe for a read that has had its last reply from b.
func (s *Session) awaitProof(b *Backend) {
	waiting := s.park(forSafe)
	if b.probes.answered == b.probes.sent {
		s.awaitSafe()
		return
	}
	b.probes.behind = append(b.probes.behind, waiting)
	s.hold(s.r.frontier.LazyTicket())
}

func (s *Session) hold(ticket route.Ticket) {
	if ticket != s.w.safe {
		s.w.safe = ticket
		s.r.unsafe = append(s.r.unsafe, heldReply{s, ticket})
		s.r.unsafeFrom.note(s)
	}
}

// releaseSafe gives the clients all the replies that are proven by now.
func (r *Relay) releaseSafe() {
	r.releaseNotifications()
	for i := 0; i < len(r.unsafe); i++ {
		if held := r.unsafe[i]; held.valid() {
			held.s.releaseProven()
		}
	}
	r.unsafe = slices.DeleteFunc(r.unsafe, func(h heldReply) bool { return !h.valid() })
	r.unsafeFrom = sources{}
	for _, held := range r.unsafe {
		r.unsafeFrom.note(held.s)
	}
}

// releaseProven gives the client its held rows, if they are fresh and safe.
func (s *Session) releaseProven() {
	w, frontier := s.w, &s.r.frontier
	if !w.replica {
		s.releaseFromPrimary()
		return
	}
	if !s.checkFresh() || !w.isFresh {
		return
	}
	if !frontier.Safe(w.safe) && (w.shown == 0 || w.shown > frontier.Latest.Safe) {
		return
	}
	if w.safe = 0; w.wait == forSafe {
		s.r.counters.ReplicaReads++
		s.conclude()
	} else if b := s.backend; b != nil && s.deliverPart(b.rest > 0) && s.link.Buffered() <= highWater {
		b.resume()
	}
}

// sources says where the replies came from that have been held since the last answer.
type sources struct{ replica, primary bool }

func (from *sources) note(s *Session) {
	from.replica, from.primary = from.replica || s.w.replica, from.primary || !s.w.replica
}

// awaitsSafe reports whether any reply of a replica is held.
func (r *Relay) awaitsSafe() bool {
	return r.unsafeFrom.replica && slices.ContainsFunc(r.unsafe, heldReply.valid)
}
