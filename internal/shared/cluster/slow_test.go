package cluster_test

import (
	"strings"
	"testing"
	"time"
)

// stutter turns a fault on for down and off for up, until it is ended.
func (w *world) stutter(down, up time.Duration, set func(on bool)) (end func()) {
	ended := false
	var turn func()
	turn = func() {
		if !ended {
			set(true)
			w.after(down, func() { set(false) })
			w.after(down+up, turn)
		}
	}
	turn()
	return func() { ended = true; set(false) }
}

// slowDisk has each write take that long.
func (h *host) slowDisk(by time.Duration) (end func()) {
	h.slowBy = by
	stop := h.w.stutter(by, 5*streamInterval, func(on bool) { h.stalled = on })
	return func() { h.slowBy = 0; stop() }
}

func (h *host) slowSenders(by time.Duration) (end func()) {
	return h.w.stutter(by, 10*streamInterval, func(on bool) { h.unheard = on })
}

// lightLoad has the primaries write a megabyte now and then, where they have shown that they can write forty a second.
func (w *world) lightLoad() {
	w.run(4 * time.Second)
	w.writeGap = 100 * ms
}

func TestASlowPrimaryHandsOver(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(*host)
		reason string
		within time.Duration
	}{
		"its disk":             {func(h *host) { h.slowDisk(time.Second) }, "the disk of", 1900 * ms},
		"its disk, mildly":     {func(h *host) { h.slowDisk(400 * ms) }, "the disk of", 4 * time.Second},
		"its senders":          {func(h *host) { h.slowSenders(800 * ms) }, "replication from", 1900 * ms},
		"its link, that flaps": {func(h *host) { h.w.stutter(600*ms, 400*ms, h.isolate) }, "the network of", 1900 * ms},
	} {
		for _, size := range []int{3, 5} {
			t.Run(name, func(t *testing.T) {
				w, primary, _ := calm(t, size)
				w.lightLoad()
				if c.fault(primary); !w.opensWithin(c.within) {
					t.Fatalf("with %d members, nobody has taken over in %s", size, c.within)
				}
				if f := w.record.Failovers[0]; f.To == f.From || !strings.HasPrefix(f.Reason, c.reason) {
					t.Errorf("%+v", f)
				}
			})
		}
	}
}

func TestASlowPrimaryStaysIfNobodyWouldDoBetter(t *testing.T) {
	for name, fault := range map[string]func(w *world, primary *host, standbys []*host){
		"its disk is busy":      func(_ *world, p *host, _ []*host) { p.busy = true; p.slowDisk(time.Second) },
		"its senders lack time": func(_ *world, p *host, _ []*host) { p.busy = true; p.slowSenders(time.Second) },
		"its network is full": func(w *world, p *host, _ []*host) {
			w.writeGap = 0
			p.slowSenders(800 * ms)
		},
		"it works off the backlog of one pause": func(w *world, p *host, _ []*host) {
			w.writeGap, p.unheard, p.sendsAtMost = 0, true, 1
			w.after(2500*ms, func() { p.unheard = false })
		},
		"the receivers lack time": func(_ *world, p *host, s []*host) {
			s[0].busy, s[1].busy = true, true
			p.slowSenders(time.Second)
		},
		"the standbys' disks are slow": func(_ *world, _ *host, s []*host) { s[0].slowDisk(time.Second); s[1].slowDisk(time.Second) },
		"one of those is slow too":     func(_ *world, p *host, s []*host) { p.slowDisk(time.Second); s[1].slowDisk(400 * ms) },
		"a standby is away":            func(_ *world, p *host, s []*host) { p.slowDisk(time.Second); s[0].powerOff() },
		"all disks are slow, and its own is the last to recover": func(w *world, p *host, s []*host) {
			for i, h := range append(s, p) {
				w.after(5*time.Second+time.Duration(i)*500*ms, h.slowDisk(time.Second))
			}
		},
		"it pauses again and again": func(w *world, p *host, _ []*host) { w.every(time.Second, func() { p.pause(600 * ms) }) },
		"the standbys do": func(w *world, _ *host, s []*host) {
			w.every(time.Second, func() { s[0].pause(450 * ms); s[1].pause(450 * ms) })
		},
		"its link is lost now and then": func(w *world, p *host, _ []*host) { w.stutter(700*ms, 3*time.Second, p.isolate) },
	} {
		t.Run(name, func(t *testing.T) {
			w, primary, standbys := calm(t, 3)
			w.lightLoad()
			if fault(w, primary, standbys); w.opensWithin(20 * time.Second) {
				t.Errorf("%+v", w.record.Failovers)
			}
		})
	}
}

func TestASlownessThatFollowsThePrimaryIsNotPassedRound(t *testing.T) {
	for relief, most := range map[time.Duration]int{0: 1, 5 * time.Second: 4} {
		w, primary, _ := calm(t, 3)
		w.lightLoad()
		w.writeGap = 600 * ms
		for end, until := primary.slowSenders(1500*ms), w.now+3*time.Minute; w.opensWithin(until - w.now); {
			end()
			w.run(relief)
			end = w.host(w.record.Primary).slowSenders(1500 * ms)
		}
		if got := len(w.record.Failovers); got != most {
			t.Errorf("with %s of relief after each, there were %d handovers, not %d", relief, got, most)
		}
	}
}

func TestAStandbyWithASlowDiskIsNotPromoted(t *testing.T) {
	for _, since := range []time.Duration{700 * ms, 10 * time.Second} {
		for _, size := range []int{3, 5} {
			w, primary, _ := calm(t, size)
			slow := w.host(primary.node.Snapshot().Successor)
			slow.slowBy, slow.jammedAt = time.Second, w.now // its log is as long as any
			w.after(time.Second, func() { slow.jammedAt = 0 })
			if w.run(since); since > 2*time.Second && primary.node.Snapshot().Successor == slow.member.Name {
				t.Error("it is still the successor")
			}
			if primary.powerOff(); !w.opensWithin(time.Second) || w.record.Primary == slow.member.Name {
				t.Errorf("with %d members, after %s: %+v", size, since, w.record.Failovers)
			}
		}
	}
}
