package warm

import (
	"bytes"
	"slices"
	"time"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Warmth is the samples that a backend has been sent.
type Warmth struct {
	has    map[uint64]bool
	queued [][]*Sample // those that it has yet to answer, by transaction
	sent   int         // and how many they are
	upTo   int         // it has so many of the ranking of that time
	asOf   time.Duration
}

// Next returns the most used one that the backend has not been sent, or nil.
func (w *Warmth) Next(all *Samples, version effects.Version) *Sample {
	if w.asOf != all.rankedAt {
		w.upTo, w.asOf = 0, all.rankedAt
	}
	for ; w.upTo < len(all.ranked); w.upTo++ {
		if p := all.ranked[w.upTo]; w.lacks(p, version) {
			return p
		}
	}
	return nil
}

func (w *Warmth) lacks(p *Sample, version effects.Version) bool {
	return !w.has[p.key] && !p.failed && p.judged == version
}

// Busy reports whether the backend has yet to answer any.
func (w *Warmth) Busy() bool { return len(w.queued) > 0 }

// HasRoom reports whether it may be sent another with those.
func (w *Warmth) HasRoom() bool { return w.sent < warmAtOnce }

var (
	beginSample = slices.Concat(runUnnamed("BEGIN ISOLATION LEVEL READ COMMITTED"), runUnnamed(probe.Disown), runUnnamed("RESET ALL"))
	// End follows the messages of Send and their Sync.
	End = wire.AppendText(nil, wire.Query, "ROLLBACK")
)

// Send notes that the backend is being sent Next's sample, and returns the messages and how many samples they have.
// Others with the same settings share its transaction, which costs as much to begin as a sample does.
func (w *Warmth) Send(all *Samples, first *Sample) (messages []byte, samples int) {
	if w.has == nil || len(w.has) > 2*mostSamples {
		w.has = map[uint64]bool{}
	}
	group := []*Sample{first}
	for _, p := range all.ranked[w.upTo+1:] {
		if w.sent+len(group) < warmAtOnce && !first.suspect && !p.suspect && w.lacks(p, first.judged) && bytes.Equal(p.settings, first.settings) {
			group = append(group, p)
		}
	}
	messages = slices.Concat(beginSample, first.settings)
	for _, p := range group {
		w.has[p.key], messages = true, append(append(messages, p.parse...), p.bind...)
	}
	w.queued, w.sent = append(w.queued, group), w.sent+len(group)
	return messages, len(group)
}

// Ended takes the status after the oldest transaction. If that has failed, each of several samples is tried
// by itself from then on, and one that fails so is cut short or dropped, since each error is in the server's log.
func (w *Warmth) Ended(status byte) {
	group := w.queued[0]
	if w.queued, w.sent = w.queued[1:], w.sent-len(group); status != wire.Failed {
		return
	}
	if p := group[0]; len(group) == 1 {
		p.failed, p.bind = p.bind == nil, nil
		return
	}
	for _, p := range group {
		p.suspect, w.upTo = true, 0
		delete(w.has, p.key)
	}
}
