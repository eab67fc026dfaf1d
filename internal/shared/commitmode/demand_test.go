package commitmode_test

import (
	"maps"
	"testing"
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
)

const (
	grantsAtOnce     mutant = "an exposure is granted before all proxies hold"
	noQuote          mutant = "a proxy is taken to hold once it has been sent the demand"
	forgetsExposures mutant = "a restarted agent ignores the open exposures"
	forgetsEnded     mutant = "it ignores those that have ended and are not covered"
	endsByTheClock   mutant = "an exposure ends when its proxy has been silent for a second"
	signalsLandFirst mutant = "the commits that a signal may yet hit are not waited for"
	endsUncovered    mutant = "no barrier after an exposure"
)

// exposure is a statement that cuts short a wait for the standbys, and its backend.
type exposure struct {
	owner *proxy
	gone  bool
}

// exposing is the world's part for them.
type exposing struct {
	exposes   bool
	files     map[*exposure]bool // the agent's
	endedFile bool
	exposed   int
}

// demanding is an agent's.
type demanding struct {
	demand    *commitmode.Demand
	open      map[*exposure]bool
	listeners map[[2]any]*commitmode.Listener // by proxy and connection
	covering  bool
}

func (w *world) startDemand(a *agent) {
	if !w.exposes {
		return
	}
	a.demanding = &demanding{demand: commitmode.NewDemand(w.Uint64N(1 << 62)), open: map[*exposure]bool{}, listeners: map[[2]any]*commitmode.Listener{}}
	if w.mutant != forgetsExposures {
		maps.Copy(a.open, w.files)
	}
	for range a.open {
		a.demand.Begin()
	}
	if w.endedFile && w.mutant != forgetsEnded {
		a.demand.Begin()
		a.demand.End()
	}
}

func (w *world) stampDemand(a *agent, p *proxy, f *control.Frontier) {
	if !w.exposes {
		return
	}
	key, quoted := [2]any{p, p.feed}, p.frontier.Latest.Demand
	if a.listeners[key] == nil {
		a.listeners[key] = &commitmode.Listener{}
	}
	if w.mutant == noQuote {
		quoted = a.demand.Serial()
	}
	if f.Demand = a.demand.Answer(w.now-a.origin, a.listeners[key], quoted, f.Lease, f.Hold); f.Demand != 0 {
		f.Hold, f.Written = true, control.LSN(p.server.end)
	}
}

// call has a proxy try the agent of its server until that is done, or the proxy or the server has gone.
func (w *world) call(p *proxy, s *server, done func(*agent) bool) {
	w.after(w.delay(), func() {
		if !p.dead && s == w.server && (p.cut || w.agent == nil || !done(w.agent)) {
			w.call(p, s, done)
		}
	})
}

// expose asks for leave, and then runs a statement that commits without waiting, or signals a commit.
func (w *world) expose(p *proxy) {
	if !w.exposes || w.calm || !w.oneIn(150) {
		return
	}
	s, e := p.server, &exposure{owner: p}
	run := func() {
		if e.gone {
			return
		}
		show := func() {
			s.end++
			s.lastAsync = s.end
		}
		if w.exposed++; w.oneIn(2) {
			show()
		} else {
			w.commits++
			victim := w.commits
			s.guards[victim] = true
			w.after(3*w.delay(), func() { show(); delete(s.guards, victim) })
		}
		w.deliver(p, w.delay(), func() { w.call(p, s, func(a *agent) bool { w.endExposure(a, e); return true }) })
	}
	w.call(p, s, func(a *agent) bool {
		if !a.open[e] {
			a.open[e], w.files[e] = true, true
			a.demand.Begin()
			w.watch(e, s)
		}
		granted := a.demand.UntilAllHold(w.now-a.origin) == 0 || w.mutant == grantsAtOnce
		if granted {
			w.deliver(p, w.delay(), func() { w.after(w.delay(), run) })
		}
		return granted
	})
}

// watch ends an exposure whose backend is gone, which is some time after its proxy or its server has.
func (w *world) watch(e *exposure, s *server) {
	w.after(10*step, func() {
		e.gone = e.gone || s != w.server || e.owner.dead && w.oneIn(5)
		if silent := w.now-e.owner.lastArrival > time.Second; w.agent != nil && (e.gone || silent && w.mutant == endsByTheClock) {
			w.endExposure(w.agent, e)
		}
		if w.files[e] {
			w.watch(e, s)
		}
	})
}

func (w *world) endExposure(a *agent, e *exposure) {
	if delete(w.files, e); a.open[e] {
		delete(a.open, e)
		w.endedFile = true
		a.demand.End()
	}
}

// cover waits for the commits under way, and then for the quorum.
func (w *world) cover(a *agent, s *server) {
	if !w.exposes || a == nil || a.covering {
		return
	}
	mark, due := a.demand.Uncovered()
	if a.covering = due; !due {
		return
	}
	awaited, end := maps.Clone(s.guards), uint64(0)
	var look func()
	look = func() {
		maps.DeleteFunc(awaited, func(id int, _ bool) bool { return !s.guards[id] || w.mutant == signalsLandFirst })
		if len(awaited) == 0 && end == 0 {
			end = s.end
		}
		switch {
		case a != w.agent:
		case end == 0 || s.safe < end && w.mutant != endsUncovered:
			w.after(step, look)
		default:
			a.demand.Covered(mark)
			_, w.endedFile = a.demand.Uncovered()
			a.covering = false
		}
	}
	look()
}

func TestNoClientIsShownACommitWhoseWaitWasCutShort(t *testing.T) {
	t.Parallel()
	exposed := 0
	for seed := range *schedules / 2 {
		w := simulate(seed, sound, true)
		if w.violation != "" {
			t.Fatalf("seed %d: %s", seed, w.violation)
		}
		if exposed += w.exposed; w.agent.demand.Serial() != 0 {
			t.Fatalf("seed %d: left alone, the proxies go on holding", seed)
		}
	}
	if t.Logf("%d statements ran", exposed); exposed < 5*int(*schedules) {
		t.Error("the schedules hardly run any")
	}
}

func TestTheSimulationCatchesEachBrokenRuleOfExposures(t *testing.T) {
	catches(t, true, grantsAtOnce, noQuote, forgetsLeases, forgetsExposures, forgetsEnded, endsByTheClock, signalsLandFirst, endsUncovered)
}

// The proxy has an answer without Hold on its way, between those of two demands.
func TestQuotingAnEarlierDemandProvesNothing(t *testing.T) {
	const now, lease = time.Minute, 300 * time.Millisecond
	d, l := commitmode.NewDemand(0), &commitmode.Listener{}
	d.Begin()
	first := d.Answer(now, l, 0, lease, false)
	d.End()
	mark, _ := d.Uncovered()
	d.Covered(mark)
	d.Answer(now, l, first, lease, false)
	d.Begin()
	second := d.Answer(now, l, first, lease, false)
	if wait := d.UntilAllHold(now); wait < lease {
		t.Errorf("the wait is %s", wait)
	}
	if d.Answer(now, l, second, lease, false); d.UntilAllHold(now) != 0 {
		t.Error("the present demand was quoted, and the wait goes on")
	}
}
