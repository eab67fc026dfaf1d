package pool

import (
	"slices"
	"testing"
	"time"
)

func (g *rig) sendJob(j job) {
	j.rig, j.Owner, j.Line, j.Place = g, &j, &g.class.Primary, g.facts.Now
	g.Enqueue(&j.Request, g.facts.Now)
}

// warm gives a rig whose whole share is open, and marked by ordinary work that keeps half of it busy.
func warm() (g *rig, ordinary func()) {
	g = newRig(32)
	ordinary = func() {
		for range 4 {
			g.sendJob(job{mark: 1})
		}
	}
	g.run(time.Second, func() { g.flood(); ordinary() })
	g.run(time.Second, ordinary)
	g.dialled, g.served, g.longest = 0, 0, 0
	return g, ordinary
}

func TestNoHabitReplacesBackendsFasterThanTheRate(t *testing.T) {
	const seconds = 20
	next := 1
	for name, habit := range map[string]func(g *rig){
		"each needs a backend of its own": func(g *rig) { next++; g.sendJob(job{Request: Request{Picky: true}, mark: next}) },
		"each uses its backend up":        func(g *rig) { g.sendJob(job{Request: Request{Shape: g.class.Shape(1)}, usesUp: true}) },
		"each does so under a new name":   func(g *rig) { g.sendJob(job{Request: Request{UsesUp: true}, usesUp: true}) },
	} {
		g, ordinary := warm()
		g.run(seconds*time.Second, func() { ordinary(); habit(g) })
		if most := ReplaceBurst + seconds*ReplaceRate + 32; g.dialled > most || g.servedApart < seconds*ReplaceRate {
			t.Errorf("%s: %d backends were opened, where %d may be, for %d such requests", name, g.dialled, most, g.servedApart)
		}
		if g.longest > 20*tick || g.served < seconds*3990 {
			t.Errorf("%s: %d others were served, and one waited %v", name, g.served, g.longest)
		}
	}
}

func TestPickyRequestsLeaveMostBackendsWarm(t *testing.T) {
	g, ordinary := warm()
	old, next := slices.Clone(g.backends), 1
	g.run(20*time.Second, func() {
		ordinary()
		next++
		g.sendJob(job{Request: Request{Picky: true}, mark: next})
	})
	if left := slices.DeleteFunc(old, func(b *Backend) bool { return b.State >= Closing }); len(left) < 22 {
		t.Errorf("only %d of 32 are left", len(left))
	}
}

func TestBackendsAreKeptForRequestsThatOthersWouldSpoilThemFor(t *testing.T) {
	g, ordinary := warm()
	both := func() {
		for g.class.Primary.normal.len() < 100 {
			ordinary()
		}
		g.sendJob(job{Request: Request{Picky: true}, mark: 2})
	}
	g.run(2*time.Second, both)
	g.dialled, g.servedApart = 0, 0
	if g.run(10*time.Second, both); g.dialled > 0 || g.servedApart < 9900 {
		t.Errorf("%d backends were opened, and %d of 10,000 picky requests served", g.dialled, g.servedApart)
	}
}

func TestABackendIsReplacedOnceNoRequestCanUseIt(t *testing.T) {
	g := newRig(4)
	g.run(time.Second, g.flood)
	b := g.backends[0]
	shunnedFor := func(d time.Duration) (replaced bool) {
		b.Learn(&Request{Shape: &Shape{}}, g.facts.Now, g.facts.Now, false)
		g.run(d, func() { replaced = g.Shun(b) || replaced })
		return replaced
	}
	for range 10 {
		if shunnedFor(2 * Stall) {
			t.Fatal("a backend was replaced that some requests still use")
		}
	}
	if !shunnedFor(time.Second) {
		t.Error("a backend was kept that none uses")
	}
}
