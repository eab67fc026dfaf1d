package relay

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
)

// fenceWatcher notes the backends about which a verdict is asked.
type fenceWatcher struct {
	World
	asked []uint32
}

func (f *fenceWatcher) Resolve(d control.Doubt, _ time.Duration, _ func(control.Verdict, error)) {
	f.asked = append(f.asked, d.Backend.PID)
}

func TestABackendThatNeverHeardOfItsClientsEndIsFenced(t *testing.T) {
	for name, c := range map[string]struct{ cut, retired bool }{
		"its rollback is lost": {cut: true}, "its Terminate is lost": {cut: true, retired: true}, "it closes in time": {retired: true},
	} {
		w := newSimulation(t, 1, 1)
		watcher := &fenceWatcher{World: w}
		w.relay.world = watcher
		client := w.newClient()
		client.query("begin; " + lockRow)
		b, servers := client.s.backend, w.servers
		if c.retired {
			b.reuse.Taint()
		}
		if c.cut {
			w.servers = nil
		}
		client.s.Closed()
		if w.wait(3 * time.Second); c.cut {
			servers[0].backend.Closed()
		}
		w.wait(2 * time.Second)
		w.want(name+", and it is fenced", slices.Contains(watcher.asked, b.id.PID), c.cut)
	}
}

// Under Patroni, a restart of the primary's agent is a new epoch, and leaves the server running.
func TestAStatementThatCommitsByItselfIsStoppedBeforeItsClientCanLook(t *testing.T) {
	const commits = "do 'begin commit; end'"
	for _, agentDown := range []time.Duration{0, time.Second, 15 * time.Second} {
		w := newSimulation(t, 1, 3)
		c := w.newClient()
		c.knows(commits, lockRow)
		for c.s.Receive(simpleQuery(commits)); !c.s.w.started; {
			w.turn(0.01)
		}
		pid, watcher := c.s.backend.id.PID, &verdictWatcher{World: w}
		w.servers = slices.DeleteFunc(w.servers, func(s *server) bool { return s.id.PID == pid }) // it works on, and reads nothing
		w.relay.world, w.down = watcher, true
		w.wait(agentDown)
		w.view.Epoch, w.down = w.view.Epoch+1, false
		w.relay.SetView(w.view)
		w.want("the statement", c.answer(), failure.CodeOutcomeUnknown)
		c.link.watch = func([]byte) {
			if !slices.Contains(watcher.fenced, pid) {
				t.Errorf("after %v without an agent, the client is served before the backend is fenced", agentDown)
			}
		}
		c.s.Receive(simpleQuery(lockRow))
		w.want("the look", c.await(w.now), "")
	}
}

// verdictWatcher notes the backends about which one has been given.
type verdictWatcher struct {
	World
	fenced []uint32
}

func (v *verdictWatcher) Resolve(d control.Doubt, within time.Duration, done func(control.Verdict, error)) {
	v.World.Resolve(d, within, func(verdict control.Verdict, err error) {
		if err == nil {
			v.fenced = append(v.fenced, d.Backend.PID)
		}
		done(verdict, err)
	})
}
