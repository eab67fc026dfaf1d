package route

import (
	"testing"
	"time"
)

func TestAReplicaIsLeftOutOnlyWhileItsHostIsSilent(t *testing.T) {
	const step, failure, ms = 10 * time.Millisecond, 550 * time.Millisecond, time.Millisecond
	until := func(end time.Duration) func(time.Duration) bool {
		return func(now time.Duration) bool { return now < end }
	}
	for name, c := range map[string]struct {
		cut                   func(now time.Duration) bool
		idle, talks, isolated bool
		out, back             time.Duration // to a quarter of a second
		mostProbes            int
	}{
		"idle":                 {cut: until(0), idle: true},
		"answering":            {cut: until(0), talks: true},
		"running a long read":  {cut: until(0), mostProbes: 10},
		"cut off":              {cut: until(3 * time.Second), out: 800 * ms, back: 5300 * ms, mostProbes: 20},
		"the proxy is cut off": {cut: until(3 * time.Second), isolated: true, mostProbes: 20},
		"flapping": {cut: func(now time.Duration) bool { return now < 5*time.Second && now%(2*time.Second) < time.Second },
			out: 800 * ms, back: 7500 * ms, mostProbes: 30},
	} {
		var r Reach
		var out, back, endsAt time.Duration
		probes, reached := 0, false
		for now := step; now < 10*time.Second; now += step {
			if r.Tend(now, !c.idle, c.talks) {
				if probes, reached, endsAt = probes+1, !c.cut(now), now; !reached {
					endsAt += failure
				}
			}
			if now == endsAt {
				r.Probed(now, reached, !c.isolated)
			}
			if r.Out() && out == 0 {
				out = now
			} else if !r.Out() && out != 0 && back == 0 {
				back = now
			}
		}
		if (out-c.out).Abs() > 250*ms || (back-c.back).Abs() > 250*ms || probes > c.mostProbes {
			t.Errorf("%s: left out from %v to %v, with %d probes", name, out, back, probes)
		}
	}
}
