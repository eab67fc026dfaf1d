package server

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

func TestReplaysHaveTheStartOfAnEpoch(t *testing.T) {
	var (
		done      = control.FrontierRequest{}
		waiting   = control.FrontierRequest{Waiting: true}
		replaying = control.FrontierRequest{Replaying: true}
		both      = map[string]bool{"a": true, "b": true}
	)
	type step struct {
		ms      int
		proxy   string
		asked   control.FrontierRequest
		proxies map[string]bool
		stands  bool
	}
	for name, steps := range map[string][]step{
		"until the last is done": {{0, "a", replaying, both, true}, {1, "b", waiting, both, true}, {2, "a", done, both, false}},
		"for any time while nobody waits": {
			{0, "a", done, both, true}, {9000, "a", done, both, true}, {9001, "a", waiting, both, true}, {9250, "a", waiting, both, true},
			{9251, "a", waiting, both, false},
		},
		"longer for one that keeps asking": {
			{0, "a", waiting, both, true}, {200, "b", replaying, both, true}, {400, "a", waiting, both, true}, {800, "b", replaying, both, true},
			{999, "a", waiting, both, true}, {1000, "b", replaying, both, false},
		},
		"not for one that has fallen silent": {
			{0, "a", waiting, both, true}, {100, "b", replaying, both, true}, {349, "a", waiting, both, true}, {350, "a", waiting, both, false},
		},
		"not for one that is lost":     {{0, "b", replaying, both, true}, {1, "a", done, map[string]bool{"a": true}, false}},
		"not for one that has no link": {{0, "a", done, map[string]bool{"a": true, "b": false}, false}},
		"for one that replays without a link": {
			{0, "b", replaying, map[string]bool{"b": false}, true}, {1, "a", done, map[string]bool{"a": true, "b": false}, true},
		},
		"never again": {{0, "a", done, map[string]bool{"a": true}, false}, {1, "b", replaying, both, false}},
	} {
		t.Run(name, func(t *testing.T) {
			g, origin := newGate(3), time.Unix(1, 0)
			for _, s := range steps {
				var reply control.Frontier
				g.decide(&reply, s.proxy, s.asked, s.proxies, origin.Add(time.Duration(s.ms)*time.Millisecond))
				if reply.Replaying != s.stands || g.stands() != s.stands || reply.Follows != 3 {
					t.Fatalf("at %d ms, %s got %+v", s.ms, s.proxy, reply)
				}
			}
		})
	}
}

func TestFollowsGoesToRequestsThatCameBeforeTheGateWasLifted(t *testing.T) {
	server := New(Config{})
	sealed := make(chan struct{})
	close(sealed)
	leased := func(control.FrontierRequest) control.Frontier { return control.Frontier{Lease: time.Second} }
	expect := func(what string, term *term, answer func(control.FrontierRequest) control.Frontier, follows uint64) {
		t.Helper()
		if reply, _ := term.gated("a", answer)(control.FrontierRequest{}); reply.Follows != follows || reply.Replaying {
			t.Errorf("%s: got %+v", what, reply)
		}
	}
	expect("a restarted agent", &term{Server: server, gate: newGate(0), sealed: sealed}, leased, 0)

	opened := &term{Server: server, gate: newGate(3), sealed: sealed}
	expect("a void answer", opened, func(control.FrontierRequest) control.Frontier { return control.Frontier{} }, 0)
	expect("one that is overtaken", opened, func(asked control.FrontierRequest) control.Frontier {
		expect("the one that lifts it", opened, leased, 3)
		return leased(asked)
	}, 3)
	expect("a later one", opened, leased, 0)
}

func TestWorkWaitsWhileReplaysKeepCatchingUp(t *testing.T) {
	for lastGain, want := range map[time.Duration]time.Duration{
		0: time.Second, 1500 * time.Millisecond: 2500 * time.Millisecond, time.Minute: 5 * time.Second,
	} {
		g, origin := newGate(3), time.Unix(1, 0)
		for at := time.Duration(0); g.stands(); at += 100 * time.Millisecond {
			var asked control.FrontierRequest
			sent := control.FrontierRequest{Replaying: true, Waiting: true, Gaining: at <= lastGain && at%(500*time.Millisecond) == 0}
			control.ParseFrontierRequest(control.AppendFrontierRequest(nil, sent), &asked)
			if waited, lifts := g.decide(&control.Frontier{}, "a", asked, map[string]bool{"a": true}, origin.Add(at)); lifts && waited != want {
				t.Errorf("the last replay caught up after %v, and work waited %v", lastGain, waited)
			}
		}
	}
}

func TestAProxyThatTheAgentKeepsWaitingIsNotSilent(t *testing.T) {
	g, origin, both := newGate(3), time.Unix(1, 0), map[string]bool{"a": true, "b": true}
	g.hear("b", 1, origin)
	for _, at := range []time.Duration{0, gateStall - 1, gateStall} {
		if _, lifts := g.decide(&control.Frontier{}, "a", control.FrontierRequest{Waiting: true}, both, origin.Add(at)); lifts != (at == gateStall) {
			t.Errorf("after %v, lifted is %t", at, lifts)
		}
	}
}

func TestANarrowedGateVouchesOnlyForThoseWhoNamedTheirTables(t *testing.T) {
	g, origin, both := newGate(3), time.Unix(1, 0), map[string]bool{"a": true, "b": true}
	ask := func(proxy string, waiting bool, at time.Duration) (reply control.Frontier) {
		g.decide(&reply, proxy, control.FrontierRequest{Replaying: true, Waiting: waiting}, both, origin.Add(at))
		return reply
	}
	ask("a", true, 0)
	g.narrow([]string{"a"}, origin)
	if named, late := ask("a", false, 2*gateStall), ask("b", false, 2*gateStall); named.Follows != 3 || !named.Replaying || late.Follows != 0 {
		t.Errorf("they got %+v and %+v", named, late)
	}
	if ask("a", false, gateLimit).Replaying {
		t.Error("it stands for ever")
	}
}
