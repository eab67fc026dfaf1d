package pool

import (
	"slices"
	"strconv"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

// The relay's tests have the outcomes that clients see. These have those that need a server which can be swamped, or many statements.

const tick = time.Millisecond

// rig is a scheduler whose logins take one tick, and whose backends take a fixed time for each stack.
type rig struct {
	Scheduler
	facts    Facts
	class    *Class
	running  map[*Backend]time.Duration // until when
	prepared map[*Backend][]int         // the latest last
	trip     time.Duration              // of the frontier
	marks    map[*Backend]int
	usedUp   map[*Backend]bool

	tableLocked bool
	observe     func(Decision) // if set, it follows each

	dialled, closed, served, servedApart, parsed int
	longest                                      time.Duration
}

const keptStatements = 50

// job is a request for a numbered statement.
type job struct {
	Request
	rig       *rig
	statement int
	mark      int // if it is not zero, the job leaves it on its backend, and if picky takes none with another
	usesUp    bool
}

func (j *job) Warm(b *Backend) bool { return slices.Contains(j.rig.prepared[b], j.statement) }

func (j *job) Spoils(b *Backend) bool { return j.mark != 0 && j.rig.marks[b] != j.mark }

func (j *job) IsTable(string) bool { return true }

func (j *job) Altered(table string) bool { return table == "altered" }

func (j *job) Rate(b *Backend) int {
	if mark := j.rig.marks[b]; j.Picky && mark != 0 && mark != j.mark {
		return -1
	}
	if j.Warm(b) {
		return 1
	}
	return 0
}

func newRig(share int) *rig {
	g := &rig{running: map[*Backend]time.Duration{}, prepared: map[*Backend][]int{}, marks: map[*Backend]int{}, usedUp: map[*Backend]bool{}, trip: tick, facts: Facts{
		Now: time.Hour, Frontier: &control.Frontier{}, Share: share, Serving: true, StackDepth: 16, ReplicaWait: 10 * tick, QueueTimeout: time.Minute,
	}}
	for i := range 2 {
		g.facts.Frontier.Replicas = append(g.facts.Frontier.Replicas, control.Replica{Name: "replica" + strconv.Itoa(i)})
	}
	g.NewEpoch("primary")
	g.Resume(g.facts.Now)
	g.class = g.NewClass(nil)
	return g
}

// send queues transactions, or short reads for the replicas.
func (g *rig) send(n int, kind Kind, statement func() int) {
	for range n {
		j := &job{rig: g, statement: statement()}
		if j.Request = (Request{Owner: j, Line: &g.class.Primary, Kind: kind, Place: g.facts.Now}); kind == ShortRead {
			j.Line = &g.class.Replicas
		}
		g.Enqueue(&j.Request, g.facts.Now)
	}
}

func same() int { return 0 }

// run takes turns, and calls each before every one.
func (g *rig) run(d time.Duration, each func()) {
	for end := g.facts.Now + d; g.facts.Now < end; g.facts.Now += tick {
		now := g.facts.Now
		for _, b := range slices.Clone(g.backends) {
			switch {
			case b.State == Closing:
				g.Enter(b, Gone, now)
			case b.State == Dialing:
				g.Enter(b, Unconfirmed, now)
				g.Enter(b, Idle, now)
			case b.State == Busy && now >= g.running[b] && g.usedUp[b]:
				g.Discard(b)
				g.Enter(b, Closing, now)
			case b.State == Busy && now >= g.running[b]:
				b.NoteFreed(now)
				g.Enter(b, Idle, now)
			}
		}
		each()
		g.facts.Heard = now
		g.RoundTrip(g.trip)
		g.Begin(g.facts)
		for d := g.Next(); d != nil; d = g.Next() {
			if g.carryOut(d); g.observe != nil {
				g.observe(d)
			}
		}
	}
}

func (g *rig) carryOut(d Decision) {
	now := g.facts.Now
	switch d := d.(type) {
	case Dial:
		g.dialled++
		g.Add(&Backend{}, d.Node, now)
	case Inquire:
		if g.tableLocked {
			d.Answer(len(d.Backends), now)
		} else {
			d.Answer(0, now)
		}
	case Close:
		g.closed++
		g.Enter(d.Backend, Closing, now)
	case Grant:
		g.running[d.Backend] = now + 4*tick
		for r, n := d.Request, 1; r != nil; n++ {
			if g.serve(r.Owner.(*job), d.Backend); r.Kind != ShortRead || n == g.facts.StackDepth {
				break
			}
			r = g.Behind(d.Backend, BehindReads)
		}
	}
}

func (g *rig) serve(j *job, b *Backend) {
	if g.usedUp[b] = j.usesUp; j.mark != 0 {
		g.marks[b] = j.mark
	}
	if j.Picky || j.usesUp {
		g.servedApart++
		return
	}
	if !j.Warm(b) {
		g.parsed++
	}
	kept := append(slices.DeleteFunc(g.prepared[b], func(other int) bool { return other == j.statement }), j.statement)
	g.prepared[b] = kept[max(0, len(kept)-keptStatements):]
	g.served, g.longest = g.served+1, max(g.longest, g.facts.Now-j.Place)
}

func (g *rig) onReplicas() int { return g.class.Replicas.open }

// flood keeps the primary's queue long.
func (g *rig) flood() { g.send(max(0, 300-g.class.Primary.Waiting()), Transaction, same) }

func TestAQueueAtThePrimaryTakesNothingThatReadsUse(t *testing.T) {
	for name, c := range map[string]struct {
		trip    time.Duration
		atLeast int
	}{"with time to spare": {tick, 2}, "swamped": {5 * tick, 8}} {
		g := newRig(32)
		g.run(2*time.Second, func() { g.send(2, ShortRead, same); g.send(1, Transaction, same) })
		before := g.onReplicas()
		g.trip = c.trip
		g.run(5*time.Second, func() { g.send(2, ShortRead, same); g.flood() })
		if now := g.onReplicas(); before < 4 || now < min(before, c.atLeast) || now > c.atLeast {
			t.Errorf("%s: the replicas had %d backends, and have %d", name, before, now)
		}
	}
}

func TestOverloadOpensAndClosesNothing(t *testing.T) {
	g := newRig(32)
	both := func() {
		g.flood()
		g.send(max(0, 2000-g.class.Replicas.Waiting()), ShortRead, same)
	}
	g.run(3*time.Second, both)
	g.dialled, g.closed = 0, 0
	if g.run(20*time.Second, both); g.dialled+g.closed > 0 || g.onReplicas() != 16 {
		t.Errorf("%d were opened and %d closed, and the replicas have %d", g.dialled, g.closed, g.onReplicas())
	}
}

func TestALowerShareIsMetByTheLineThatHasTooMany(t *testing.T) {
	g := newRig(16)
	load := func() { g.send(5, ShortRead, same); g.flood() }
	g.run(5*time.Second, load)
	before := g.onReplicas()
	g.facts.Share = 12
	if g.run(20*tick, load); len(g.backends) != 12 || g.onReplicas() < min(before, 2) {
		t.Errorf("%d backends are open, and the replicas have %d of their %d", len(g.backends), g.onReplicas(), before)
	}
}

func TestALightLoadKeepsToFewBackends(t *testing.T) {
	g := newRig(32)
	g.run(time.Second, g.flood)
	g.run(time.Second, func() {})
	from := g.facts.Now
	g.run(time.Second, func() { g.send(1, Transaction, same) })
	if used := slices.DeleteFunc(slices.Clone(g.backends), func(b *Backend) bool { return b.Since < from }); len(g.backends) != 32 || len(used) > 5 {
		t.Errorf("%d of %d backends were used", len(used), len(g.backends))
	}
}

// Each backend has room for a quarter of the statements, so by chance three reads in four would be parsed.
func TestReadsGoToBackendsThatHaveTheirStatements(t *testing.T) {
	g, next := newRig(8), 0
	load := func() {
		g.send(max(0, 200-g.class.Replicas.Waiting()), ShortRead, func() int {
			next = (next*1103515245 + 12345) % (1 << 31)
			return next >> 8 % (4 * keptStatements)
		})
	}
	g.run(2*time.Second, load)
	g.served, g.parsed, g.longest = 0, 0, 0
	g.run(time.Second, load)
	if full := 8 * 16 * 250; g.served < full*9/10 || g.parsed > g.served/4 || g.longest > 20*tick {
		t.Errorf("%d were served, where full stacks would serve %d, %d were parsed, and one waited %v", g.served, full, g.parsed, g.longest)
	}
}

func TestTheWriteWindowFollowsWhatTheServerCanRun(t *testing.T) {
	var s Scheduler
	for _, cores := range []int{8, 64, 4} {
		least, most := 1000, 0
		for i := range 2000 {
			s.window.pressed = true
			s.RoundTrip(time.Millisecond * time.Duration(max(s.windowSize(), cores)) / time.Duration(cores))
			if i > 1000 {
				least, most = min(least, s.windowSize()), max(most, s.windowSize())
			}
		}
		if least < cores || most > 3*cores {
			t.Errorf("with %d cores, the window was %d to %d", cores, least, most)
		}
	}
	for range 2000 {
		s.RoundTrip(20 * time.Millisecond)
		s.window.pressed = true
	}
	if size := s.windowSize(); size != leastWindow {
		t.Errorf("a server that stays swamped has a window of %d", size)
	}
}

func TestAQueueKeepsItsOrderWhoeverLeavesIt(t *testing.T) {
	var q queue
	var want []*Request
	for i := range 5000 {
		r := &Request{Place: time.Duration(i * 7919 % 31)}
		q.push(r)
		want = append(want, r)
		slices.SortStableFunc(want, func(a, b *Request) int { return int(a.Place - b.Place) })
		for ; len(want) > i*13%40; i++ {
			at := i % 3 * (len(want) - 1) / 2
			want[at].Cancel()
			want = slices.Delete(want, at, at+1)
		}
		if !slices.Equal(q.all(), want) {
			t.Fatalf("after %d requests the queue has %d, or another order, for %d", i, q.len(), len(want))
		}
	}
	if cap(q.items) > 256 {
		t.Errorf("it has room for %d", cap(q.items))
	}
}

func TestAFewSlowReadsDoNotCutStacksShort(t *testing.T) {
	g, slow := newRig(1), &Shape{}
	slow.Unstack()
	g.run(time.Second, func() { g.send(1, ShortRead, same) })
	g.run(time.Second, func() {})
	g.served = 0
	for range 8 {
		g.send(2, ShortRead, same)
		j := &job{rig: g}
		j.Request = Request{Owner: j, Line: &g.class.Replicas, Kind: Read, Shape: slow, Place: g.facts.Now}
		g.Enqueue(&j.Request, g.facts.Now)
	}
	if g.run(tick, func() {}); g.served != 16 {
		t.Errorf("the first stack has %d reads", g.served)
	}
	if g.run(8*4*tick, func() {}); g.served != 24 {
		t.Errorf("%d were served in the next eight turns", g.served-16)
	}
}

// One user's transactions are long, so that its queue often stands still. The other's come in bursts.
func TestBackendsAreNotPassedToAndFro(t *testing.T) {
	g := newRig(32)
	flooded, bursty := g.class, g.NewClass(nil)
	g.observe = func(d Decision) {
		if d, is := d.(Grant); is {
			g.running[d.Backend] = g.facts.Now.Truncate(3*Stall) + 3*Stall
		}
	}
	load := func() {
		g.class = flooded
		if g.flood(); g.facts.Now%(time.Second/2) == 0 {
			g.class = bursty
			g.send(12, Transaction, same)
		}
	}
	g.run(4*time.Second, load)
	g.closed = 0
	if g.run(10*time.Second, load); g.closed > 40 || bursty.Primary.Waiting() > 12 {
		t.Errorf("%d were closed, and %d of the bursts wait", g.closed, bursty.Primary.Waiting())
	}
}
