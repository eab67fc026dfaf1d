package commitmode

import (
	"math/rand/v2"
	"testing"
	"time"
)

// load is a fleet's traffic, and what its primary can do. Rates are a second.
type load struct {
	writes, delayed float64
	sync, async     float64 // the most writes in each mode
	hotRow          bool    // what limits them is a row, and not the backends
	braking         bool
	work            time.Duration // that a write takes in any mode
}

const barrier = 5 * time.Millisecond

// fleet plays loads to a policy, whose mode takes a lease to open.
type fleet struct {
	Policy
	noise    *rand.Rand
	opening  int
	switches int
}

// play returns the part of the time in which the mode was on.
func (f *fleet) play(l load, d time.Duration) float64 {
	if f.noise == nil {
		f.noise = rand.New(rand.NewPCG(1, 2))
	}
	on := 0
	for range d / Interval {
		o, most, hold := Observation{Elapsed: Interval, Barrier: barrier, Braking: l.braking, Mode: Sync}, l.sync, barrier+time.Millisecond
		if f.opening++; !f.Wanted() {
			f.opening = 0
		} else if o.Mode = Opening; f.opening > 3 {
			o.Mode, most, hold = Async, l.async, time.Millisecond
			if on++; f.opening == 4 {
				f.switches++
			}
		}
		scale := Interval.Seconds() * (0.95 + 0.1*f.noise.Float64())
		o.Commits, o.Inside = uint64(min(l.writes, most)*scale), uint64(l.delayed*scale)
		o.Running = time.Duration(o.Commits) * (hold + l.work)
		if l.writes > most && l.hotRow {
			o.Running *= 10
		} else if l.writes > most {
			o.Queued = 3 * o.Running
		}
		f.Observe(o)
	}
	return float64(on) / float64(d/Interval)
}

var (
	flood = load{writes: 60_000, sync: 20_000, async: 50_000}
	mix   = load{writes: 4500, delayed: 14_000, sync: 3000, async: 2500}
	calm  = load{writes: 1000, sync: 20_000, async: 50_000}
)

func TestTheModeIsOnOnlyWhereItPays(t *testing.T) {
	for name, c := range map[string]struct {
		load
		least, most float64 // of ten minutes
		switches    int
	}{
		"single writes queue":               {flood, 0.99, 1, 1},
		"beside a few other statements":     {load{writes: 3000, delayed: 300, sync: 2000, async: 4000}, 0.99, 1, 1},
		"on a hot row":                      {load{writes: 2000, sync: 200, async: 3000, hotRow: true}, 0.99, 1, 1},
		"they do not queue":                 {calm, 0, 0, 0},
		"the mix":                           {mix, 0, 0, 0},
		"reads on the primary":              {load{writes: 30_000, delayed: 10_000, sync: 20_000, async: 50_000}, 0, 0, 0},
		"the brake is on":                   {load{writes: 60_000, sync: 20_000, async: 50_000, braking: true}, 0, 0, 0},
		"just past what sync can do":        {load{writes: 20_500, sync: 20_000, async: 50_000}, 0.95, 1, 15},
		"the writes are slow in themselves": {load{writes: 1000, sync: 20_000, async: 50_000, work: 20 * time.Millisecond}, 0, 0.1, 15},
		"the processors are the limit":      {load{writes: 60_000, sync: 20_000, async: 19_000}, 0, 0.1, 15},
	} {
		var f fleet
		if on := f.play(c.load, 10*time.Minute); on < c.least || on > c.most || f.switches > c.switches {
			t.Errorf("%s: the mode is on for %.3f of the time, after %d switches", name, on, f.switches)
		}
	}
}

func TestTheModeFollowsTheTraffic(t *testing.T) {
	var f fleet
	for round := range 3 {
		for _, c := range []struct {
			what string
			load
			within time.Duration
			wanted bool
		}{
			{"a flood", flood, 300 * time.Millisecond, true},
			{"the mix", mix, Interval, false},
			{"a flood", flood, 300 * time.Millisecond, true},
			{"the brake", load{writes: 60_000, sync: 10_000, async: 50_000, braking: true}, Interval, false},
			{"a flood", flood, 300 * time.Millisecond, true},
			{"a calm", calm, 3 * time.Second, false},
			{"a flood", flood, 300 * time.Millisecond, true},
			{"silence", load{}, 3 * time.Second, false},
		} {
			if f.play(c.load, c.within); f.Wanted() != c.wanted {
				t.Fatalf("round %d: after %s of %s, wanted is %v", round, c.within, c.what, !c.wanted)
			}
			if f.play(c.load, 5*time.Second); f.Wanted() != c.wanted {
				t.Fatalf("round %d: it changed again under %s", round, c.what)
			}
		}
	}
}

func TestAFloodEndsTheRestAfterAFailedTrial(t *testing.T) {
	var f fleet
	slow := calm
	slow.work = 10 * time.Millisecond
	for f.play(slow, 5*time.Minute); f.Wanted(); {
		f.play(slow, time.Second)
	}
	slow.writes = 60_000
	if f.play(slow, 300*time.Millisecond); !f.Wanted() {
		t.Error("the mode stays off")
	}
}

func TestAStallTurnsTheModeOnOnlyForATrial(t *testing.T) {
	var f fleet
	f.play(calm, 10*time.Second)
	f.play(load{writes: 1000, sync: 300, async: 300}, 500*time.Millisecond)
	if f.play(calm, 3*time.Second); f.switches != 1 || f.Wanted() {
		t.Errorf("after %d switches, wanted is %v", f.switches, f.Wanted())
	}
}

func TestNextEpochKeepsTheModeOnlyWhileItPays(t *testing.T) {
	var old fleet
	old.play(flood, 10*time.Second)
	for name, c := range map[string]struct {
		load        load
		least, most float64
	}{"flood": {flood, 0.95, 1}, "calm": {calm, 0, 0.3}, "mix": {mix, 0, 0.03}} {
		next := fleet{opening: 3} // it has no lease to wait out
		next.Resume(old.Habit())
		if on := next.play(c.load, 10*time.Second); on < c.least || on > c.most || next.switches > 1 {
			t.Errorf("under the %s it is on for %.2f of the time, after %d switches", name, on, next.switches)
		}
	}
}

// The server can wait for these writes, but for a second in every five.
func TestTheModeStaysOnForAQueueThatKeepsComingBack(t *testing.T) {
	var f fleet
	for range 120 {
		f.play(load{writes: 3500, sync: 4000, async: 7000}, 4*time.Second)
		f.play(load{writes: 3500, sync: 3000, async: 7000}, time.Second)
	}
	if f.switches > 4 {
		t.Errorf("it was turned on %d times in ten minutes", f.switches)
	}
	if f.play(calm, 3*time.Second); f.Wanted() {
		t.Error("it has outlasted the load")
	}
}

func TestABacklogOfWritesMeetsTheModeOn(t *testing.T) {
	var old fleet
	if old.play(mix, 10*time.Second); old.Habit() != (Habit{}) {
		t.Error("the mix has left a habit")
	}
	writes := load{writes: 3500, sync: 4000, async: 7000}
	if old.play(writes, 10*time.Second); old.Wanted() {
		t.Fatal("the mode is on without a queue")
	}
	next := fleet{opening: 3}
	next.Resume(old.Habit())
	next.play(load{}, 3*Interval)                                         // the replays
	next.play(load{writes: 100, delayed: 5000, async: 7000}, Interval)    // reads that no replica takes yet
	next.play(load{writes: 3500, sync: 2000, async: 3400}, 3*time.Second) // cold backends
	if !next.Wanted() || next.switches != 1 {
		t.Errorf("after %d switches, wanted is %v", next.switches, next.Wanted())
	}
	if next.play(writes, warming); next.Wanted() {
		t.Error("it stays on without a gain")
	}
}
