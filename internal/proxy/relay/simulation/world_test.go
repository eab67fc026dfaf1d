// Package simulation checks the promises from the clients' side. Real relays, driven only through
// their exported interface, and the agent's real verdicts run against a model of the servers and their log.
// A seed decides the applications, the faults and the order of all events.
package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit/seeded"
)

// climate is what a seed fixes for the whole of its schedule.
type climate struct {
	tick                   time.Duration
	chance                 float64 // that what could happen in a turn does
	faults                 bool
	roughness              int // turns between disturbances, on average
	pressure               int // see link.scale
	share, users, patience int
	replayDelay            int
	otherWriters           int
	lease, gateLimit       time.Duration
	answerDelay, loginTime time.Duration
	window                 control.LSN // by which the permit for asynchronous commits leads the safe position
	modes                  bool        // the commit mode changes
	builtin                bool        // the engine is the built-in database, and not PostgreSQL
	mix                    mix
	blockReads             bool
	sessionConsistency     bool
	workersDie             bool
	provesDeaths           bool // a hang-up shows that a backend was killed, and no other lock is retaken, as by default
}

type world struct {
	*rand.Rand
	seeded.Recorder
	pidBlocks *rand.Rand // apart from the rest, so that it moves no schedule
	climate
	cluster
	contest
	t    *testing.T
	seen seeded.Totals
	now  time.Duration

	proxies  []*proxy
	clients  []*client
	leaving  []*client
	servers  []*server
	requests []*request
	tasks    []task
	pids     uint32

	term          *term
	lastOpened    uint64
	leasedTo      time.Duration // by a primary that has gone silent
	wantAsync     bool
	lastAsync     control.LSN
	justCommitted bool
	holdsBlocks   bool // clients wait for a plan before they roll back
	newFailIn     int  // see server.failsIn
	unwatched     bool // the agent reads the catalog only when it is asked to
	terminated    bool // a backend, as an operator would

	outageTo, quorumStallsTo, serverStallsTo, looksStallTo time.Duration

	drawn  []*statement
	recent [6]*statement // for reads to ask about
	texts  []string      // one for each entry of the analyzers' caches
	keys   map[string]bool
}

type task struct {
	due func() bool
	run func()
}

func newWorld(t *testing.T, seed uint64, seen seeded.Totals) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 1)), pidBlocks: rand.New(rand.NewPCG(seed, 2)), t: t, seen: seen, now: time.Hour, keys: map[string]bool{}}
	ms := func(choices ...int) time.Duration { return time.Duration(w.pick(choices...)) * time.Millisecond }
	w.climate = climate{
		tick: ms(1, 2, 4) / 4, chance: float64(w.pick(7, 9)) / 10, faults: !w.oneIn(5), roughness: w.pick(10, 40), pressure: w.pick(1, 1000),
		users: w.pick(1, 2, 2, 3), patience: w.pick(1, 1, 8), replayDelay: w.pick(2, 2, 40), otherWriters: w.pick(2, 1000),
		lease: ms(60, 500), gateLimit: ms(2, 1000), answerDelay: ms(0, 0, 2), loginTime: ms(0, 3), window: control.LSN(w.pick(30, 300)),
		modes: w.oneIn(2), builtin: seed%8 == 7, mix: w.newMix(),
	}
	for i := range w.pick(3, 3, 5) {
		w.nodes = append(w.nodes, &node{name: fmt.Sprint("node", i), delay: w.pick(2, 6, 20)})
	}
	w.share = w.pick(2, 3, 4, 6)
	if w.oneIn(3) {
		w.share = w.pick(8, 8, 8, 12, 16, 32, 64)
	}
	return w
}

func (w *world) start(proxies, clients int) {
	for range proxies {
		w.proxies = append(w.proxies, w.newProxy(w.share))
	}
	w.drawn = []*statement{{by: &client{}}}
	for i := range w.recent {
		w.recent[i] = w.drawn[0]
	}
	w.primary, w.epoch, w.wantAsync = w.nodes[0], 1, w.modes
	w.newTerm()
	for _, text := range []string{`LISTEN "news"`, `UNLISTEN "news"`, `LISTEN "holdfast.sender"`, `LISTEN "holdfast.sender"; LISTEN "news"`} {
		w.willSend(text, text)
	}
	w.trace("%+v, %d proxies", w.climate, len(w.proxies))
	for range clients {
		w.clients = append(w.clients, w.connect())
	}
	w.t.Cleanup(func() {
		for _, s := range w.servers {
			s.stop()
		}
		for _, r := range w.requests {
			r.stop()
		}
	})
}

func (w *world) pick(choices ...int) int { return choices[w.IntN(len(choices))] }
func (w *world) oneIn(n int) bool        { return w.IntN(n) == 0 }
func (w *world) happens() bool           { return w.Float64() < w.chance }

func (w *world) later(run func())                 { w.when(func() bool { return true }, run) }
func (w *world) when(due func() bool, run func()) { w.tasks = append(w.tasks, task{due, run}) }

func (w *world) trace(format string, args ...any) {
	if *seeded.Trace {
		fmt.Printf("%v %s\n", w.now, fmt.Sprintf(format, args...))
	}
}

func (w *world) note(event string) {
	w.seen[event]++
	w.trace("%s", event)
}

func (w *world) failf(format string, args ...any) {
	w.t.Fatalf("at %v: %s", w.now, fmt.Sprintf(format, args...))
}

// willSend takes a text, and a key that is the same for those that share an entry in an analyzer's cache.
func (w *world) willSend(key, text string) {
	if strings.Contains(key, "function") {
		key = text // its body is a constant that counts
	}
	if !w.keys[key] {
		w.keys[key], w.texts = true, append(w.texts, text)
		for _, p := range w.proxies {
			p.warm(text)
		}
	}
}

// turn lets each thing that could happen do so, most likely.
func (w *world) turn(busy bool) {
	w.now += w.tick
	w.replicate()
	w.term.tend()
	tasks := w.tasks
	w.tasks = nil
	for _, t := range tasks {
		if t.due() && w.happens() {
			t.run()
		} else {
			w.tasks = append(w.tasks, t)
		}
	}
	w.requests = slices.DeleteFunc(w.requests, func(r *request) bool { return w.happens() && r.step() && r.done })
	for _, s := range w.servers {
		for (w.happens() || w.happens()) && s.step() { //nolint:staticcheck // two draws: a server is quicker than the rest
			if w.justCommitted && busy && w.faults && w.oneIn(10*w.roughness) {
				w.crash()
			}
			w.justCommitted = false
		}
		s.carry()
	}
	w.servers = slices.DeleteFunc(w.servers, func(s *server) bool { return s.dead && s.over })
	w.serveClients(busy)
	for _, p := range w.proxies {
		p.turn()
	}
}

func (w *world) serveClients(busy bool) {
	for i, c := range w.clients {
		if c.gone && busy {
			w.leaving, c = append(w.leaving, c), w.connect()
			w.clients[i] = c
		}
		if w.happens() {
			c.act(busy)
		}
		if c.carry() {
			c.excusedAt = w.now
		}
		c.checkWait()
	}
	w.leaving = slices.DeleteFunc(w.leaving, func(c *client) bool { c.carry(); return c.over })
}

// recover ends an outage, sooner or later.
func (w *world) recover(busy bool) {
	switch {
	case !w.dead:
	case w.now < w.outageTo:
		w.now += 25 * time.Millisecond
	case busy && w.oneIn(200):
		w.outageTo = w.now + hold + time.Second
	case w.oneIn(20):
		if w.silent {
			for _, r := range w.term.readers {
				w.leasedTo = max(w.leasedTo, r.until)
			}
		}
		w.promote()
	}
	if !w.dead && w.now < w.leasedTo {
		w.now += 5 * time.Millisecond
	}
}

func (w *world) disturb() {
	c, p := w.clients[w.IntN(len(w.clients))], w.proxies[w.IntN(len(w.proxies))]
	var s *server
	if len(w.servers) > 0 {
		s = w.servers[w.IntN(len(w.servers))]
	}
	until := w.now + time.Duration(w.pick(20, 100, 400))*w.tick
	switch n := w.IntN(46); {
	case n < 6:
		c.cancel()
	case n < 9 && !c.gone:
		c.leave()
	case n < 15:
		c.stallsTo = until
	case n < 18 && s != nil:
		s.stall(until)
	case n < 19:
		w.now += 20 * time.Millisecond
	case n < 21:
		w.wantAsync = w.modes && !w.oneIn(3)
	case n < 22:
		w.quorumStallsTo = w.now + (until-w.now)/4
	case n == 40:
		p.relay.Pause("")
		p.pausedTo = max(p.pausedTo, until)
		w.when(func() bool { return w.now >= p.pausedTo }, func() { p.relay.Resume("") })
	case n == 41:
		p.share = w.share - w.IntN(w.share/2)
		p.tellView()
	case n >= 44:
		if slices.Contains(w.mix.shapes, call) {
			w.redefineUnannounced(false)
		}
	case !w.faults:
	case n < 23:
		p.deafTo = until
	case n < 25 && !w.dead:
		w.crash()
	case n < 28 && s != nil && !s.dead && !s.guarded:
		s.vanish(until)
	case n < 34 && s != nil && !s.dead:
		s.trace("is cut off")
		s.cut()
	case n < 40 && s != nil:
		s.failsIn = 1 + w.IntN(12)
	case s != nil && !s.dead && !s.guarded && w.oneIn(4):
		s.terminate()
	}
}
