package pool

import (
	"testing"
	"time"
)

func TestAShapeIsNotBlamedForTheProxysOwnDelay(t *testing.T) {
	for _, c := range []struct {
		turn  time.Duration
		quick bool
	}{{time.Millisecond, false}, {40 * time.Millisecond, true}} {
		g := newRig(8)
		s, b := g.class.sched, &Backend{Line: &g.class.Replicas, Node: g.class.Node("b")}
		r, now := &Request{Kind: ShortRead, Shape: &Shape{}}, g.facts.Now
		for range 4 {
			sentAt := now
			for ; now < sentAt+80*time.Millisecond; now += c.turn {
				s.Begin(Facts{Now: now, Frontier: g.facts.Frontier})
				s.Sleep(time.Millisecond)
			}
			b.Learn(r, sentAt, now, false)
		}
		if r.Shape.Quick() != c.quick {
			t.Errorf("reads of 80 ms, in turns of %s, count as quick: %v", c.turn, r.Shape.Quick())
		}
	}
}
