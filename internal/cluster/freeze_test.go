package cluster_test

import (
	"testing"
	"time"

	"holdfast/internal/cluster"
)

// alert is calm, with agents that have a FreezeTimeout.
func alert(t *testing.T, size int) (w *world, primary *host, standbys []*host) {
	t.Helper()
	w, primary, standbys = calm(t, size)
	w.freezeTimeout = freezeTimeout
	for _, h := range standbys {
		h.killAgent()
		h.startAgent()
	}
	w.run(time.Second)
	return w, primary, standbys
}

func (h *host) pause(d time.Duration) {
	h.frozen = true
	h.w.after(d, h.thaw)
}

func TestHostWithNoSignOfLifeIsReplacedSooner(t *testing.T) {
	for name, fault := range map[string]func(*host){
		"frozen":  func(h *host) { h.frozen = true },
		"cut off": func(h *host) { h.isolate(true) },
	} {
		for _, size := range []int{3, 7} {
			w, primary, _ := alert(t, size)
			fault(primary)
			if least := freezeTimeout * 8 / 10; w.opensWithin(least) || !w.opensWithin(freezeTimeout+200*ms-least) {
				t.Errorf("%s, with %d members: the next epoch does not open soon after %s", name, size, freezeTimeout)
			}
		}
	}
}

func TestSignOfLifeEarnsTheWholeTimeout(t *testing.T) {
	const long = failureTimeout * 8 / 10
	for name, fault := range map[string]func(w *world, primary *host){
		"a pause of more than the lease": func(_ *world, p *host) { p.pause(freezeTimeout * 8 / 10) },
		"its server answers": func(w *world, p *host) {
			p.killAgent()
			w.after(long, p.startAgent)
		},
		"it has been late before": func(w *world, p *host) {
			p.pause(350 * ms)
			w.after(time.Second, func() { p.pause(long) })
		},
		"its log still comes": func(w *world, p *host) {
			p.pause(long)
			for _, h := range w.hosts {
				w.after(300*ms, func() { h.disk.log = p.disk.log })
			}
			p.append(p.server.epoch)
		},
		"the others pause too, just after they have knocked": func(w *world, p *host) {
			p.pause(long)
			w.run(250 * ms)
			for _, h := range w.hosts {
				if h != p {
					h.pause(300 * ms)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, primary, _ := alert(t, 3)
			epoch := w.record.Epoch
			fault(w, primary)
			if w.run(5 * time.Second); w.record.Claimed != epoch || !w.healthy() {
				t.Errorf("epoch %d has been claimed", w.record.Claimed)
			}
		})
	}
}

func TestStandbysDetachWhileTheNextEpochIsClaimed(t *testing.T) {
	for name, fault := range map[string]func(*host){"crash": (*host).killServer, "freeze": func(h *host) { h.frozen = true }} {
		t.Run(name, func(t *testing.T) {
			w, primary, standbys := alert(t, 3)
			standbys[1].delayed, w.noStore = true, true
			w.run(time.Second)
			fault(primary)
			w.run(failureTimeout + 10*cluster.TickInterval)
			if standbys[0].server.upstream != nil || standbys[1].hurried > 0 {
				t.Error("the prompt standby should have detached, and the delayed one should have kept its delay")
			}
			// Without a store nobody can take over, so a primary that is back must get its standbys back.
			if primary.thaw(); primary.server != nil && primary.server.epoch != 0 && !w.runUntil(time.Second, func() bool { return standbys[0].server.streaming }) {
				t.Error("the standby does not follow again")
			}
		})
	}
}

func TestFollowersGetReadyWhileTheWinnerIsPromoted(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	primary.killServer()
	w.runUntil(time.Second, func() bool { return w.record.Claimed > w.record.Epoch })
	if !w.opensWithin(time.Second) || max(standbys[0].expected, standbys[1].expected) != w.record.Epoch {
		t.Error("no standby has got ready for the epoch")
	}
}
