package relay

import (
	"strings"
	"testing"

	"holdfast/internal/proxy/relay/failure"
)

func TestABackendThatWasTerminatedWhileIdleEndsNoSession(t *testing.T) {
	for _, request := range []string{insertRow, readCount, lockRow, "begin; " + insertRow, "begin isolation level serializable; " + insertRow, "vacuum t"} {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		w.want("a first write", c.query(lockRow), "")
		s := w.servers[0]
		s.dead, s.closed = true, true // and its last words are slow to come
		c.s.Receive(simpleQuery(request))
		for range 1000 {
			w.turn(1)
		}
		w.want(request+" has been sent there", len(s.backend.users), 1)
		s.backend.Receive(failure.Shutdown.Append(nil))
		s.backend.Closed()
		w.want("the answer to "+request, c.answer(), "")
		w.want("its commit", c.query("commit"), "")
		w.want("its rows", len(w.rows), strings.Count(request, insertRow))
	}
}
