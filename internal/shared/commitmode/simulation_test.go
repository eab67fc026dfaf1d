package commitmode_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
)

var schedules = flag.Uint64("schedules", 200, "how many seeds the simulation tries")

const step = 10 * time.Millisecond

// A mutant breaks one rule, where the agent, the server or a proxy carries it out.
type mutant string

const (
	sound           mutant = ""
	shortLease      mutant = "the agent does not wait out the leases without Hold"
	forgetsLeases   mutant = "a restarted agent does not wait out its predecessor's leases"
	forgetsPermits  mutant = "a restarted agent ignores the record"
	forgetsWindow   mutant = "it takes its predecessor's permits for used up"
	noExpire        mutant = "permits are not used up"
	noOutwait       mutant = "commits under way are not waited for"
	noBarrier       mutant = "no last barrier"
	flushedOnly     mutant = "the frontier covers only what is flushed"
	trustsForever   mutant = "a proxy without a lease goes on as it was last told"
	permitUnchecked mutant = "the server does not check the permit"
)

// server is the primary of one epoch.
type server struct {
	epoch              uint64
	end, flushed, safe uint64
	lastAsync          uint64 // the latest commit that was shown without waiting
	guards             map[int]bool
	stalled            bool
}

type proxy struct {
	dead, cut   bool
	frozenUntil time.Duration
	slow        float64 // its clock's rate
	server      *server
	frontier    route.Frontier
	feed        int           // numbers its connections to the agent
	lastArrival time.Duration // of an answer, which keeps them in order
	inbox       []func()
	held        []reply
}

type reply struct {
	ticket route.Ticket
	saw    uint64
}

type agent struct {
	*commitmode.Agreement
	*demanding
	origin time.Duration
	busy   bool
}

type event struct {
	at time.Duration
	do func()
}

type world struct {
	*rand.Rand
	mutant   mutant
	now      time.Duration
	events   []event
	server   *server
	agent    *agent // nil while it restarts
	recorded uint64 // the epoch in the agent's file
	proxies  []*proxy
	wanted   bool
	lease    time.Duration
	calm     bool
	commits  int
	exposing

	violation           string
	shown               bool // the violation is one of safety
	async, held, cycles int
}

func (w *world) oneIn(n int) bool { return w.IntN(n) == 0 }

// delay is mostly short, and now and then seconds long.
func (w *world) delay() time.Duration {
	if !w.calm && w.oneIn(40) {
		return time.Duration(w.Int64N(int64(3 * time.Second)))
	}
	return time.Duration(w.IntN(3)) * step
}

func (w *world) after(d time.Duration, do func()) { w.events = append(w.events, event{w.now + d, do}) }

func (w *world) clock(p *proxy) time.Duration { return time.Duration(float64(w.now) * p.slow) }

func (w *world) join() {
	w.proxies = append(w.proxies, &proxy{slow: 1 - 0.03*float64(w.IntN(2)), server: w.server})
}

func (w *world) startAgent() {
	w.agent = &agent{origin: w.now, Agreement: commitmode.NewAgreement(w.recorded == w.server.epoch && w.mutant != forgetsPermits)}
	if w.mutant == forgetsLeases {
		w.agent.origin -= 2 * commitmode.LongestTrust
	}
	w.startDemand(w.agent)
}

func (w *world) fault() {
	p := w.proxies[w.IntN(len(w.proxies))]
	switch w.IntN(12) {
	case 0:
		p.frozenUntil = w.now + time.Duration(w.Int64N(int64(4*time.Second)))
	case 1, 2:
		p.cut = !p.cut
	case 3:
		p.dead = true
		w.join()
	case 4, 5, 6:
		if w.agent != nil {
			w.agent = nil
			w.after(w.delay(), w.startAgent)
			w.lease = []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 900 * time.Millisecond, 5 * time.Second}[w.IntN(4)]
		}
	case 7:
		w.server.stalled = !w.server.stalled
	case 8:
		if a := w.agent; a != nil && w.oneIn(3) { // the same agent, over a server that has restarted
			w.server = &server{epoch: w.server.epoch + 1, end: w.server.safe, flushed: w.server.safe, safe: w.server.safe, guards: map[int]bool{}}
			w.agent = &agent{origin: a.origin, Agreement: commitmode.NewAgreement(false)}
			if w.oneIn(2) { // it begins as the last one ended
				w.recorded, w.wanted = w.server.epoch, true
				w.agent.Done(w.agent.Next(true))
			}
			w.startDemand(w.agent)
		}
	default:
		w.wanted = (w.IntN(3) > 0) != w.exposes // they matter while the server waits
	}
}

// ask sends a frontier request.
func (w *world) ask(p *proxy) {
	a, s := w.agent, p.server
	if p.cut || a == nil || s != w.server {
		p.feed++
		p.frontier.Disconnected()
		return
	}
	if p.frontier.Due(w.clock(p), len(p.held) > 0) > 0 {
		return
	}
	p.frontier.Sent(w.clock(p))
	feed := p.feed
	r := commitmode.Request{Lease: w.lease, End: s.end, Window: []uint64{50, 5000, 1 << 30}[w.IntN(3)]}
	if w.mutant == shortLease {
		r.Lease /= 2
	}
	f := control.Frontier{Epoch: s.epoch, Fresh: control.LSN(s.flushed), Safe: control.LSN(s.safe), Lease: w.lease}
	answer := a.Answer(w.now-a.origin, r)
	if f.Hold, f.AsyncBelow = answer.Hold, control.LSN(answer.AsyncBelow); f.Hold && w.mutant != flushedOnly {
		f.Written = control.LSN(s.end)
	}
	w.stampDemand(a, p, &f)
	p.lastArrival = max(p.lastArrival, w.now+w.delay())
	w.deliver(p, p.lastArrival-w.now, func() {
		if feed == p.feed {
			p.frontier.Answer(w.clock(p), &f, p.server.epoch)
		}
	})
}

func (w *world) deliver(p *proxy, d time.Duration, do func()) {
	w.after(d, func() { p.inbox = append(p.inbox, do) })
}

// answer has the server tell the proxy something, which rests on all that it shows.
func (w *world) answer(p *proxy, s *server) {
	saw := s.lastAsync
	w.deliver(p, w.delay(), func() {
		holds := p.frontier.Holds(w.clock(p))
		if w.mutant == trustsForever {
			holds = p.frontier.Latest.Hold
		}
		switch {
		case s != p.server:
		case holds:
			p.held = append(p.held, reply{p.frontier.Ticket(), saw})
			w.held++
		default:
			w.release(p, saw)
		}
	})
}

func (w *world) release(p *proxy, saw uint64) {
	if saw > p.server.safe && w.violation == "" {
		w.shown, w.violation = true, fmt.Sprintf("at %s a client is shown the commit at %d, and the quorum has %d", w.now, saw, p.server.safe)
	}
}

// write sends a commit that may wait any time for its marker, and then for its end.
func (w *world) write(p *proxy) {
	s, permit := p.server, uint64(p.frontier.Latest.AsyncBelow)
	if permit == 0 {
		return // one that waits is visible only once it is safe
	}
	w.commits++
	id := w.commits
	w.after(w.delay(), func() {
		s.guards[id], s.end = true, s.end+1
		async := s.end < permit || w.mutant == permitUnchecked
		w.after(w.delay(), func() {
			if s.end++; async {
				s.lastAsync = s.end
				w.async++
				w.answer(p, s)
			}
			delete(s.guards, id)
		})
	})
}

func (w *world) runProxy(p *proxy) {
	if p.dead || w.now < p.frozenUntil {
		return
	}
	if p.server != w.server && !p.cut && w.oneIn(5) {
		p.server, p.held = w.server, nil
		p.feed++
		p.frontier.NewEpoch()
	}
	for _, do := range p.inbox {
		do()
	}
	p.inbox = p.inbox[:0]
	p.held = slices.DeleteFunc(p.held, func(r reply) bool {
		safe := p.frontier.Safe(r.ticket)
		if safe {
			w.release(p, r.saw)
		}
		return safe
	})
	w.ask(p)
	w.answer(p, p.server) // an open transaction needs no lease
	w.write(p)
	w.expose(p)
}

// runAgent begins the next task. Its steps happen at different times, and it may fail.
func (w *world) runAgent(a *agent, s *server) {
	if a == nil || a.busy {
		return
	}
	task := a.Next(w.wanted)
	if task == commitmode.None {
		return
	}
	var await func(done func() bool)
	await = func(done func() bool) {
		w.after(w.delay(), func() {
			switch {
			case a != w.agent:
			case !w.calm && w.oneIn(20):
				a.busy = false
			case !done():
				await(done)
			default:
				w.after(w.delay(), func() { a.Done(task); a.busy = false })
			}
		})
	}
	a.busy = true
	switch task {
	case commitmode.Record:
		await(func() bool { w.recorded = s.epoch; return true })
	case commitmode.Expire:
		await(func() bool {
			if w.mutant == forgetsWindow {
				a.Limit(s.end - commitmode.MaxWindow)
			}
			limit := a.Limit(s.end)
			if s.end >= limit || w.mutant == noExpire {
				return true
			}
			s.end += min(limit-s.end, 1<<20)
			return false
		})
	case commitmode.Outwait:
		awaited := map[int]bool{}
		for id := range s.guards {
			awaited[id] = w.mutant != noOutwait
		}
		await(func() bool {
			for id := range s.guards {
				if awaited[id] {
					return false
				}
			}
			return true
		})
	case commitmode.Barrier:
		end := s.end
		w.cycles++
		await(func() bool { return s.safe >= end || w.mutant == noBarrier })
	case commitmode.Forget:
		await(func() bool { w.recorded = 0; return true })
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end && w.violation == ""; w.now += step {
		if !w.calm && w.oneIn(40) {
			w.fault()
		}
		due := w.events
		w.events = nil
		var later []event
		for _, e := range due {
			if e.at <= w.now {
				e.do()
			} else {
				later = append(later, e)
			}
		}
		w.events = append(later, w.events...)
		if s := w.server; !s.stalled && w.oneIn(2) {
			s.safe, s.flushed = s.flushed, s.end
		}
		w.runAgent(w.agent, w.server)
		w.cover(w.agent, w.server)
		for _, p := range w.proxies {
			w.runProxy(p)
		}
	}
}

// simulate runs half a minute of faults. Left alone, the agent must then reach either mode.
func simulate(seed uint64, m mutant, exposes bool) *world {
	const start = 16 << 20
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), mutant: m, wanted: true, lease: 300 * time.Millisecond}
	w.server = &server{epoch: 1, end: start, flushed: start, safe: start, guards: map[int]bool{}}
	w.exposes, w.files, w.wanted = exposes, map[*exposure]bool{}, !exposes
	w.startAgent()
	for range 3 {
		w.join()
	}
	w.run(30 * time.Second)

	w.calm, w.server.stalled = true, false
	w.run(5 * time.Second)
	for _, p := range w.proxies {
		p.cut = false
	}
	for _, want := range []commitmode.Mode{commitmode.Async, commitmode.Sync} {
		w.wanted = want == commitmode.Async
		if w.run(4 * time.Second); w.violation == "" && w.agent.Mode() != want {
			w.violation = fmt.Sprintf("left alone, the mode stays %s and does not become %s", w.agent.Mode(), want)
		}
	}
	return w
}

func TestNoClientIsShownACommitThatTheQuorumLacks(t *testing.T) {
	t.Parallel()
	var async, held, cycles int
	for seed := range *schedules {
		w := simulate(seed, sound, false)
		if w.violation != "" {
			t.Fatalf("seed %d: %s", seed, w.violation)
		}
		async, held, cycles = async+w.async, held+w.held, cycles+w.cycles
	}
	t.Logf("%d commits did not wait, %d replies were held, and the mode closed %d times", async, held, cycles)
	if cycles < 2*int(*schedules) {
		t.Error("the schedules hardly change the mode")
	}
}

func TestTheSimulationCatchesEachBrokenRule(t *testing.T) {
	catches(t, false, shortLease, forgetsLeases, forgetsPermits, forgetsWindow, noExpire, noOutwait, noBarrier, flushedOnly, trustsForever, permitUnchecked)
}

func catches(t *testing.T, exposes bool, mutants ...mutant) {
	t.Parallel()
	for _, m := range mutants {
		t.Run(string(m), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(200) {
				if w := simulate(seed, m, exposes); w.shown {
					t.Logf("seed %d: %s", seed, w.violation)
					return
				}
			}
			t.Error("no schedule shows a client an unsafe commit")
		})
	}
}
