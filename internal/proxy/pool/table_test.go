package pool

import (
	"testing"
	"time"
)

// A waiter names the locked table at once, or in a later statement of its transaction.
func TestThoseWhoWaitForOneTableLeaveOthersABackend(t *testing.T) {
	for _, c := range []struct {
		first, table string
		shapes       int
	}{{"locked", "locked", 20}, {"users", "locked", 20}, {"altered", "altered", 2}, {"users", "altered", 2}} {
		g := newRig(16)
		named := func(key int, table string) *Shape {
			shape := g.class.Shape(uint64(key))
			shape.Name(func() []string { return []string{table} })
			return shape
		}
		send := func(shape *Shape) *Request {
			j := &job{rig: g}
			j.Request = Request{Owner: j, Line: &g.class.Primary, Place: g.facts.Now, Shape: shape}
			g.Enqueue(&j.Request, g.facts.Now)
			return &j.Request
		}
		write, other := named(100, c.table), named(101, "other")
		for _, locked := range []bool{false, true} {
			for key := range 20 {
				send(named(max(key, 20-c.shapes), c.first))
			}
			g.run(time.Second, func() {
				for _, b := range g.backends {
					if b.State == Busy && b.Since == g.facts.Now-tick {
						if b.Continue(write, g.facts.Now); locked {
							g.running[b] += time.Hour
						}
					}
				}
			})
		}
		bystander := send(other)
		if g.run(Stall, func() {}); bystander.Backend == nil {
			t.Errorf("behind transactions that are like %v, a request for another table got no backend", c)
		}
	}
}

func TestASecondWriteGetsTheLastBackendUnlessTheWholeTableIsLocked(t *testing.T) {
	for _, whole := range []bool{false, true} {
		g := newRig(16)
		g.tableLocked = whole
		send := func(key uint64, table string) *Request {
			j := &job{rig: g}
			j.Request = Request{Owner: j, Line: &g.class.Primary, Place: g.facts.Now, Shape: g.class.Shape(key)}
			j.Shape.Name(func() []string { return []string{table} })
			g.Enqueue(&j.Request, g.facts.Now)
			g.run(2*Stall, func() {
				for b := range g.running {
					g.running[b] += time.Hour
				}
			})
			return &j.Request
		}
		for range 20 {
			send(1, "locked")
		}
		if second, bystander := send(2, "locked"), send(3, "other"); (second.Backend == nil) != whole || (bystander.Backend != nil) != whole {
			t.Errorf("locked: %v; the second write has a backend: %v; one for another table: %v", whole, second.Backend != nil, bystander.Backend != nil)
		}
	}
}
