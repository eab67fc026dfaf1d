package route

import (
	"math"
	"slices"
	"time"

	"holdfast/internal/control"
)

// The primary's flush position is more than a read needs: a busy primary takes
// long to get it to the standbys. But a commit is acknowledged only once a quorum
// has flushed it. So none is above the highest position that a quorum may have,
// by answers that the standbys gave after the read arrived.

const (
	// Asking pays when the frontier's round trip is this long, and this long for each standby.
	witnessFrom     = 3 * time.Millisecond
	witnessFromEach = 600 * time.Microsecond
	// Standbys that are no quicker than the primary are asked with only one request in so many.
	witnessRarely = 32
	// witnessHistory is how many of a witness's answers are kept. A later one will always do.
	witnessHistory = 64

	unknown control.LSN = math.MaxUint64
)

// Witness is what one WAL receiver of a standby has said of itself.
type Witness struct {
	Name string

	answered     Ticket
	acknowledged [witnessHistory]control.LSN // by ticket
}

// witnesses is what the standbys have said in one epoch.
type witnesses struct {
	all       []*Witness
	since     Ticket        // taken after the latest of them first answered
	roundTrip time.Duration // smoothed
	sorted    []control.LSN

	memoFor Ticket // of the latest call of MustSee; zero if there is news since
	memo    control.LSN
}

// WantsWitnesses reports whether the standbys should be asked with the next request.
func (f *Frontier) WantsWitnesses() bool {
	slow := f.roundTrip >= max(witnessFrom, witnessFromEach*time.Duration(len(f.Latest.Replicas)))
	return f.Latest.Settled != 0 && !f.Quiet() && slow && (f.witnesses.roundTrip < f.roundTrip*3/4 || f.sent%witnessRarely == 0)
}

// Last returns the ticket of the latest request.
func (f *Frontier) Last() Ticket { return f.sent }

// Witnessed takes a standby's answer to a request that was sent with the ticket's.
func (f *Frontier) Witnessed(now time.Duration, w *Witness, t Ticket, acknowledged control.LSN) {
	heard := &f.witnesses
	if w.answered == 0 {
		// What the standby's earlier receivers acknowledged, the primary has flushed by now.
		heard.all, heard.since = append(heard.all, w), f.Ticket()
	}
	for w.answered = max(w.answered, t-min(t, witnessHistory)); w.answered < t; {
		w.answered++
		w.acknowledged[w.answered%witnessHistory] = acknowledged
	}
	heard.roundTrip += (min(now-f.sentAt[t%history], 2*f.roundTrip) - heard.roundTrip) / 32
	heard.memoFor = 0
}

// Dismiss forgets a witness whose connection has ended.
func (f *Frontier) Dismiss(w *Witness) {
	f.witnesses.all = slices.DeleteFunc(f.witnesses.all, func(other *Witness) bool { return other == w })
}

// MustSee returns a position that covers every commit which had been acknowledged
// when the ticket was taken, once there is one. It is FreshAt or less.
func (f *Frontier) MustSee(t Ticket) (control.LSN, bool) {
	heard := &f.witnesses
	fresh, answered := f.FreshAt(t)
	if !answered || f.Latest.Settled == 0 || len(heard.all) == 0 || heard.since > f.answered {
		return fresh, answered
	}
	if heard.memoFor != t {
		heard.memoFor, heard.memo = t, max(f.Latest.Settled, f.fresh[f.slot(heard.since)], f.quorumMayHave(t))
	}
	return min(fresh, heard.memo), true
}

// quorumMayHave takes a standby that has not answered since the ticket to have everything.
func (f *Frontier) quorumMayHave(t Ticket) control.LSN {
	heard := &f.witnesses
	heard.sorted = heard.sorted[:0]
	for _, replica := range f.Latest.Replicas {
		most := unknown
		for _, w := range heard.all {
			if w.Name == replica.Name && w.answered >= t {
				most = w.acknowledged[max(t, w.answered-min(w.answered, witnessHistory-1))%witnessHistory]
			}
		}
		heard.sorted = append(heard.sorted, most)
	}
	slices.Sort(heard.sorted)
	return heard.sorted[len(heard.sorted)-control.QuorumOf(len(heard.sorted))]
}
