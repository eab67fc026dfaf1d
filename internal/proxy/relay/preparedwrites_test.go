package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAReplicaPreparesAWriteWhileOthersQueueForThePrimary(t *testing.T) {
	for _, queued := range []bool{false, true} {
		w := newSimulation(t, 1, 8)
		readers, writers := w.newCrowd("u", readCount, 20), w.newCrowd("u", insertRow, 400)
		if readers.perTurn = 0.2; queued {
			writers.perTurn = 400
		}
		c := w.newClient()
		w.play(200*time.Millisecond, readers, writers)
		w.want("a queue", c.s.class.Primary.Waiting() > 0, queued)
		c.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: insertRow}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}))
		w.want("the Parse", c.answer(), "")
		alias := c.s.statements.Get([]byte("s")).Alias
		has := func(onReplica bool) bool {
			return slices.ContainsFunc(w.relay.backends, func(b *Backend) bool { return b.replica == onReplica && b.statements.Has(alias) })
		}
		w.want("a replica has it", has(true), queued)
		w.want("the primary has it", has(false), !queued)
		c.call()
		w.want("the primary has run it", has(false), true)
	}
}
