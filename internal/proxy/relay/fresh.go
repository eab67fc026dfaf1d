package relay

import (
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/control"
)

// A reply from a replica is held until two things are proven.
//
// It is fresh: before the read ran, the replica had replayed every commit that was
// acknowledged when the read arrived. The primary's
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
	node     string        // the replica
	replayed control.LSN   // by it before the read ran, at least
	probe    uint32        // the number of the backend's last one ahead of the read
	quorumAt time.Duration // when the quorum was first seen to have the position
	// unprovable says that neither a report nor a probe can speak for its backend yet.
	unprovable bool
	schemaThen schemawatch.State // what every replica had when the read was sent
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
	r.frontier.NoteReader(r.now, &s.reader)
	if _, answered := r.frontier.FreshAt(w.fresh); !answered {
		r.frontier.ReadTicket()
	}
	// What a replica says of a statement's columns is kept even if the read runs
	// again, so it must have the latest schema.
	schema, known := r.frontier.FreshAt(r.catalogs.Ticket())
	if known && !w.recovered && (w.shape.Quick() || r.frontier.Quiet()) {
		w.hopeful = max(schema, r.frontier.Latest.Safe)
	}
}

// needed returns how far a replica must be reported for the read to be sent
// there now, and false if it is too soon for any.
func (s *Session) needed() (control.LSN, bool) {
	w, frontier := s.w, &s.r.frontier
	fresh, answered := s.mustSee()
	if w.hopeful != 0 && (frontier.Quiet() || frontier.Ripe(w.fresh)) && (!answered || w.hopeful < fresh) {
		return w.hopeful, true
	}
	return fresh, answered
}

// startProof comes before the read is sent to a replica's backend.
func (s *Session) startProof(b *Backend) {
	w, frontier := s.w, &s.r.frontier
	w.node, w.schemaThen = b.id.Node, s.class.db.OnReplicas()
	reported := b.reportHolds()
	if w.replayed = 0; reported {
		w.replayed, _ = frontier.Replayed(w.node)
	}
	w.out.Claim.Fresh = false // it may have been given another replica's backend first
	fresh, answered := s.mustSee()
	switch {
	case answered && w.replayed >= fresh:
		s.checkFresh()
	case reported && frontier.Quiet(): // the report will most likely do
	case !b.probes.ahead:
		b.probes.ahead = b.sendProbe()
	}
	w.probe, w.unprovable = b.probes.sent, !reported && !b.probes.ahead
}

// checkFresh settles whether the read is fresh, if the position is known. If the
// replica may have been behind it, the read starts over and the result is false.
func (s *Session) checkFresh() bool {
	r, w := s.r, s.w
	fresh, answered := s.mustSee()
	if w.out.Claim.Fresh || !answered {
		return true
	}
	// One that is no longer listed may have other settings than the primary had when the read arrived.
	_, listed := r.frontier.Replayed(w.node)
	if w.unprovable && fresh > 0 {
		s.rerunAlone()
		return false
	}
	w.out.Claim.Fresh = listed && w.replayed >= fresh
	if r.frontier.Learn(w.replayed >= fresh, slowestFrontier+r.replicaWait()); w.out.Claim.Fresh {
		return true
	}
	if w.out.Claim.Fresh = onlyCancelled(w.out.Bytes()); w.out.Claim.Fresh {
		return true // a later snapshot would give the same
	}
	r.counters.TooEarly++
	w.missed = w.fresh
	s.rerun()
	return false
}

// awaitsProbe reports whether a probe is under way behind a read that is over, and then has it told of the answer.
func (s *Session) awaitsProbe() bool {
	b := s.w.released
	if b == nil || b.probes.answered == b.probes.sent {
		return false
	}
	b.probes.behind = append(b.probes.behind, waiter{s, s.serial})
	return true
}
