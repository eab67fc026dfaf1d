// Package proof decides when a read may go to a replica, and when its reply may be given to the client. It also
// knows what each session has seen, which its next statement must see too.
//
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
package proof

import (
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

// SlowestFrontier is the most that a slow frontier adds to the wait for a replica.
const SlowestFrontier = 100 * time.Millisecond

// Read is what is known of one attempt at a read on a replica.
type Read struct {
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
}

// Ticket returns that whose answer the read must see, or zero if none has been taken.
func (p *Read) Ticket() route.Ticket { return p.fresh }

// Ask finds out which commits the read must see. The ticket is that of an earlier attempt, or the session's Floor if only its own commits count.
func (p *Read) Ask(f *route.Frontier, ticket route.Ticket, by *Sight, now time.Duration) {
	p.fresh = ticket
	f.NoteReader(now, &by.reader)
	if _, answered := f.FreshAt(p.fresh); !answered {
		f.ReadTicket()
	}
}

// Hope lets the read be sent before its proof is complete, if a second run would cost little or is unlikely.
// What a replica says of a statement's columns is kept even if the read runs again, so it must have the latest schema.
func (p *Read) Hope(f *route.Frontier, schemaTicket route.Ticket, quick bool) {
	if schema, known := f.FreshAt(schemaTicket); known && (quick || f.Quiet()) {
		p.hopeful = max(schema, f.Latest.Safe)
	}
}

// Diverted says that the read waits for the primary, and may yet be moved to a replica.
func (p *Read) Diverted(f *route.Frontier) {
	if p.fresh == 0 {
		p.fresh = f.LazyTicket()
	}
}

// mustSee returns how far a replica must be for the read, which must not show less than its session has seen.
func (p *Read) mustSee(f *route.Frontier, seen control.LSN) (control.LSN, bool) {
	fresh, answered := f.FreshAt(p.fresh)
	return max(fresh, seen), answered
}

// Needed returns how far a replica must be reported for the read to be sent
// there now, and false if it is too soon for any.
func (p *Read) Needed(f *route.Frontier, seen control.LSN) (control.LSN, bool) {
	fresh, answered := p.mustSee(f, seen)
	if p.hopeful != 0 && (f.Quiet() || f.Ripe(p.fresh)) && (!answered || p.hopeful < fresh) {
		return p.hopeful, true
	}
	return fresh, answered
}

// Late reports whether the read has waited long enough for a replica. The
// wait counts from when the quorum was seen to have what the read must see, and
// only as far as the frontier has had time to show. Otherwise a busy primary, which
// is slow to send its log and to answer, would be sent all the reads as well.
func (p *Read) Late(f *route.Frontier, now, since, patience time.Duration) bool {
	if fresh, answered := f.FreshAt(p.fresh); p.quorumAt == 0 && answered && fresh <= f.Latest.Safe {
		p.quorumAt = max(f.Heard(), since)
	}
	return p.quorumAt != 0 && f.Heard()-p.quorumAt >= patience || now-since >= SlowestFrontier+patience
}

// Start is what must precede a read on a replica's backend.
type Start uint8

const (
	ByReport Start = iota // nothing: the primary's report will most likely do
	ByCheck               // a call of Check, since the report does already
	ByProbe               // a probe
)

// Start comes before the read is sent. reported is the answer of ReportHolds.
func (p *Read) Start(f *route.Frontier, seen control.LSN, node string, reported bool) Start {
	if p.node, p.replayed = node, 0; reported {
		p.replayed, _ = f.Replayed(node)
	}
	switch fresh, answered := p.mustSee(f, seen); {
	case answered && p.replayed >= fresh:
		return ByCheck
	case reported && f.Quiet():
		return ByReport
	}
	return ByProbe
}

// Follows says that the read goes behind all the probes that its backend has been sent.
func (p *Read) Follows(on *Probes, reported bool) {
	p.probe, p.unprovable = on.sent, !reported && !on.ahead
}

// Probed takes a probe's answer, and reports whether that was the last one ahead of the read.
func (p *Read) Probed(at Position) bool {
	if p.probe != at.number {
		return false
	}
	p.replayed = max(p.replayed, at.replayed)
	return true
}

// Freshness is what Check finds.
type Freshness uint8

const (
	NotKnown Freshness = iota
	Fresh
	TooEarly   // the replica may have been behind, so the read must run again
	Unprovable // on that backend, so it must run on the primary
)

// Check settles whether the read is fresh, if the position is known. patience is as for Late.
func (p *Read) Check(f *route.Frontier, seen control.LSN, patience time.Duration) Freshness {
	fresh, answered := p.mustSee(f, seen)
	switch {
	case !answered:
		return NotKnown
	case p.unprovable && fresh > 0:
		return Unprovable
	}
	// One that is no longer listed may have other settings than the primary had when the read arrived.
	_, listed := f.Replayed(p.node)
	if f.Learn(p.replayed >= fresh, SlowestFrontier+patience); listed && p.replayed >= fresh {
		return Fresh
	}
	return TooEarly
}
