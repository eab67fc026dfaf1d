package pool

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

const slice = 250 * time.Microsecond

// host is a primary whose cores are divided evenly among its runnable backends, and the proxies that use it.
// A transaction has four statements of a millisecond on average, each after a round trip.
type host struct {
	*rand.Rand
	now, trip time.Duration
	cores     float64
	lockedTo  time.Duration // until then, transactions that are marked wait
	down      bool
	learns    bool // whether the transactions are slow
	proxies   []*hostProxy
	tasks     []*task
	runnable  float64 // in seconds so far
	idle      float64

	served, refused, dialled int
	busy                     float64 // in seconds so far
	longest                  time.Duration
}

type hostProxy struct {
	Scheduler
	class    *Class
	facts    Facts
	runnable float64
	askedAt  time.Duration
	served   int
}

type task struct {
	Request
	proxy      *hostProxy
	statements int
	readyAt    time.Duration
	cpu        float64
	locks      bool
}

func (*task) Rate(*Backend) int    { return Best }
func (*task) Warm(*Backend) bool   { return true }
func (*task) Spoils(*Backend) bool { return false }
func (*task) Altered(string) bool  { return false }
func (*task) IsTable(string) bool  { return true }

func newHost(proxies int, cores float64, trip time.Duration) *host {
	h := &host{Rand: rand.New(rand.NewPCG(1, 2)), now: time.Hour, cores: cores, trip: trip}
	for range proxies {
		p := &hostProxy{facts: Facts{Frontier: &control.Frontier{}, Share: 200, StackDepth: 16, QueueTimeout: 10 * time.Second}}
		p.NewEpoch("first")
		p.Resume(h.now)
		p.class, h.proxies = p.NewClass(nil), append(h.proxies, p)
	}
	return h
}

func (h *host) capacity() float64 { return h.cores * 250 }

func (h *host) send(p *hostProxy, locks bool) *task {
	t := &task{proxy: p, statements: 4, cpu: -0.001, locks: locks}
	if t.Request = (Request{Owner: t, Line: &p.class.Primary, Place: h.now, Shape: p.class.Shape(0)}); !p.Enqueue(&t.Request, h.now) {
		h.refused++
	}
	return t
}

// open offers a part of the capacity. The last proxy gets many times what the first does.
func (h *host) open(part float64) func() {
	next := h.now
	return func() {
		for ; next <= h.now; next += time.Duration(h.ExpFloat64() / (part * h.capacity()) * float64(time.Second)) {
			h.send(h.proxies[max(h.IntN(len(h.proxies)), h.IntN(len(h.proxies)))], false)
		}
	}
}

func (h *host) closed(clients int) func() {
	return func() {
		for _, p := range h.proxies {
			for range clients/len(h.proxies) - p.class.Primary.Waiting() - p.Count(Busy) {
				h.send(p, false)
			}
		}
	}
}

// run starts the counts afresh.
func (h *host) run(d time.Duration, load func()) {
	h.served, h.refused, h.dialled, h.busy, h.longest = 0, 0, 0, 0, 0
	for end := h.now + d; h.now < end; h.now += slice {
		load()
		h.compute()
		for _, p := range h.proxies {
			h.turn(p)
		}
	}
}

func (h *host) compute() {
	runs := func(t *task) bool { return h.now >= t.readyAt && (!t.locks || h.now >= h.lockedTo) }
	runnable := 0.0
	for _, t := range h.tasks {
		if runs(t) {
			runnable++
		}
	}
	h.runnable, h.busy = h.runnable+runnable*slice.Seconds(), h.busy+float64(len(h.tasks))*slice.Seconds()
	h.idle += (max(0, 1-runnable/h.cores) - h.idle) / 800
	h.tasks = slices.DeleteFunc(h.tasks, func(t *task) bool {
		if runs(t) {
			t.cpu += min(1, h.cores/runnable) * slice.Seconds()
		}
		if t.cpu >= 0 {
			t.cpu, t.statements, t.readyAt = t.cpu-h.ExpFloat64()/1000, t.statements-1, h.now+h.trip
		}
		if t.statements > 0 {
			return false
		}
		h.served, t.proxy.served, h.longest = h.served+1, t.proxy.served+1, max(h.longest, h.now-t.Place)
		if h.learns {
			t.Backend.Learn(&t.Request, t.Backend.Since, h.now, false)
		}
		t.Backend.NoteFreed(h.now)
		t.proxy.Enter(t.Backend, Idle, h.now)
		return true
	})
}

func (h *host) turn(p *hostProxy) {
	for i := 0; p.Count(Dialing) > 0 && i < len(p.backends); i++ {
		if b := p.backends[i]; b.State == Dialing && h.now-b.Since >= brief {
			p.Enter(b, Unconfirmed, h.now)
			p.Enter(b, Idle, h.now)
		}
	}
	if p.facts.Now, p.facts.Serving = h.now, !h.down; !h.down {
		p.facts.Heard = h.now
	}
	p.Begin(p.facts)
	for d := p.Next(); d != nil; d = p.Next() {
		switch d := d.(type) {
		case Dial:
			h.dialled++
			p.Add(&Backend{}, d.Node, h.now)
		case Grant:
			t := d.Owner.(*task)
			t.readyAt, h.tasks = h.now+h.trip, append(h.tasks, t)
		case Refuse:
			h.refused, h.longest = h.refused+1, max(h.longest, h.now-d.Place)
		case Measure:
			load := control.Load{Runnable: (h.runnable - p.runnable) / (h.now - p.askedAt).Seconds(), Running: (1 - h.idle) * h.cores, Cores: int(h.cores), Idle: h.idle}
			if len(d.Slow) > len(d.Quick) && h.learns {
				load.Runnable, load.Running, load.Slow = 0, 0, load.Runnable
			}
			p.Measured(d.Node, load, true)
			p.runnable, p.askedAt = h.runnable, h.now
		}
	}
}

func (h *host) nameSuccessor() {
	for _, p := range h.proxies {
		p.facts.Successor, p.facts.Frontier = "second", &control.Frontier{Replicas: []control.Replica{{Name: "second"}}}
	}
}

func (h *host) failOver(outage time.Duration, load func()) {
	h.down = true
	h.run(outage, load)
	for _, p := range h.proxies {
		p.NewEpoch("second")
		for _, b := range slices.Clone(p.backends) {
			if b.Node.Name == "second" {
				p.Enter(b, Idle, h.now)
			} else {
				p.Enter(b, Gone, h.now)
			}
		}
		p.facts.Frontier = &control.Frontier{}
		p.Resume(h.now)
	}
	h.down, h.tasks = false, nil
}

func TestLimitsKeepTheCoresBusyWithFewBackends(t *testing.T) {
	for _, proxies := range []int{1, 3, 12} {
		for _, trip := range []time.Duration{slice, time.Millisecond, 8 * time.Millisecond} {
			t.Run(fmt.Sprint(proxies, "/", trip), func(t *testing.T) {
				t.Parallel()
				h := newHost(proxies, 8, trip)
				usual := 4 * (trip + time.Millisecond)
				h.run(time.Second, h.open(0.7))
				if h.run(2*time.Second, h.open(0.7)); h.longest > 2*usual+Stall {
					t.Errorf("a second after a cold start, a transaction of %v took %v", usual, h.longest)
				}
				h.run(2*time.Second, h.closed(1200))
				h.run(time.Second, h.closed(1200))
				if needed := h.capacity() * usual.Seconds(); h.idle > 0.03 || h.busy > needed+5*h.cores {
					t.Errorf("%.0f backends served %d, where %.0f could serve %.0f", h.busy, h.served, needed, h.capacity())
				}
			})
		}
	}
}

func TestThoseWhoWaitForALockKeepNobodyOut(t *testing.T) {
	for _, crowded := range []bool{false, true} {
		h := newHost(2, 2, slice)
		own, other := h.proxies[0], h.proxies[1]
		h.run(3*time.Second, h.closed(100))
		h.run(time.Second, func() {})
		h.lockedTo = h.now + time.Hour
		for range 20 {
			h.send(own, true)
		}
		holder, patience := h.send(own, false), 4*Stall
		if crowded {
			patience = 3 * time.Second
		}
		h.run(patience, func() {
			for crowded && other.class.Primary.Waiting() < 10 {
				h.send(other, false)
			}
		})
		if holder.statements > 0 {
			t.Errorf("on a server that is crowded (%v), the request behind them has not run", crowded)
		}
	}
}

func TestANewPrimaryDrainsTheBacklogWithTheBackendsThatItHas(t *testing.T) {
	const outage = 200 * time.Millisecond
	for _, trip := range []time.Duration{slice, 4 * time.Millisecond} {
		h := newHost(3, 4, trip)
		h.nameSuccessor()
		load := h.open(0.7)
		h.run(5*time.Second, load)
		h.failOver(outage, load)
		if h.run(time.Second, load); h.dialled > 4*len(h.proxies) || h.refused > 0 || h.longest > outage+4*trip+Stall {
			t.Errorf("with round trips of %v, %d were opened and %d refused, and one waited %v", trip, h.dialled, h.refused, h.longest)
		}
	}
}

// firstCut is the longest that a request takes in a queue that moves: half of the timeout, and its own time to run.
const firstCut = 5100 * time.Millisecond

func TestOverloadLevelsOff(t *testing.T) {
	for _, proxies := range []int{1, 12} {
		h := newHost(proxies, 4, time.Millisecond)
		h.nameSuccessor()
		load := h.open(2)
		if h.run(10*time.Second, load); float64(h.served) < 9.5*h.capacity() || h.longest > firstCut {
			t.Errorf("%d proxies served %d, and one waited %v", proxies, h.served, h.longest)
		}
		if least := h.proxies[0].served; least < h.served/proxies/proxies {
			t.Errorf("the least busy of %d proxies served %d", proxies, least)
		}
		h.failOver(time.Second, load)
		if h.run(10*time.Second, load); float64(h.served) < 9.5*h.capacity() || h.longest > 9*time.Second {
			t.Errorf("after a failover, %d proxies served %d, and one waited %v", proxies, h.served, h.longest)
		}
	}
}

// Each client pauses after its answer, or its refusal. Their queue takes about 3 s.
func TestSteadyClientsAreNotRefused(t *testing.T) {
	for _, pause := range []time.Duration{10 * time.Millisecond, 150 * time.Millisecond, time.Second, 5 * time.Second} {
		h := newHost(1, 2, time.Millisecond)
		clients := int((3*time.Second + pause).Seconds() * h.capacity())
		var due []time.Duration
		began, joined, answered := h.now, 0, 0
		h.run(40*time.Second, func() {
			for ; joined < clients && time.Duration(joined)*15*time.Second <= time.Duration(clients)*(h.now-began); joined++ {
				h.send(h.proxies[0], false)
			}
			for ; answered < h.served+h.refused; answered++ {
				due = append(due, h.now+pause)
			}
			for ; len(due) > 0 && due[0] <= h.now; due = due[1:] {
				h.send(h.proxies[0], false)
			}
		})
		if h.refused > 0 || h.longest < 2*time.Second {
			t.Errorf("with pauses of %v, %d were refused, and the longest wait was %v", pause, h.refused, h.longest)
		}
	}
}

func TestAQueueThatIsNoOverloadIsNotRefused(t *testing.T) {
	for name, begin := range map[string]func(*host) func(){
		"a closed loop": func(h *host) func() { return h.closed(3 * int(h.capacity())) },
		"a burst": func(h *host) func() {
			for range 3 * int(h.capacity()) {
				h.send(h.proxies[0], false)
			}
			return h.open(0.7)
		},
		"a backlog": func(h *host) func() {
			h.failOver(3*time.Second, h.open(0.9))
			return h.open(0.9)
		},
		"a network that is slow for a while": func(h *host) func() {
			load, until := h.open(0.7), h.now+3*time.Second
			return func() {
				if h.trip = time.Millisecond; h.now < until {
					h.trip = 800 * time.Millisecond
				}
				load()
			}
		},
	} {
		h := newHost(1, 2, time.Millisecond)
		h.run(2*time.Second, h.open(0.7))
		if h.run(20*time.Second, begin(h)); h.refused > 0 || h.longest < 2*time.Second {
			t.Errorf("%s: %d were refused, and the longest wait was %v", name, h.refused, h.longest)
		}
	}
}

func TestWorkThatHasBegunIsNotTheOneRefused(t *testing.T) {
	h := newHost(1, 2, time.Millisecond)
	p, load := h.proxies[0], h.open(3)
	var begun []*task
	h.run(7*time.Second, load) // its queue is about to be cut
	for range 500 {
		h.run(brief, load)
		next := &task{proxy: p, statements: 1}
		next.Request = Request{Owner: next, Line: &p.class.Primary, Place: h.now - time.Minute, Begun: true}
		p.Enqueue(&next.Request, h.now)
		begun = append(begun, next)
	}
	if h.run(time.Second, load); h.refused == 0 || slices.ContainsFunc(begun, func(t *task) bool { return t.statements > 0 }) {
		t.Errorf("one has not run, and %d others were refused", h.refused)
	}
}

func TestWorkThatIsSlowOnlyInACrowdIsLimitedAgain(t *testing.T) {
	h := newHost(1, 2, slice)
	h.learns, h.proxies[0].class.Shape(0).cost = true, 100*slowCost
	h.run(10*time.Second, h.closed(300))
	if h.run(time.Second, h.closed(300)); h.busy > 20 {
		t.Errorf("%.0f backends are at work", h.busy)
	}
}

func TestEarlierCheapWorkDoesNotExcuseAnOverload(t *testing.T) {
	h := newHost(1, 16, slice)
	h.run(2*time.Second, h.open(0.9))
	h.run(time.Second, func() {})
	h.trip = 100 * time.Millisecond // the share then carries 500 a second
	if h.run(8*time.Second, h.open(0.25)); h.longest > firstCut {
		t.Errorf("one waited %v", h.longest)
	}
}

func TestOnlyItsOwnBackendsStrainThePrimary(t *testing.T) {
	for name, c := range map[string]struct {
		load     control.Load
		age      time.Duration
		strained bool
	}{
		"full":                  {control.Load{Cores: 4, Running: 3}, 0, true},
		"full a while ago":      {control.Load{Cores: 4, Running: 3}, 3 * measureEvery, false},
		"half idle":             {control.Load{Cores: 4, Running: 2, Idle: 0.5}, 0, false},
		"full of others' doing": {control.Load{Cores: 4, Running: 1}, 0, false},
	} {
		var s Scheduler
		s.NewEpoch("first")
		s.facts.Now = c.age
		if s.Measured("first", c.load, true); (s.PrimaryStrain() > 0) != c.strained {
			t.Errorf("%s: the strain is %v", name, s.PrimaryStrain())
		}
	}
}
