package server

import (
	"sync"
	"time"

	"holdfast/internal/control"
)

// How long waiting work is kept back for one proxy's replays.
const (
	gateSilence = 250 * time.Millisecond // if it does not ask for the frontier
	gateStall   = time.Second            // if it does: from when one last caught up
	gateLimit   = 5 * time.Second        // while they keep doing so, which leaves half of what a request may wait
)

// gate gives the start of an epoch to the replays, so that they get their locks
// back before other work can take them. Once lifted, it stays so.
type gate struct {
	follows uint64 // see Frontier.Follows

	mu      sync.Mutex
	lifted  bool
	waiting time.Time // since when some work has; until then the gate harms nobody
	askers  map[string]asker
}

// asker is a proxy that has been given a lease in this epoch.
type asker struct {
	done    bool
	excused bool // its answer is still being worked out, so it is not silent
	at      time.Time
	gained  time.Duration // how long work had waited when one of its replays last caught up
}

// newGate returns a lifted gate if follows is zero: an agent that did not open the epoch cannot know what has run in it.
func newGate(follows uint64) *gate {
	return &gate{follows: follows, lifted: follows == 0, askers: map[string]asker{}}
}

// stands tells whether every answer so far has said Replaying.
func (g *gate) stands() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.lifted
}

func (g *gate) lift() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lifted = true
}

func (g *gate) excuse(proxy string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.askers[proxy]
	a.excused = true
	g.askers[proxy] = a
}

// decide completes an answer to a request that arrived while the gate stood. Proxies
// has those that are not given up for lost, and says of each whether it is linked. If this answer
// lifts the gate, it returns how long work has waited.
func (g *gate) decide(reply *control.Frontier, proxy string, asked control.FrontierRequest, proxies map[string]bool, now time.Time) (waited time.Duration, lifts bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if asked.Waiting && g.waiting.IsZero() {
		g.waiting = now
	}
	if !g.waiting.IsZero() {
		waited = now.Sub(g.waiting)
	}
	a := g.askers[proxy]
	if a.done, a.excused, a.at = a.done || !asked.Replaying, false, now; asked.Gaining {
		a.gained = waited
	}
	g.askers[proxy] = a
	lifts = !g.lifted && !g.awaitsAny(proxies, waited, now)
	g.lifted = g.lifted || lifts
	reply.Replaying, reply.Follows = !g.lifted, g.follows
	return waited, lifts
}

func (g *gate) awaitsAny(proxies map[string]bool, waited time.Duration, now time.Time) bool {
	for id, linked := range proxies {
		a, asked := g.askers[id]
		limit := gateSilence
		if a.excused || asked && now.Sub(a.at) < gateSilence {
			limit = min(a.gained+gateStall, gateLimit)
		}
		if (linked || asked) && !a.done && waited < limit {
			return true
		}
	}
	return false
}

// linked says of each proxy that is not given up for lost whether it has a link.
func (f *fleet) linked() map[string]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	proxies := make(map[string]bool, len(f.members))
	for id, m := range f.members {
		if m.present.Err() == nil {
			proxies[id] = m.conn != nil
		}
	}
	return proxies
}

// gated waits for the seal, and then adds the gate's part to a proxy's answers. A void answer decides nothing.
func (t *term) gated(proxy string, answer func(control.FrontierRequest) control.Frontier) func(control.FrontierRequest) (control.Frontier, bool) {
	<-t.sealed // it ends with the term
	noteLease := sync.OnceFunc(func() { t.timeline.note(lastProxyLeased) })
	return func(asked control.FrontierRequest) (control.Frontier, bool) {
		if !t.gate.stands() {
			t.endReplays()
			return answer(asked), true
		}
		overtaken := t.lookForRivals(proxy, asked)
		reply := answer(asked)
		if reply.Lease == 0 {
			return reply, true
		}
		if noteLease(); overtaken() {
			t.log.Info("a commit that passed no proxy has come before a replay, and those that are left fail", "epoch", t.epoch)
			t.gate.lift()
		} else if waited, lifts := t.gate.decide(&reply, proxy, asked, t.fleet.linked(), time.Now()); lifts {
			t.timeline.note(replaysOver)
			t.log.With("epoch", t.epoch, "other_work_waited", waited.Round(100*time.Microsecond)).Info("the replays are over", t.timeline.attributes()...)
		}
		if !reply.Replaying {
			t.endReplays()
		}
		return reply, true
	}
}

// endReplays returns before any proxy is told that they are over.
func (t *term) endReplays() {
	t.replayed.Do(func() {
		if t.releaseWorkers(); t.rivals.end != nil {
			t.rivals.end()
		}
		t.ReleasePlaces()
	})
}
