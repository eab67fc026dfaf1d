package relay

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/failure"
)

func TestThoseWhoWaitToPinLeaveABackendForOtherWork(t *testing.T) {
	const share = 4
	w := newSimulation(t, 1, share)
	worker := w.newClient()
	var waiters []simpleClient
	for range 3 * share {
		waiters = append(waiters, w.newClient())
	}
	for _, c := range waiters {
		c.query("do language plperl 'lock'")
	}
	worker.s.Receive(simpleQuery(insertRow))
	w.wait(2 * time.Second)
	w.want("the other work", worker.answer(), "")
	for _, c := range waiters {
		w.wait(100 * time.Millisecond)
		if c.s.pin != 0 {
			c.s.Closed()
		}
	}
	w.wait(time.Second)
	if w.relay.usage.PinWaiters() >= len(waiters)-share {
		t.Errorf("%d still wait", w.relay.usage.PinWaiters())
	}
}

func TestTheProxysOwnBlockIsNotTakenForAnIdleClients(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c := w.newClient()
	w.want("a first write", c.query(insertRow), "")
	c.s.Receive(simpleQuery(insertRow + "; select 1/0"))
	w.playUntil(func() bool { return c.s.w.backendBlock == block.ToRollBack })
	s := w.servers[0]
	s.say(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: failure.CodeIdleInBlock})
	s.flush()
	s.dead = true
	w.wait(time.Second)
	w.want("the answer", c.answer(), "22012")
	w.want("the next", c.query(insertRow), "")
}
