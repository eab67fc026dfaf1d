package relay

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/control"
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
		if b.tainted = c.retired; c.cut {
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
