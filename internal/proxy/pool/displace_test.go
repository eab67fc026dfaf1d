package pool

import (
	"slices"
	"testing"
	"time"
)

// lockRig is a rig in which some requests wait for a lock for ever.
type lockRig struct {
	*rig
	waits     map[*Request]bool
	seated    map[*Backend]*Request
	able      bool // they can start over
	displaced int
	most      int // backends at once
}

func newLockRig(share, waiters int, able bool) *lockRig {
	g := &lockRig{rig: newRig(share), waits: map[*Request]bool{}, seated: map[*Backend]*Request{}, able: able}
	g.observe = g.follow
	for range waiters {
		g.waits[g.ask(g.class, Request{})] = true
	}
	g.pass(50 * tick)
	return g
}

func (g *lockRig) ask(c *Class, r Request) *Request {
	j := &job{rig: g.rig, Request: r}
	j.Owner, j.Line, j.Place = j, &c.Primary, g.facts.Now
	g.Enqueue(&j.Request, g.facts.Now)
	return &j.Request
}

func (g *lockRig) pass(d time.Duration) {
	g.run(d, func() { g.most = max(g.most, len(g.backends)) })
}

func (g *lockRig) follow(d Decision) {
	now := g.facts.Now
	switch d := d.(type) {
	case Grant:
		if g.waits[d.Request] {
			g.seated[d.Backend], g.running[d.Backend] = d.Request, now+time.Hour
		}
	case FindWaiters:
		able := slices.DeleteFunc(slices.Clone(d.Backends), func(b *Backend) bool { return !g.able || g.seated[b] == nil })
		for _, b := range g.Displace(d, len(g.seated), able, now) {
			r := g.seated[b]
			delete(g.seated, b)
			r.Displaced, r.Backend, g.running[b] = true, nil, now
			g.Enqueue(r, now)
			g.displaced++
		}
	}
}

func TestWaitersMakeWayForAnyClass(t *testing.T) {
	for _, own := range []bool{true, false} {
		g := newLockRig(8, 12, true)
		c := g.class
		if !own {
			c = g.NewClass(nil)
		}
		for i := range 20 {
			r := g.ask(c, Request{})
			if g.pass(4 * starvedAfter); r.Backend == nil {
				t.Fatalf("of the waiters' class: %v; request %d got no backend", own, i)
			}
		}
		if g.most > 8 {
			t.Errorf("there were %d backends", g.most)
		}
	}
}

func TestWaitersStayWhileNobodyIsStarved(t *testing.T) {
	g := newLockRig(8, 8, true)
	if g.pass(5 * time.Second); g.displaced > 0 || len(g.seated) != 8 {
		t.Errorf("%d were displaced, and %d wait", g.displaced, len(g.seated))
	}
}

func TestWaitersMakeWayForAnotherProxy(t *testing.T) {
	g := newLockRig(8, 8, true)
	g.facts.Share = 6
	if g.pass(3 * starvedAfter); len(g.backends) != 6 {
		t.Errorf("it has %d backends on a share of 6", len(g.backends))
	}
}

func TestTheSpareServesOnlyThoseWhoEndWaits(t *testing.T) {
	for _, share := range []int{0, 8} {
		g := newLockRig(share, 12, false)
		replay := g.ask(g.class, Request{Urgent: true})
		rescuers := []*Request{g.ask(g.class, Request{Urgent: true, Rescues: true}), g.ask(g.NewClass(nil), Request{Urgent: true, Rescues: true})}
		g.pass(Stall)
		if rescuers[0].Backend == nil || rescuers[1].Backend == nil || replay.Backend != nil || g.most != share+1 || len(g.backends) != share {
			t.Errorf("on a share of %d, served: %v, %v and the replay %v; %d backends at most, and %d are left",
				share, rescuers[0].Backend != nil, rescuers[1].Backend != nil, replay.Backend != nil, g.most, len(g.backends))
		}
	}
}

func TestThoseWhoMadeWayRunAgainWhileOthersStillWaitForLocks(t *testing.T) {
	g := newLockRig(8, 4, false)
	var again []*Request
	for range 10 {
		again = append(again, g.ask(g.class, Request{Displaced: true}))
	}
	g.run(2*restsFor, func() {
		g.waitersSeenUntil = g.facts.Now + restsFor
		for g.class.Primary.normal.len() < 20 {
			g.ask(g.class, Request{})
		}
	})
	if i := slices.IndexFunc(again, func(r *Request) bool { return r.Backend == nil }); i >= 0 {
		t.Errorf("request %d has not run again", i)
	}
}
