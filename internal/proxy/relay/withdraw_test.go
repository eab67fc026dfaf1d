package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"

	"github.com/jackc/pgx/v5/pgproto3"
)

// 57P03 says that nothing took effect, and invites the application to run it all again.
func TestABlockThatActedOutsideIsNeverCalledHarmless(t *testing.T) {
	for text, code := range map[string]string{"copy t to program 'mail'": failure.CodeOutcomeUnknown, insertRow: failure.CodeNoPrimary} {
		w := newSimulation(t, 1, 2)
		c := w.newClient()
		w.want(text, c.query("begin")+c.query(text), "")
		w.deafUntil = w.now + time.Minute
		w.wait(time.Second)
		w.want("the answer without a lease", c.query(readTenant), noAnswer)
		w.wait(9900 * time.Millisecond)
		w.want(text, c.answer(), code)
	}
}

func TestABlockThatIsKnownToHaveFailedHasNoLocksToLose(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.want("the answers", c.query("begin")+c.query(lockRow)+c.query(tellByError), "22012")
	c.s.Receive(encode(&pgproto3.Query{String: readTenant}))
	w.servers[len(w.servers)-1].dead = true // under a primary that lives on, so that no locks are taken back
	w.want("the answer", c.answer(), failure.CodeFailedBlock)
}
