package relay

import (
	"testing"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

func TestABlockThatIsKnownToHaveFailedNeverLooksOpenAgain(t *testing.T) {
	for _, request := range [][]byte{simpleQuery("savepoint a"), runs("savepoint a"), simpleQuery("rollback to a")} {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		blockQueue(w)
		c.query("begin")
		c.query(insertRow)
		c.s.cancel()
		w.want("the statement in the queue", c.answer(), failure.CodeCanceled)
		w.crash()
		w.play(w.relay.cfg.Hold / 10)
		sent := w.now
		c.s.Receive(request)
		if code := c.await(sent); code == "" || c.s.w.lost.Status(&c.s.w.Client) != wire.Failed {
			t.Errorf("%q got %q, and the status %c", request, code, c.s.w.lost.Status(&c.s.w.Client))
		}
	}
}
