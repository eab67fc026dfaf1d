package cluster_test

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

const shortTimeout = lease

// restartAgent is as for an upgrade. The caller starts the next.
func (h *host) restartAgent() {
	h.post(h.node, (*cluster.Node).AnnounceRestart)
	h.killAgent()
}

func (w *world) setFailureTimeout(timeout time.Duration) {
	w.failureTimeout = timeout
	for _, h := range w.hosts {
		h.killAgent()
		h.startAgent()
	}
}

func TestAShortTimeoutHastensOnlyTheEndOfASilentHost(t *testing.T) {
	const work = 250 * ms
	for name, c := range map[string]struct {
		fault func(*host)
		after time.Duration
	}{
		"silence":                  {func(h *host) { h.frozen = true }, shortTimeout},
		"its server is silent":     {func(h *host) { h.server.frozen = true }, time.Second},
		"its disk stalls":          {func(h *host) { h.stalled = true }, stallTimeout},
		"its agent does not start": {(*host).restartAgent, cluster.RestartGrace},
		"it dies in a restart":     {func(h *host) { h.restartAgent(); h.powerOff() }, lease},
		"its server does not answer its new agent": {func(h *host) {
			h.restartAgent()
			h.server.frozen = true
			h.startAgent()
		}, cluster.RestartGrace},
		"silence after a restart": {func(h *host) {
			h.restartAgent()
			h.w.run(2 * time.Second)
			h.startAgent()
			h.w.run(100 * ms)
			h.frozen = true
		}, shortTimeout},
	} {
		for _, size := range []int{3, 7} {
			t.Run(name, func(t *testing.T) {
				w, primary, _ := calm(t, size)
				w.setFailureTimeout(shortTimeout)
				w.run(time.Second)
				c.fault(primary)
				if w.opensWithin(c.after*3/4) || !w.opensWithin(c.after/3+work) {
					t.Errorf("with %d members, the next epoch does not open after about %s", size, c.after)
				}
			})
		}
	}
}

func TestPromisesHoldWithAShortTimeout(t *testing.T) {
	faults := append(slices.Clip(faults), fault{"restart the agent", func(_ *world, h *host) func() { h.restartAgent(); return h.startAgent }})
	if _, err := sweep(*firstSeed, *schedules/4, func(seed uint64) *world {
		w := newWorld(seed, []int{3, 3, 5, 7}[seed%4], flaws{})
		w.setFailureTimeout(shortTimeout)
		return torment(w, faults)
	}); err != nil {
		t.Fatal(err)
	}
}
