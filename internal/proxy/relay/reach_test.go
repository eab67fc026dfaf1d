package relay

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
)

func (w *simulation) Reach(_ control.Node, done func(bool)) { w.later(func() { done(true) }) }

func TestALongOutageCountsFromTheStartOfASlowRequest(t *testing.T) {
	for name, fail := range map[string]func(*simulation){"crash": (*simulation).crash, "freeze": func(w *simulation) { w.down = true }} {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		w.rowHolder = &server{} // whose commit is slow
		sent := w.now
		c.query(lockRow)
		w.play(2 * time.Second)
		fail(w)
		if code := c.await(sent); code != failure.CodeOutcomeUnknown && code != failure.CodeNoPrimary || w.now-sent < 9*time.Second {
			t.Errorf("after a %s it got %q in %v", name, code, w.now-sent)
		}
	}
}

func TestALinkThatFlapsIsOneOutage(t *testing.T) {
	for up, answered := range map[time.Duration]bool{500 * time.Millisecond: true, 3500 * time.Millisecond: false} {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		w.rowHolder = &server{} // so that no reply comes
		sent := w.now
		code := c.query(lockRow)
		for code == noAnswer && w.now-sent < w.relay.cfg.Hold {
			w.down = (w.now-sent)%(up+1500*time.Millisecond) < 1500*time.Millisecond
			code = c.answer()
		}
		w.want("an answer, with the link up for "+up.String()+" at a time", code != noAnswer, answered)
	}
}

func TestASlowPrepareCountsTowardsTheWaitToExecute(t *testing.T) {
	w := newSimulation(t, 1, 1)
	c := w.newClient()
	sent := w.now
	c.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: lockRow}, &pgproto3.Describe{ObjectType: 'S', Name: "s"}, &pgproto3.Sync{}))
	for !c.s.w.started {
		w.turn(0.1)
	}
	b := c.s.backend
	b.pause()
	w.play(2 * time.Second)
	b.resume()
	w.want("the first answer", c.await(sent), "")
	w.crash()
	c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	if code := c.await(sent); code != failure.CodeOutcomeUnknown && code != failure.CodeNoPrimary {
		t.Errorf("it got %q", code)
	}
}
