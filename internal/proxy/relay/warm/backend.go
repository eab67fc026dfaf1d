package warm

import (
	"slices"
	"time"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Warmth is the samples that a backend has been sent.
type Warmth struct {
	has    map[uint64]bool
	queued []*Sample // those that it has yet to answer
	upTo   int       // it has so many of the ranking of that time
	asOf   time.Duration
}

// Next returns the most used one that the backend has not been sent, or nil.
func (w *Warmth) Next(all *Samples, version effects.Version) *Sample {
	if w.asOf != all.rankedAt {
		w.upTo, w.asOf = 0, all.rankedAt
	}
	for ; w.upTo < len(all.ranked); w.upTo++ {
		if p := all.ranked[w.upTo]; !w.has[p.key] && !p.failed && p.judged == version {
			return p
		}
	}
	return nil
}

// Busy reports whether the backend has yet to answer any.
func (w *Warmth) Busy() bool { return len(w.queued) > 0 }

// HasRoom reports whether it may be sent another with those.
func (w *Warmth) HasRoom() bool { return len(w.queued) < warmAtOnce }

var (
	beginSample = slices.Concat(runUnnamed("BEGIN ISOLATION LEVEL READ COMMITTED"), runUnnamed(probe.Disown), runUnnamed("RESET ALL"))
	// End follows a sample and its Sync.
	End = wire.AppendText(nil, wire.Query, "ROLLBACK")
)

// Send notes that the backend is being sent a sample, and returns its messages.
func (w *Warmth) Send(p *Sample) []byte {
	if w.has == nil || len(w.has) > 2*mostSamples {
		w.has = map[uint64]bool{}
	}
	w.has[p.key], w.queued = true, append(w.queued, p)
	return slices.Concat(beginSample, p.settings, p.parse, p.bind)
}

// Ended takes the status after the oldest. It sees to it that a sample fails only once, since each error is in the server's log.
func (w *Warmth) Ended(status byte) {
	p := w.queued[0]
	if w.queued = w.queued[1:]; status == wire.Failed {
		p.failed, p.bind = p.bind == nil, nil
	}
}
