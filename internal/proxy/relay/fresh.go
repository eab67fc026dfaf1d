package relay

import (
	"holdfast/internal/proxy/relay/cancels"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/proof"
)

// startProof comes before the read is sent to a replica's backend.
func (s *Session) startProof(b *Backend) {
	r, w := s.r, s.w
	w.schemaThen = s.class.db.OnReplicas()
	reported := b.probes.ReportHolds(b.class.probePause, r.now)
	w.out.Claim.Fresh = false // it may have been given another replica's backend first
	switch w.proof.Start(&r.frontier, r.visibility.Seen(&s.seen), b.id.Node, reported) {
	case proof.ByCheck:
		s.checkFresh()
	case proof.ByProbe:
		if !b.probes.Ahead() && b.sendProbe() {
			b.probes.BeginStack()
		}
	}
	w.proof.Follows(&b.probes, reported)
}

// checkFresh settles whether the read is fresh, if the position is known. If the
// replica may have been behind it, the read starts over and the result is false.
func (s *Session) checkFresh() bool {
	r, w := s.r, s.w
	if w.out.Claim.Fresh {
		return true
	}
	switch w.proof.Check(&r.frontier, r.visibility.Seen(&s.seen), r.replicaWait()) {
	case proof.Fresh:
		w.out.Claim.Fresh = true
	case proof.Unprovable:
		s.rerunAlone()
		return false
	case proof.TooEarly:
		if w.out.Claim.Fresh = cancels.OnlyCancelled(w.out.Bytes()); !w.out.Claim.Fresh { // or a later snapshot would give the same
			r.counters.TooEarly++
			w.avoid.Missed(w.proof.Ticket())
			s.rerun()
			return false
		}
	}
	return true
}

// sendProbe reports whether it has sent one. No segment may be open.
func (b *Backend) sendProbe() bool {
	next, may := b.probes.Next(&b.r.frontier, b.id.Node, b.class.probePause, b.r.now)
	if may {
		b.endSharedSync()
		// Like the messages of a client that has left, these can fail without harm to what follows their Sync.
		e := expect{role: exchange.Client, want: want{reads: exchange.ReplicaPosition, oid: next.Number}}
		if next.Prepare != nil {
			b.sendAlone(next.Prepare, e)
		}
		b.sendAlone(next.Run, e)
	}
	return may
}

// endStack follows the reads that a replica's backend has been sent together.
// While nothing is written a probe saves only one trip to the primary, which is
// worth its cost only if nobody is queued.
func (b *Backend) endStack() {
	b.probes.EndStack()
	last := b.last()
	if last == nil {
		return
	}
	if w := last.w; w.flight.Draining() && !w.flight.Open() && !w.backendBlock.Wrapped() && (len(b.users) == 1 || !b.r.frontier.Quiet()) {
		b.sendProbe()
	}
}

// gotPosition takes the row of a probe.
func (b *Backend) gotPosition(number uint32, msg []byte) {
	at := b.probes.Row(number, msg)
	// A read that runs again leaves the list, so go from the end.
	for i := len(b.users) - 1; i >= 0; i-- {
		if i < len(b.users) && b.users[i].w.proof.Probed(at) {
			b.users[i].checkFresh()
		}
	}
	b.probes.Answered(at)
	shown, isBound := at.Shown()
	if len(b.beforeProbe) > 0 && (!isBound || shown > b.r.frontier.Latest.Safe) {
		b.r.frontier.ReadTicket()
	}
	for _, waiting := range b.beforeProbe {
		if isBound && waiting.valid() {
			waiting.s.w.out.Claim.Shown = shown
			waiting.s.releaseProven()
		}
	}
	clear(b.beforeProbe)
	b.beforeProbe = b.beforeProbe[:0]
}
