package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/warm"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// noteSample counts a statement that is being sent to the primary. For a simple Query, st and values are nil.
// Otherwise values is its Bind after the names.
func (s *Session) noteSample(q *effects.Query, st *session.Statement, values []byte) {
	c := s.class
	if s.backend.replica || !c.Reserves() || len(q.Statements) != 1 {
		return
	}
	shape := c.Shape(q.ShapeID)
	if shape.Name(q.Names); shape.Tables() == 0 {
		return
	}
	key := shape.Tables() + uint64(s.eagerSettings().Schemas)<<8 + session.HashPair("verb", q.Shape[:min(1, len(q.Shape))])
	c.samples.Count(key, c.db.Analyzer().Version(), func() *warm.Sample {
		if st == nil {
			st, values = &session.Statement{Text: s.w.Script.Text(), Types: []byte{0, 0}}, make([]byte, 6)
		}
		// The standby will have only the session's settings.
		if !warm.Suits(&q.Statements[0], len(st.Text)+len(values)) || c.db.Analyzer().Builtin() || s.mayHaveOwnObjects() || s.w.judgement.Stale() || s.w.delta.Touches(outline.AffectsParsing) {
			return nil
		}
		return warm.New(&q.Statements[0], st, values, s.eagerSettings().Only(outline.AffectsParsing), outline.Identity[:], c.db.Analyzer().Version())
	})
}

func (b *Backend) nextSample() *warm.Sample {
	return b.warmth.Next(&b.class.samples, b.class.db.Analyzer().Version())
}

// warmSuccessor sends some samples to the idle backend that lacks the most used.
func (r *Relay) warmSuccessor() {
	if r.now-r.warmedAt < warm.Every || slices.ContainsFunc(r.backends, func(b *Backend) bool { return b.warmth.Busy() }) {
		return
	}
	r.warmedAt = r.now
	for _, c := range r.classes {
		c.samples.Rank(r.now)
	}
	var neediest *Backend
	for _, pb := range r.sched.Spares() {
		b := backendOf(pb)
		if db := b.class.db; b.reuse.Private() || r.holding(db) || b.changesSeen() < db.Changes() || len(db.Coming().Names)+len(db.Changing().Names) > 0 {
			continue
		}
		if p := b.nextSample(); p != nil && (neediest == nil || p.UsedMoreThan(neediest.nextSample())) {
			neediest = b
		}
	}
	if b := neediest; b != nil {
		b.enter(pool.Busy)
		for p := b.nextSample(); p != nil && b.warmth.HasRoom(); p = b.nextSample() {
			messages, samples := b.warmth.Send(&b.class.samples, p)
			b.sendAlone(messages, expect{role: exchange.Optional})
			b.sendAlone(syncMessage, expect{role: exchange.Optional, want: want{reads: exchange.SampleEnded}})
			b.sendAlone(warm.End, expect{role: exchange.Optional})
			r.counters.Samples += uint64(samples)
		}
	}
}
