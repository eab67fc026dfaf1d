package cluster_test

import (
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

func (h *host) pause(d time.Duration) {
	h.frozen = true
	h.w.after(d, h.thaw)
}

func TestStandbysDetachWhileTheNextEpochIsClaimed(t *testing.T) {
	for name, fault := range map[string]func(*host){"crash": (*host).killServer, "freeze": func(h *host) { h.frozen = true }} {
		t.Run(name, func(t *testing.T) {
			w, primary, standbys := calm(t, 3)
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
