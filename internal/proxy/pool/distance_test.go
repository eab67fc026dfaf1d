package pool

import (
	"testing"
	"time"
)

// turn leaves every login under way, and counts the reads that are sent back.
func (g *rig) turn(after time.Duration) (sentBack int) {
	g.facts.Now += after
	g.facts.Heard = g.facts.Now
	g.Begin(g.facts)
	for d := g.Next(); d != nil; d = g.Next() {
		if _, is := d.(SendBack); is {
			sentBack++
		}
		g.carryOut(d)
	}
	return sentBack
}

func TestAllWhoWaitForAFarPrimaryHaveLoginsAtOnce(t *testing.T) {
	for trip, want := range map[time.Duration]int{time.Millisecond: 2, 80 * time.Millisecond: 8} {
		g := newRig(40)
		g.class.peak = 2
		g.NewEpoch("next")
		g.facts.Serving = false
		for range 8 {
			g.Expect(g.class)
		}
		g.turn(tick)
		g.class.Node("next").Reached(trip)
		if g.turn(trip); g.dialled != want {
			t.Errorf("%v away, %d logins are under way, want %d", trip, g.dialled, want)
		}
	}
}

func TestAReadWaitsForNoLoginFromAfar(t *testing.T) {
	for trip, want := range map[time.Duration]int{time.Millisecond: 0, 80 * time.Millisecond: 1} {
		g := newRig(40)
		g.class.Node("primary").Reached(trip)
		g.send(1, ShortRead, same)
		if got := g.turn(tick) + g.turn(g.facts.ReplicaWait); got != want || g.dialled == 0 {
			t.Errorf("%v away, %d reads are sent back, want %d; %d logins", trip, got, want, g.dialled)
		}
	}
}
