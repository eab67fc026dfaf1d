package server

import (
	"cmp"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/control"
)

// How long waiting work is kept back for one proxy's replays.
const (
	gateSilence = 250 * time.Millisecond // if it does not ask for the frontier, or say that it knows the epoch
	gateStall   = time.Second            // if it does: from when one last made headway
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

	narrowed time.Time // since when other work has run on some tables
	named    []string  // the proxies that have had a say in which
}

// asker is a proxy that has been heard from in this epoch.
type asker struct {
	done   bool
	waits  bool // it has work that does
	asking int  // requests that are being answered
	at     time.Time
	gained time.Duration // how long work had waited when one of its replays last made headway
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

func (g *gate) keepsAll() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.lifted && g.narrowed.IsZero()
}

func (g *gate) holdsWork() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.waiting.IsZero()
}

// narrow comes before work is let onto the tables that these proxies' replays do not use. It reports whether that is the first time.
func (g *gate) narrow(proxies []string, now time.Time) (first bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if first = g.narrowed.IsZero(); first {
		g.narrowed, g.named = now, proxies
	}
	g.named = slices.DeleteFunc(g.named, func(id string) bool { return !slices.Contains(proxies, id) })
	return first && !g.lifted
}

// hear notes a proxy's sign of life. It is not silent while this agent keeps it waiting: asking is 1 as that begins, and -1 as it ends.
func (g *gate) hear(proxy string, asking int, now time.Time) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if a := g.askers[proxy]; !g.lifted {
		a.asking, a.at = a.asking+asking, now
		g.askers[proxy] = a
	}
}

// decide completes an answer to a request that arrived while the gate stood. Proxies
// has those that are not given up for lost, and says of each whether it is linked. If this answer
// lifts the gate, it returns how long work has waited.
func (g *gate) decide(reply *control.Frontier, proxy string, asked control.FrontierRequest, proxies map[string]bool, now time.Time) (waited time.Duration, lifts bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	a := g.askers[proxy]
	a.done, a.waits, a.at = a.done || !asked.Replaying, asked.Waiting, now
	g.askers[proxy] = a
	if waited = g.noteWaiting(now); asked.Gaining {
		a.gained = waited
		g.askers[proxy] = a
	}
	whole := g.narrowed.IsZero()
	lifts = !g.lifted && (!g.awaitsAny(proxies, waited, now) || !whole && now.Sub(g.narrowed) >= gateLimit)
	g.lifted = g.lifted || lifts
	if reply.Replaying = !g.lifted; whole || slices.Contains(g.named, proxy) {
		reply.Follows = g.follows
	}
	return waited, lifts
}

// noteWaiting returns how long some work has waited. That starts over if a narrower gate has let it all go.
func (g *gate) noteWaiting(now time.Time) time.Duration {
	for _, a := range g.askers {
		if a.waits {
			g.waiting = cmp.Or(g.waiting, now)
			return now.Sub(g.waiting)
		}
	}
	g.waiting = time.Time{}
	return 0
}

func (g *gate) awaitsAny(proxies map[string]bool, waited time.Duration, now time.Time) bool {
	for id, linked := range proxies {
		a, asked := g.askers[id]
		limit := gateSilence
		if asked && (a.asking > 0 || now.Sub(a.at) < gateSilence) {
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
		t.gate.hear(proxy, 1, time.Now())
		defer func() { t.gate.hear(proxy, -1, time.Now()) }()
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
