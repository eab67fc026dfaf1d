package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/shared/control"
)

func (b *Backend) mayRead(round control.Round) bool {
	r := b.r
	return r.rounds.Stands(round) || b.replica || b.State >= pool.Closing || r.frontier.Holds(r.now)
}

// withhold keeps input that may not be read yet, and reports whether it has.
func (b *Backend) withhold(p []byte) bool {
	if b.withheld.Empty() {
		if b.mayRead(b.withheld.Round()) {
			return false
		}
		b.r.withholding = append(b.r.withholding, b)
	}
	if b.withheld.Keep(p, pacing.HoldBack, b.paused) {
		b.pause()
	}
	return true
}

// readWithheld reads what it may, and reports whether that was all.
func (b *Backend) readWithheld() bool {
	all, closed := b.withheld.Release(b.mayRead, func(p []byte, resume bool) {
		if resume {
			b.resume()
		}
		b.read(p)
	})
	if closed {
		b.Closed()
	}
	return all
}

// releaseConfirmed lets through all that has waited for a round, if it need not any more.
func (r *Relay) releaseConfirmed() {
	if r.withholding = slices.DeleteFunc(r.withholding, (*Backend).readWithheld); r.rounds.TakeAwaited() {
		r.releaseSafe()
	}
}

// sendRound sends one if that is due, and returns the time to the next.
func (r *Relay) sendRound() time.Duration {
	next, isNew := r.rounds.Send(r.now)
	if isNew {
		r.counters.Rounds++
	}
	return next
}

// readAllWithheld comes before an epoch ends. A reply may be that of a commit which survives, and cannot be had again.
// Without a lease it is read and held, as if it had come just after that had run out.
func (r *Relay) readAllWithheld() {
	if len(r.withholding) > 0 {
		r.frontier.EndLease()
		r.releaseConfirmed()
	}
}
