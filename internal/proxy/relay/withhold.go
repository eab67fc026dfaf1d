package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
)

// A reply that is held for a claim anyway waits there for its round too. Any other that is quicker than its round
// is left unread, so that to all the other rules it is still on the network. It is read before its connection or its epoch ends.

// withheld is the primary's input on one backend that waits for a round.
type withheld struct {
	round  control.Round // of the latest request that the backend was sent
	input  []byte
	pieces []withheldPiece
	paused bool // the backend, for that
	closed bool // the connection has ended behind it
}

type withheldPiece struct {
	size  int
	round control.Round
}

// askRound comes before a request is sent to the session's backend. A single write whose reply will be held goes without:
// the quorum cannot have its commit if a later epoch has begun. It gets a round only if it turns out to commit nothing.
func (s *Session) askRound() {
	if s.w.owesRound = s.w.lone && s.r.frontier.Latest.Hold; s.w.owesRound {
		return
	}
	s.w.vouchedBy = s.r.rounds.ask()
	s.backend.withheld.round = s.w.vouchedBy
}

// askOwedRound comes when such a write's replies begin to wait for their proof.
func (s *Session) askOwedRound() {
	if w := s.w; w.owesRound && (!w.commit.Logged || w.commit.Phase() != replay.Confirmed) {
		w.vouchedBy = s.r.rounds.ask()
	}
}

// awaitsRound reports whether a held reply must go on waiting for its round.
func (s *Session) awaitsRound() bool {
	r := s.r
	if r.rounds.stands(s.w.vouchedBy) {
		return false
	}
	_, proven := r.frontier.Proves(s.w.out.Claim)
	r.rounds.awaited = r.rounds.awaited || proven
	return true
}

func (b *Backend) mayRead(round control.Round) bool {
	r := b.r
	return r.rounds.stands(round) || b.replica || b.State >= pool.Closing || r.frontier.Holds(r.now)
}

// withhold keeps input that may not be read yet, and reports whether it has.
func (b *Backend) withhold(p []byte) bool {
	h := &b.withheld
	if len(h.pieces) == 0 {
		if b.mayRead(h.round) {
			return false
		}
		b.r.rounds.withholding = append(b.r.rounds.withholding, b)
	}
	h.input, h.pieces = append(h.input, p...), append(h.pieces, withheldPiece{len(p), h.round})
	if len(h.input) >= holdBack && !b.paused {
		h.paused = true
		b.pause()
	}
	return true
}

// readWithheld reads what it may, and reports whether that was all.
func (b *Backend) readWithheld() bool {
	h := &b.withheld
	size, n := 0, 0
	for ; n < len(h.pieces) && b.mayRead(h.pieces[n].round); n++ {
		size += h.pieces[n].size
	}
	if n == 0 {
		return false
	}
	if h.paused {
		h.paused = false
		b.resume()
	}
	b.read(h.input[:size])
	h.input, h.pieces = slices.Delete(h.input, 0, size), slices.Delete(h.pieces, 0, n)
	if len(h.pieces) > 0 {
		return false
	}
	if h.input = small(h.input); h.closed {
		b.Closed()
	}
	return true
}

// releaseConfirmed lets through all that has waited for a round, if it need not any more.
func (r *Relay) releaseConfirmed() {
	q := &r.rounds
	q.withholding = slices.DeleteFunc(q.withholding, (*Backend).readWithheld)
	if q.awaited {
		q.awaited = false
		r.releaseSafe()
	}
}

// readAllWithheld comes before an epoch ends. A reply may be that of a commit which survives, and cannot be had again.
// Without a lease it is read and held, as if it had come just after that had run out.
func (r *Relay) readAllWithheld() {
	if len(r.rounds.withholding) > 0 {
		r.frontier.EndLease()
		r.releaseConfirmed()
	}
}
