package relay

import (
	"strings"
	"testing"

	"holdfast/internal/proxy/relay/failure"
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
