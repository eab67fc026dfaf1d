package relay

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/prepared"
)

// A request can be lost while only the proxy's own messages are ahead of it, as when its statement is described again after a failover.
func TestARequestThatHadYetToBeSentIsRefusedInTime(t *testing.T) {
	for _, before := range []string{"", "begin"} {
		w := newSimulation(t, 1, 1)
		w.lease = time.Second
		c := w.newClient()
		c.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: lockRow}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}))
		w.want("prepare", c.await(w.now), "")
		w.crash()
		w.promote()
		w.play(time.Second)
		w.want("another's write", w.newClient().query(insertRow), "")
		if before != "" {
			c.query(before)
		}
		c.s.statements.Get([]byte("s")).Checked, c.s.class.shapes = 0, prepared.Shapes{} // as after a change to the schema
		sent := w.now
		for _, s := range w.servers {
			s.paused = true
		}
		c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
		w.play(1200 * time.Millisecond)
		w.want("only the proxy's messages have been sent", c.s.w.started && c.s.w.flight.Asked() == 0, true)
		w.crash()
		for _, s := range w.servers {
			s.paused, s.flushed = false, nil
		}
		if code := c.await(sent); code != failure.CodeNoPrimary || w.now-sent < 9*time.Second {
			t.Errorf("after %q it got %q in %v", before, code, w.now-sent)
		}
	}
}
