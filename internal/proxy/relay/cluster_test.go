package relay

import (
	"strings"
	"testing"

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

func TestNoSessionOutlivesATakeoverByItsCheckpoint(t *testing.T) {
	for _, code := range []string{failure.CodeAdminShutdown, failure.CodeOutcomeUnknown, ""} {
		for _, viewFirst := range []bool{true, false} {
			w := newAsyncSimulation(t)
			w.view.Cluster, w.view.Takeover = "own", 102
			w.relay.SetView(w.view)
			c := w.newClient().keep()
			if code == failure.CodeOutcomeUnknown {
				w.quorumDelay = never
				w.want("the answer", c.query(insertRow), noAnswer)
			}
			c.checkpoint()
			c.inherit(func(*takeover.Inherited) {
				if code != "" {
					w.view.Takeover = 203
				}
				if w.relay.view = (control.View{}); viewFirst { // as in a new worker
					w.relay.SetView(w.view)
				}
			})
			w.relay.SetView(w.view)
			if told := string(c.link.out); c.link.eof != (code != "") || code != "" && !strings.Contains(told, "C"+code) {
				t.Errorf("the view came first: %t; a client that should have FATAL %q has %q", viewFirst, code, told)
			}
		}
	}
}
