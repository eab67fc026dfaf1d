package pool

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

// newFleetRig has six replicas, and a load that wavers about so many transactions and reads in each tick.
func newFleetRig(share int, transactions, reads float64) (*rig, func()) {
	g, random := newRig(share), rand.New(rand.NewPCG(1, 2))
	for i := 2; i < 6; i++ {
		g.facts.Frontier.Replicas = append(g.facts.Frontier.Replicas, control.Replica{Name: "replica" + strconv.Itoa(i)})
	}
	about := func(mean float64) int { return int(mean*(0.5+random.Float64()) + random.Float64()) }
	return g, func() {
		g.send(about(transactions), Transaction, same)
		g.send(about(reads), ShortRead, same)
	}
}

func TestTheSuccessorHasThePrimarysBackendsReady(t *testing.T) {
	for name, c := range map[string]struct {
		share               int
		transactions, reads float64
		atLeast             int
	}{
		"with room to spare":      {100, 2.5, 3, 14},
		"with none":               {33, 2.5, 10, 10},
		"where nothing is read":   {33, 2.5, 0, 14},
		"where writes need most":  {33, 4, 10, 4},
		"where little is written": {33, 0.01, 10, 0},
	} {
		t.Run(name, func(t *testing.T) {
			plain, load := newFleetRig(c.share, c.transactions, c.reads)
			plain.run(15*time.Second, load)
			plain.longest = 0
			plain.run(10*time.Second, load)

			g, load := newFleetRig(c.share, c.transactions, c.reads)
			g.run(3*time.Second, load)
			g.facts.Successor = "replica3"
			g.run(12*time.Second, load)
			successor, busy, all := g.class.Node("replica3"), 0, 0
			g.dialled, g.closed, g.longest = 0, 0, 0
			g.run(10*time.Second, func() {
				load()
				busy, all = busy+successor.busy, all+g.class.Replicas.open-len(g.class.Replicas.idle)
			})

			if successor.open < c.atLeast || len(g.backends) > c.share || busy > all/3 {
				t.Errorf("it has %d of %d backends, and does %d of %d parts of the reading", successor.open, len(g.backends), busy, all)
			}
			if g.dialled+g.closed > 2 || g.longest > plain.longest+2*tick {
				t.Errorf("a steady load opened %d and closed %d, and waited %v in place of %v", g.dialled, g.closed, g.longest, plain.longest)
			}
		})
	}
}

func TestTheReserveGivesWayToThePrimarysQueue(t *testing.T) {
	g, load := newFleetRig(33, 2.5, 0)
	g.facts.Successor = "replica3"
	g.run(10*time.Second, load)
	if g.run(500*tick, g.flood); g.class.Primary.open < 31 {
		t.Errorf("the primary has %d backends", g.class.Primary.open)
	}
}

func TestTheReserveBecomesThePrimarysLineAndIsPassedOnSlowly(t *testing.T) {
	g, load := newFleetRig(40, 2.5, 3)
	g.facts.Successor = "replica0"
	g.run(10*time.Second, load)
	g.run(10*tick, func() {})
	g.NewEpoch("replica0")
	for _, b := range slices.Clone(g.backends) {
		if b.Node.Name == "primary" {
			g.Enter(b, Gone, g.facts.Now)
		} else {
			g.Enter(b, Idle, g.facts.Now)
		}
	}
	g.facts.Frontier.Replicas, g.facts.Successor = g.facts.Frontier.Replicas[1:], "replica1"
	if g.Resume(g.facts.Now); float64(g.class.Primary.open+1) < g.class.Primary.target {
		t.Errorf("the new primary has %d backends, for a target of %.1f", g.class.Primary.open, g.class.Primary.target)
	}
	next := g.class.Node("replica1")
	for range 20 {
		before := next.open
		if g.run(500*tick, load); next.open > before+6 {
			t.Fatalf("the next successor went from %d to %d backends at once", before, next.open)
		}
	}
	if next.open < 12 {
		t.Errorf("the next successor has %d backends", next.open)
	}
}
