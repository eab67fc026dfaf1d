package cluster_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/cluster"
)

// calm returns a healthy cluster on a good network, and its primary and standbys.
func calm(t *testing.T, size int) (w *world, primary *host, standbys []*host) {
	t.Helper()
	w = newWorld(1, size, flaws{})
	t.Cleanup(func() {
		if w.violation != nil {
			t.Error(w.violation)
		}
		if t.Failed() {
			t.Log(w.story())
		}
	})
	if !w.runUntil(10*time.Second, w.healthy) {
		t.Fatal("the cluster does not open")
	}
	w.run(time.Second)
	for _, h := range w.hosts {
		if h != w.primary() {
			standbys = append(standbys, h)
		}
	}
	return w, w.primary(), standbys
}

// opensWithin reports whether a later epoch opens that soon, on the simulated clock.
func (w *world) opensWithin(limit time.Duration) bool {
	epoch := w.record.Epoch
	return w.runUntil(limit, func() bool { return w.record.Epoch > epoch })
}

func TestFailoverWaitsNoLongerThanItsEvidenceDemands(t *testing.T) {
	const work = 200 * ms // the model's engine and store, at their slowest
	for name, c := range map[string]struct {
		fault       func(*host)
		least, most time.Duration
	}{
		"the agent sees its server gone": {(*host).killServer, 0, work},
		"both ports refuse":              {(*host).powerOff, lease * 3 / 4, lease + work/2},
		"silence":                        {func(h *host) { h.frozen = true }, failureTimeout * 9 / 10, failureTimeout + work},
		"only the agent is gone":         {(*host).killAgent, failureTimeout * 9 / 10, failureTimeout + work},
		"its disk stalls":                {func(h *host) { h.stalled = true }, stallTimeout * 9 / 10, stallTimeout + 2*work},
		"its log reaches nobody":         {func(h *host) { h.unheard = true }, stallTimeout * 9 / 10, stallTimeout + 2*work},
	} {
		for _, size := range []int{3, 7} {
			t.Run(name, func(t *testing.T) {
				w, primary, _ := calm(t, size)
				c.fault(primary)
				if w.opensWithin(c.least) || !w.opensWithin(c.most-c.least) {
					t.Errorf("with %d members, the next epoch does not open between %s and %s", size, c.least, c.most)
				}
			})
		}
	}
}

func TestStandbysServeReadsAsSoonAsTheyStream(t *testing.T) {
	w, primary, standbys := calm(t, 7)
	primary.killServer()
	epoch := w.record.Epoch
	streams := func(h *host) bool { return h == w.primary() || h.position().Epoch > epoch && h.server.streaming }
	if !w.runUntil(time.Second, func() bool {
		return w.primary() != nil && w.record.Epoch > epoch && !slices.ContainsFunc(standbys, func(h *host) bool { return !streams(h) })
	}) {
		t.Fatal("the standbys do not follow a new primary")
	}
	w.run(3 * cluster.TickInterval)
	if admitted := w.primary().node.Snapshot().Admitted; len(admitted) != len(standbys)-1 {
		t.Errorf("only %v are admitted", admitted)
	}
}

func TestNoNeedlessFailover(t *testing.T) {
	for name, fault := range map[string]func(w *world, primary *host, standbys []*host){
		"one standby cannot hear the primary": func(w *world, p *host, s []*host) { w.cut[[2]*host{p, s[0]}] = true },
		"the store is down":                   func(w *world, _ *host, _ []*host) { w.noStore = true },
		"the primary's agent restarts without the store": func(w *world, p *host, _ []*host) {
			w.noStore = true
			p.killAgent()
			w.after(200*ms, p.startAgent)
		},
		"the primary pauses for longer than its lease": func(_ *world, p *host, _ []*host) {
			p.pause(failureTimeout * 8 / 10)
		},
		"every host pauses at once": func(w *world, _ *host, _ []*host) {
			for _, h := range w.hosts {
				h.frozen = true
				w.after(3*failureTimeout+w.upTo(100*ms), h.thaw)
			}
		},
		"the primary's disk stalls twice, with seconds of work between": func(w *world, p *host, _ []*host) {
			w.after(7500*ms, w.stutter(stallTimeout*9/10-100*ms, 2300*ms, func(on bool) { p.stalled = on }))
		},
		"every disk stalls, and the primary's is the last to recover": func(w *world, p *host, standbys []*host) {
			for i, h := range append(standbys, p) {
				h.stalled = true
				w.after(6*time.Second+time.Duration(i)*300*ms, func() { h.stalled = false })
			}
		},
		"the primary writes one large record": func(w *world, p *host, _ []*host) {
			p.stalled, p.stirring = true, true
			w.after(7*time.Second, func() { p.stalled, p.stirring = false, false })
		},
		"the standbys receive one large record": func(w *world, p *host, standbys []*host) {
			p.unheard, standbys[0].stirring = true, true
			w.after(7*time.Second, func() { p.unheard, standbys[0].stirring = false, false })
		},
		"the standbys' disks stall": func(w *world, _ *host, standbys []*host) {
			for _, h := range standbys {
				h.stalled = true
				w.after(7*time.Second, func() { h.stalled = false })
			}
		},
		"the primary's disk stalls while a standby is away": func(w *world, p *host, standbys []*host) {
			p.stalled = true
			standbys[0].powerOff()
			w.after(7*time.Second, func() { p.stalled = false })
		},
		"the primary's server pauses while a standby is away": func(w *world, p *host, standbys []*host) {
			standbys[0].powerOff()
			w.after(2*failureTimeout, func() { p.server.frozen = true })
			w.after(7*time.Second, p.thaw)
		},
		"the primary's disk stalls while the store is down": func(w *world, p *host, _ []*host) {
			p.stalled, w.noStore = true, true
			w.after(6*time.Second, func() { p.stalled = false })
			w.after(7*time.Second, func() { w.noStore = false })
		},
		"both standbys go away and come back": func(w *world, _ *host, standbys []*host) {
			for _, h := range standbys {
				h.powerOff()
				w.after(3*failureTimeout, h.startAgent)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w, primary, standbys := calm(t, 3)
			epoch := w.record.Epoch
			fault(w, primary, standbys)
			w.run(8 * time.Second)
			before := len(w.acknowledged)
			if w.run(time.Second); w.record.Claimed != epoch || w.primary() != primary || len(w.acknowledged) == before {
				t.Errorf("epoch %d does not carry on: %+v", epoch, w.record)
			}
		})
	}
}

func TestASilentServerIsReplacedOnceASuccessorCanBeElected(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	standbys[0].killAgent()
	w.run(2 * failureTimeout)
	primary.server.frozen = true
	if w.run(20 * time.Second); primary.server == nil || !primary.server.frozen {
		t.Error("it was restarted, which leaves too few trusted votes")
	}
	if standbys[0].startAgent(); !w.opensWithin(2 * failureTimeout) {
		t.Error("it stays in office")
	}
}

func TestANodeThatSortsOtherwiseIsPromotedOnlyOnRequest(t *testing.T) {
	for _, asked := range []bool{false, true} {
		w, primary, standbys := calm(t, 3)
		odd := w.host(primary.node.Snapshot().Successor)
		odd.otherLibc = true
		if asked {
			primary.post(primary.node, func(n *cluster.Node, now time.Time) cluster.Output {
				return n.Resign(now, "switchover", odd.member.Name)
			})
		} else {
			primary.append(w.record.Epoch)
			odd.disk.log = slices.Clip(primary.disk.log)
			primary.powerOff()
		}
		if !w.opensWithin(2*failureTimeout) || (w.record.Primary == odd.member.Name) != asked || strings.Contains(w.story(), "rebuild the indexes") != asked {
			t.Errorf("asked=%t: of %d standbys, %s has won", asked, len(standbys), w.record.Primary)
		}
	}
}

func TestAStandbyWhoseTablesHaveStalledServesNoReads(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	admitted := func() bool { return slices.Contains(primary.node.Snapshot().Admitted, standbys[0].member.Name) }
	standbys[0].jammedAt = w.now
	if w.run(stallTimeout + failureTimeout); admitted() {
		t.Error("reads would go on hanging there")
	}
	if standbys[0].jammedAt = 0; !w.runUntil(failureTimeout, admitted) {
		t.Error("it gets none once its disk works")
	}
}

func TestPrimaryThatCannotHearItsStandbysIsReplaced(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	for _, h := range standbys {
		w.cut[[2]*host{h, primary}] = true
	}
	if !w.opensWithin(3 * failureTimeout) {
		t.Error("its heartbeats keep it in office")
	}
}

func TestWinnerWhoseDiskStallsInItsPromotionIsReplaced(t *testing.T) {
	w, primary, _ := calm(t, 7)
	primary.powerOff()
	promoting := func(h *host) bool { return h.node != nil && h.node.Snapshot().Self.Role == "promoting" }
	for !slices.ContainsFunc(w.hosts, promoting) && w.now < time.Minute {
		w.run(ms / 10)
	}
	winner := w.hosts[slices.IndexFunc(w.hosts, promoting)]
	if winner.stalled = true; winner.server.epoch != 0 || !w.opensWithin(stallTimeout+failureTimeout) {
		t.Error("its heartbeats keep it in office")
	}
}

// Clients write 40 entries a second. Unbraked, the failover would take a minute.
func TestBrakeBoundsWhatAFailoverMustReplay(t *testing.T) {
	for name, fault := range map[string]func(*host){
		"crash":         (*host).killServer,
		"frozen server": func(h *host) { h.server.frozen = true },
	} {
		for _, size := range []int{3, 7} {
			t.Run(name, func(t *testing.T) {
				w, primary, _ := calm(t, size)
				w.setReplayRate(20)
				before := len(w.acknowledged)
				if w.run(time.Minute); len(w.acknowledged)-before < 60*20*9/10 {
					t.Errorf("only %d commits in a minute, where replay allows 1200", len(w.acknowledged)-before)
				}
				if fault(primary); !w.opensWithin(3 * time.Second) {
					t.Errorf("with %d members, the failover waits for replay", size)
				}
			})
		}
	}
}

func TestNoNeedlessBrake(t *testing.T) {
	for name, c := range map[string]struct {
		size int
		lag  func(standbys []*host)
	}{
		"two of six standbys are slow": {7, func(s []*host) { s[0].replayRate, s[1].replayRate = 5, 5 }},
		"replay is delayed":            {3, func(s []*host) { s[0].replayRate, s[0].delayed = 20, true }},
		"replay is paused":             {3, func(s []*host) { s[0].replayRate = 1e-9 }},
		"a standby comes back with a cold cache": {3, func(s []*host) {
			s[0].powerOff()
			s[0].replayRate = 10
			s[0].w.after(3*time.Second, s[0].startAgent)
		}},
		"a standby is catching up": {3, func(s []*host) { s[0].replayRate, s[0].server.backlog = 80, float64(len(s[0].disk.log)) }},
	} {
		t.Run(name, func(t *testing.T) {
			w, primary, standbys := calm(t, c.size)
			w.run(10 * time.Second)
			c.lag(standbys)
			if w.runUntil(20*time.Second, func() bool { return primary.server.brake > 2*ms }) {
				t.Error("commits are slowed")
			}
		})
	}
}

func TestBrakeIsReleased(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	standbys[0].replayRate = 1
	if w.run(20 * time.Second); primary.server.brake != 100*ms {
		t.Fatalf("a standby that cannot keep up at all delays commits by %s", primary.server.brake)
	}
	standbys[0].replayRate = 0
	if w.run(10 * time.Second); primary.server.brake != 0 {
		t.Errorf("commits are still delayed by %s", primary.server.brake)
	}
}

func TestPrimaryWithNoStandbyServerGivesNoLease(t *testing.T) {
	w, _, standbys := calm(t, 3)
	for _, h := range standbys {
		h.server.frozen = true
	}
	if w.run(3 * failureTimeout); w.primary() != nil {
		t.Error("proxies would go on sending commits that cannot finish")
	}
}

func TestRestartedVoterIsNotEnoughForAPromotion(t *testing.T) {
	w, primary, standbys := calm(t, 3)
	standbys[0].powerOff()
	primary.powerOff()
	standbys[0].startAgent()
	if w.opensWithin(5*time.Second) || w.record.Claimed != w.record.Epoch {
		t.Fatal("an epoch was begun on the word of a disk that may be old")
	}
	if primary.startAgent(); !w.opensWithin(2 * time.Second) {
		t.Error("all three together do not open one")
	}
}

func TestSecondFailureDuringTheOldPrimarysRebuild(t *testing.T) {
	w, primary, _ := calm(t, 3)
	primary.append(w.record.Epoch)
	primary.killServer()
	if !w.runUntil(5*time.Second, func() bool { return strings.Contains(w.story(), "off the surviving history") }) {
		t.Fatal("the old primary has not diverged")
	}
	w.run(50 * ms)
	if w.primary().powerOff(); !w.opensWithin(3 * time.Second) {
		t.Error("the node without a log holds the promotion up, although no commit rested on it")
	}
}

func TestHistoryContains(t *testing.T) {
	history := cluster.History{{Epoch: 1}, {Epoch: 2, Start: 100}, {Epoch: 5, Start: 200}}
	for at, want := range map[cluster.Position]bool{
		{Epoch: 1, LSN: 100}: true,
		{Epoch: 1, LSN: 101}: false, // ahead of the fork
		{Epoch: 2, LSN: 200}: true,
		{Epoch: 3, LSN: 150}: false, // an epoch that was passed by
		{Epoch: 5, LSN: 999}: true,
		{Epoch: 6, LSN: 201}: false,
	} {
		if history.Contains(at) != want {
			t.Errorf("%s: want %t", at, want)
		}
	}
}
