package relay

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A backend's first statement on a table costs several times what the next does, since it fills the catalog caches.
// A standby parses and plans a write as a primary does, and refuses only to run it. So the successor's idle backends
// are sent samples of what the primary runs most: a Parse and a Bind, with no Execute, in a transaction that is rolled back.

const (
	// The counts of samples lose an eighth in each rankEvery.
	rankEvery = time.Second
	// mostSamples and mostWarmed are for each class.
	mostSamples, mostWarmed = 2048, 512
	largestSample           = 8 << 10
	// A proxy sends warmAtOnce samples to one backend in each warmEvery.
	warmEvery  = 20 * time.Millisecond
	warmAtOnce = 8
	// warmLimit, in milliseconds, ends a wait for a lock.
	warmLimit = "1000"

	notSampled = effects.Outside | effects.Opaque | effects.Unlogged | effects.Holds | effects.Schema | effects.OwnTransaction |
		effects.NeedsBlock | effects.CopyIn
)

// locksRows finds the reads whose Bind a standby refuses.
var locksRows = regexp.MustCompile(`(?i)\bfor\s+(update|share|no\s+key|key\s+share)\b`)

// sample stands for the statements that use some tables in one way, under one search path.
type sample struct {
	key             uint64
	settings, parse []byte // messages
	bind            []byte // nil if it is only to be parsed
	judged          effects.Version
	count           float64
	failed          bool
}

// samples is a class's.
type samples struct {
	byKey    map[uint64]*sample
	ranked   []*sample
	rankedAt time.Duration
}

// warmth is the samples that a backend has been sent.
type warmth struct {
	has    map[uint64]bool
	queued []*sample // those that it has yet to answer
	upTo   int       // it has so many of the ranking of that time
	asOf   time.Duration
}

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
	key := shape.Tables() + uint64(s.eagerSettings().schemas)<<8 + session.HashPair("verb", q.Shape[:min(1, len(q.Shape))])
	p := c.samples.byKey[key]
	if p == nil && len(c.samples.byKey) < mostSamples || p != nil && p.judged != c.db.analyzer.Version() {
		fresh := s.newSample(q, st, values)
		if fresh == nil {
			return
		}
		if fresh.key = key; p != nil {
			fresh.count = p.count
			*p = *fresh
		} else if p = fresh; c.samples.byKey == nil {
			c.samples.byKey = map[uint64]*sample{}
		}
		c.samples.byKey[key] = p
	}
	if p != nil {
		p.count++
	}
}

// newSample returns nil unless the statement would mean the same on a standby that has only the session's settings, and would run nothing there.
func (s *Session) newSample(q *effects.Query, st *session.Statement, values []byte) *sample {
	fx, db := &q.Statements[0], s.class.db
	if st == nil {
		st, values = &session.Statement{Text: s.w.script.text(), Types: []byte{0, 0}}, make([]byte, 6)
	}
	if fx.Kind != effects.Plain || fx.Flags&notSampled != 0 || fx.ParseDraws || fx.Unseen || len(st.Text)+len(values) > largestSample ||
		db.analyzer.Builtin() || s.mayHaveOwnObjects() || s.w.stale || s.w.delta.Touches(affectsParsing) {
		return nil
	}
	args, parsing := [][]byte{[]byte("true"), []byte("lock_timeout"), []byte(warmLimit)}, s.eagerSettings().Only(affectsParsing)
	names := slices.DeleteFunc(slices.Collect(maps.Keys(maps.Collect(parsing.All()))), session.Identity)
	for _, name := range append(names, identity[:]...) { // another role may lack the right to make the changes
		if value, has := parsing.Get(name); !effects.IsASCII(value) {
			return nil
		} else if has {
			args = append(args, []byte(name), []byte(value))
		}
	}
	p := &sample{settings: runUnnamed(probe.Set(len(args)/2, true), args...), parse: st.AppendParse(nil, ""), judged: db.analyzer.Version()}
	// The planner calls functions, and reads settings, to estimate a condition.
	if !fx.RunsCode && (fx.Into != "" || len(fx.Gets) == 0 && fx.Flags&effects.ReadsAnySetting == 0) && !locksRows.Match(st.Text) {
		p.bind = wire.End(append(append(wire.Begin(nil, wire.Bind), 0, 0), values...), 0)
	}
	return p
}

// rank lists the most used samples, and forgets those that are no longer used.
func (all *samples) rank(now time.Duration) {
	maps.DeleteFunc(all.byKey, func(_ uint64, p *sample) bool {
		p.count *= 0.875
		return p.count < 0.01
	})
	all.ranked = slices.DeleteFunc(slices.Collect(maps.Values(all.byKey)), func(p *sample) bool { return p.failed })
	slices.SortFunc(all.ranked, func(a, b *sample) int { return cmp.Or(cmp.Compare(b.count, a.count), cmp.Compare(a.key, b.key)) })
	all.ranked, all.rankedAt = all.ranked[:min(len(all.ranked), mostWarmed)], now
}

// nextSample returns the most used one that the backend has not been sent, or nil.
func (b *Backend) nextSample() *sample {
	all, w := &b.class.samples, &b.warmth
	if w.asOf != all.rankedAt {
		w.upTo, w.asOf = 0, all.rankedAt
	}
	for ; w.upTo < len(all.ranked); w.upTo++ {
		if p := all.ranked[w.upTo]; !w.has[p.key] && !p.failed && p.judged == b.class.db.analyzer.Version() {
			return p
		}
	}
	return nil
}

// warmSuccessor sends some samples to the idle backend that lacks the most used.
func (r *Relay) warmSuccessor() {
	if r.now-r.warmedAt < warmEvery || slices.ContainsFunc(r.backends, func(b *Backend) bool { return len(b.warmth.queued) > 0 }) {
		return
	}
	r.warmedAt = r.now
	for _, c := range r.classes {
		if len(c.samples.byKey) > 0 && r.now-c.samples.rankedAt >= rankEvery {
			c.samples.rank(r.now)
		}
	}
	var neediest *Backend
	for _, pb := range r.sched.Spares() {
		b := backendOf(pb)
		if db := b.class.db; b.private || r.holding(db) || b.changesSeen() < db.changes || len(db.coming.Names)+len(db.changing.Names) > 0 {
			continue
		}
		if p := b.nextSample(); p != nil && (neediest == nil || p.count > neediest.nextSample().count) {
			neediest = b
		}
	}
	if b := neediest; b != nil {
		b.enter(pool.Busy)
		for p := b.nextSample(); p != nil && len(b.warmth.queued) < warmAtOnce; p = b.nextSample() {
			b.sendSample(p)
		}
	}
}

var (
	beginSample = slices.Concat(runUnnamed(string(sqlBeginPrelude.Text)), runUnnamed(probe.Disown), runUnnamed(string(sqlResetAll.Text)))
	endSample   = wire.AppendText(nil, wire.Query, "ROLLBACK")
)

func (b *Backend) sendSample(p *sample) {
	w := &b.warmth
	if w.has == nil || len(w.has) > 2*mostSamples {
		w.has = map[uint64]bool{}
	}
	w.has[p.key], w.queued = true, append(w.queued, p)
	b.sendAlone(slices.Concat(beginSample, p.settings, p.parse, p.bind), expect{role: exchange.Optional})
	b.sendAlone(syncMessage, expect{role: exchange.Optional, reads: exchange.SampleEnded})
	b.sendAlone(endSample, expect{role: exchange.Optional})
	b.r.counters.Samples++
}

// sampleEnded sees to it that a sample fails only once, since each error is in the server's log.
func (b *Backend) sampleEnded() {
	p := b.warmth.queued[0]
	if b.warmth.queued = b.warmth.queued[1:]; b.status == wire.Failed {
		p.failed, p.bind = p.bind == nil, nil
	}
}

// runUnnamed returns the messages that run a statement, without a Sync.
func runUnnamed(text string, args ...[]byte) []byte {
	messages, _ := (&pgproto3.Bind{Parameters: args}).Encode(session.Own(text).AppendParse(nil, "")) // it fails only for too many
	return append(messages, executeUnnamed...)
}
