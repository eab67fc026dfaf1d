package control_test

import (
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestALostProxysShareMovesOnlyOnceItsBackendsAreGone(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 3)
	lost, observer := startStandIn(t, h.cfg, "lost"), h.backend(t)
	lost.await(t, "it has the whole budget", func(v control.View) bool { return v.Share == 3 })
	var held []control.Backend
	for range 3 {
		b := openBackend(t, h.pg.DSN+"?application_name=lost", node, epoch)
		b.run(t, "begin")
		held = append(held, b.id)
	}
	lost.update(func(u *control.Usage) { u.Held, u.Wanted, u.Backends = 3, 3, held })
	testkit.Eventually(t, "the agent knows", func() error {
		if status, err := lost.Status(testkit.Context(t)); err != nil || status.Proxies[0].Held != 3 {
			return fmt.Errorf("the status is %+v, %w", status, err)
		}
		return nil
	})
	lost.stop()

	heir := startStandIn(t, h.cfg, "heir")
	heir.update(func(u *control.Usage) { u.Wanted = 3 })
	heir.await(t, "the share moves", func(v control.View) bool { return v.Share > 0 })
	if n := count(t, observer.Conn, "select count(*) from pg_stat_activity where application_name = 'lost'"); n != 0 {
		t.Errorf("the lost proxy still has %d backends", n)
	}
	// A proxy that was only out of touch must not pass these on to its clients.
	if v := resolveAll(t, heir, []control.Doubt{{Backend: held[0], Terminated: true}})[0]; !v.Incidental {
		t.Error("a swept backend was taken for one that an operator has ended")
	}
}

func TestAShutdownIsToldFromAnOperatorsTerminate(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p, victim, operator := startStandIn(t, h.cfg, "p"), h.backend(t), h.backend(t)
	doubts := []control.Doubt{{Backend: victim.id, Terminated: true}}
	operator.run(t, "select pg_terminate_backend($1)", victim.id.PID)
	if resolveAll(t, p, doubts)[0].Incidental {
		t.Error("an operator's terminate was taken for incidental")
	}
	// A smart shutdown stays as a fast one begins: the agent's connections still work.
	testkit.Must(t, syscall.Kill(local.ServerPIDs(h.pg.DataDir)[0], syscall.SIGTERM))
	testkit.Eventually(t, "the shutdown shows in the verdict", func() error {
		if !resolveAll(t, p, doubts)[0].Incidental {
			return errors.New("it does not")
		}
		return nil
	})
}

func TestAShareLapsesWithoutAKeeperAndReturnsWithOne(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "p")
	p.await(t, "it has the budget", func(v control.View) bool { return v.Share == 10 })
	h.change(func() { h.state.Epoch, h.state.Primary = epoch+1, "elsewhere" })
	p.await(t, "the share lapses", func(v control.View) bool { return v.Share == 0 })
	h.change(func() { h.state.Epoch, h.state.Primary = epoch+2, node })
	p.await(t, "the share is back", func(v control.View) bool { return v.Share == 10 })
	h.SetBackends(4)
	p.await(t, "the new budget applies", func(v control.View) bool { return v.Share == 4 })
}

func TestADrainWaitsForEveryProxyEachTime(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	proxies := []*standIn{startStandIn(t, h.cfg, "a"), startStandIn(t, h.cfg, "b")}
	for range 2 {
		h.change(func() { h.state.Draining = true })
		for _, p := range proxies {
			p.await(t, "the drain is announced", func(v control.View) bool { return v.Draining })
			if !outlasts(t, h.WaitDrained) {
				t.Fatal("the drain did not wait for a busy proxy")
			}
			p.update(func(u *control.Usage) { u.Drained = epoch })
		}
		testkit.Must(t, h.WaitDrained(testkit.Context(t)))
		h.change(func() { h.state.Draining = false })
		for _, p := range proxies {
			p.await(t, "the drain is called off", func(v control.View) bool { return !v.Draining })
			p.update(func(u *control.Usage) { u.Drained = 0 })
		}
	}
}

func TestNearProxiesServeWhileOnlyFarOnesAreDrained(t *testing.T) {
	t.Parallel()
	h := startSolo(t, 15, 10)
	p := startStandIn(t, h.cfg, "a")
	p.await(t, "it has a share", func(v control.View) bool { return v.Share > 0 })
	h.change(func() {
		h.state.Draining, h.state.DrainBeyond, h.state.Nodes = true, time.Hour, append(h.state.Nodes, control.Node{Name: "news"})
	})
	testkit.Must(t, h.WaitDrained(testkit.Context(t)))
	p.await(t, "the news comes with no drain", func(v control.View) bool { _, has := v.Node("news"); return has && !v.Draining })
	h.change(func() { h.state.DrainBeyond = 0 })
	p.await(t, "the drain is announced", func(v control.View) bool { return v.Draining })
	if !outlasts(t, h.WaitDrained) {
		t.Fatal("the drain did not wait for a busy proxy")
	}
}
