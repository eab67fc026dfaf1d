package relay

import (
	"strings"
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/shared/control"
)

func TestSessionsEndWithTheirCluster(t *testing.T) {
	w := newAsyncSimulation(t)
	w.view.Cluster, w.view.Epoch = "own", 104
	w.relay.SetView(w.view)
	idle, committing := w.newClient(), w.newClient()
	w.quorumDelay = never
	w.want("the answer", committing.query(insertRow), noAnswer)

	w.crash()
	w.view.Cluster, w.view.Epoch = "restored", 102
	w.promote()
	w.quorumDelay = 1
	for code, c := range map[string]simpleClient{failure.CodeAdminShutdown: idle, failure.CodeOutcomeUnknown: committing} {
		if told := string(c.link.out); !c.link.eof || !strings.Contains(told, "C"+code) {
			t.Errorf("a client that should have FATAL %s has %q", code, told)
		}
	}
	w.want("a new session's answer", w.newClient().query(readCount), "")
	w.want("replays", w.relay.counters.Replays, uint64(0))
}

func TestWhatCannotHaveCommittedEndsWithItsClusterInNoDoubt(t *testing.T) {
	for _, texts := range [][]string{{readCount}, {"begin", insertRow, "rollback"}, {"begin", readCount}, {"begin", insertRow}} {
		w := newAsyncSimulation(t)
		w.view.Cluster = "own"
		w.relay.SetView(w.view)
		c, last := w.newClient(), len(texts)-1
		for _, text := range texts[:last] {
			w.want(text, c.query(text), "")
		}
		w.wakeDelay = map[string]time.Duration{}
		for _, node := range w.view.Nodes {
			w.wakeDelay[node.Name] = time.Hour
		}
		w.want("the answer", c.query(texts[last]), noAnswer)
		w.view.Cluster = "restored"
		w.relay.SetView(w.view)
		w.turn(1)
		if told := string(c.link.out); !c.link.eof || !strings.Contains(told, "C"+failure.CodeAdminShutdown) {
			t.Errorf("%q got %q", texts, told)
		}
	}
}

func TestNoSessionOutlivesItsClusterByItsCheckpoint(t *testing.T) {
	const former = "own+102"
	for _, next := range []string{former, "own+203", "restored"} { // the same, a region's takeover, a founding
		for _, code := range []string{failure.CodeAdminShutdown, failure.CodeOutcomeUnknown} {
			for _, viewFirst := range []bool{true, false} {
				w := newAsyncSimulation(t)
				c := w.newClient().keep()
				if code == failure.CodeOutcomeUnknown {
					w.quorumDelay = never
					w.want("the answer", c.query(insertRow), noAnswer)
				}
				c.checkpoint()
				w.view.Cluster = former // after the checkpoint, as for an earlier release's session
				w.relay.SetView(w.view)
				c.inherit(func(*takeover.Inherited) {
					w.relay.view, w.relay.cluster = control.View{}, &takeover.Cluster{} // as in a new worker
					if w.view.Cluster = next; viewFirst {
						w.relay.SetView(w.view)
					}
				})
				w.relay.SetView(w.view)
				if told, ends := string(c.link.out), next != former; c.link.eof != ends || ends && !strings.Contains(told, "C"+code) {
					t.Errorf("in %s, with the view first: %t; a client that would have FATAL %s in another cluster has %q", next, viewFirst, code, told)
				}
			}
		}
	}
}
