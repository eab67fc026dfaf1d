package pool

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

// nearShare runs reads, and returns the part of the busy backends that were in the proxy's zone.
func (g *rig) nearShare(d time.Duration, reads int, after control.LSN) float64 {
	var near, all int
	g.run(d, func() {
		for range reads {
			j := &job{rig: g}
			j.Request = Request{Owner: j, Line: &g.class.Replicas, Kind: Read, Place: g.facts.Now, After: after}
			g.Enqueue(&j.Request, g.facts.Now)
		}
		g.send(2, Transaction, same)
		near += g.class.Node("replica0").busy
		all += g.class.Node("replica0").busy + g.class.Node("replica1").busy
	})
	return float64(near) / float64(all)
}

func zonedRig() *rig {
	g := newRig(40)
	g.facts.Near, g.facts.Successor = []string{"replica0"}, "replica1"
	g.nearShare(5*time.Second, 2, 0)
	return g
}

func TestReadsStayInTheZoneThoughTheSuccessorHasIdleBackends(t *testing.T) {
	g := zonedRig()
	dialled := g.dialled
	if share := g.nearShare(10*time.Second, 2, 0); share != 1 || g.dialled != dialled {
		t.Errorf("%.2f of the reads stayed, and %d backends were opened", share, g.dialled-dialled)
	}
	if open := g.class.Node("replica1").open; open < 8 {
		t.Errorf("the successor has %d backends for the primary's 8", open)
	}
}

func TestReadsLeaveAZoneThatIsBehindAndComeBack(t *testing.T) {
	g := zonedRig()
	g.facts.Frontier.Replicas[1].Replayed = 9
	g.nearShare(time.Second, 2, 9)
	if share := g.nearShare(5*time.Second, 2, 9); share != 0 || g.class.Replicas.Waiting() > 0 {
		t.Errorf("%.2f of the reads went to a replica that is behind, and %d wait", share, g.class.Replicas.Waiting())
	}
	g.facts.Frontier.Replicas[0].Replayed = 9
	if share := g.nearShare(5*time.Second, 2, 9); share < 0.99 {
		t.Errorf("only %.2f of the reads came back", share)
	}
}

func TestReadsLeaveAZoneWithoutRoomAndComeBack(t *testing.T) {
	g := zonedRig()
	g.class.Node("replica0").Bar(g.facts.Now + 5*time.Second)
	if share := g.nearShare(5*time.Second, 6, 0); share > 0.9 || share == 0 || g.class.Replicas.Waiting() > 6*6 {
		t.Errorf("%.2f of the reads stayed, and %d wait", share, g.class.Replicas.Waiting())
	}
	g.nearShare(10*time.Second, 4, 0)
	if share := g.nearShare(5*time.Second, 4, 0); share < 0.99 {
		t.Errorf("only %.2f of the reads came back", share)
	}
}
