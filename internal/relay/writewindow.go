package relay

import (
	"slices"
	"time"
)

// A backend whose commits do not wait is always ready to run. Hundreds of those
// on a few cores are each off the processor while they hold their locks, and do
// less than a few dozen would. So single writes get only as many backends at once
// as the server answers promptly, and the rest gather into stacks meanwhile.

const (
	leastWindow = 4
	// leastRound is the fewest answers by which the window is judged.
	leastRound = 16
	// jitter is a delay that says nothing of a server, however near it is.
	jitter = time.Millisecond
	// doublingTime is the least in which the window doubles. Slow writes have few rounds, and so take long steps.
	doublingTime = 16 * time.Millisecond
)

// writeWindow limits the backends that a pool has running single writes in the asynchronous mode.
type writeWindow struct {
	extra   int             // beyond leastWindow
	running []*Backend      // that count against it
	pressed bool            // in this round, it has kept a write from an idle backend
	round   []time.Duration // how long the first write of each stack took
	prompt  time.Duration   // how long that takes a server that has no queue
}

// windowed reports whether the request needs a place in the window.
func (s *Session) windowed() bool {
	w := s.w
	return w.lone && !w.recovered && !w.hasSlowShape() && s.r.frontier.Latest.AsyncBelow != 0
}

// windowRoom returns how many more backends may take single writes. One that has
// stopped answering waits for a lock or a disk, needs no core, and gives up its place.
func (r *Relay) windowRoom(p *pool) int {
	w := &p.window
	patience := min(4*max(w.prompt, jitter), slowHold)
	w.running = slices.DeleteFunc(w.running, func(b *Backend) bool { return r.now-b.progress >= patience })
	return w.size() - len(w.running)
}

// awaitsWindow reports whether the session must stay in the queue although a backend may be free.
func (r *Relay) awaitsWindow(p *pool, s *Session) bool {
	if !s.windowed() || r.windowRoom(p) > 0 {
		return false
	}
	p.window.pressed = true
	return true
}

func (w *writeWindow) size() int { return leastWindow + w.extra }

func (w *writeWindow) enter(b *Backend) { w.running, b.timed = append(w.running, b), true }

func (w *writeWindow) leave(b *Backend) {
	if i := slices.Index(w.running, b); i >= 0 {
		w.running = slices.Delete(w.running, i, i+1)
	}
	b.timed = false
}

// answered takes the time of the first write on a backend. The window widens while
// writes wait for it, and narrows once that time has doubled. Without a backlog it
// narrows sooner: small stacks cost the server most, and would crowd out the
// proxies that fill theirs.
func (w *writeWindow) answered(took time.Duration, backlog bool) {
	size := w.size()
	if w.round = append(w.round, took); len(w.round) < max(leastRound, size) {
		return
	}
	slices.Sort(w.round)
	median := w.round[len(w.round)/2]
	switch {
	case w.prompt == 0 || median < w.prompt:
		w.prompt = median
	case w.extra == 0:
		w.prompt += (median - w.prompt) / 8 // it is not this pool that slows the server
	}
	switch delay, unit := median-w.prompt, max(w.prompt, jitter); {
	case delay > unit, !backlog && delay > unit/4:
		w.extra = max(0, w.extra-(size+3)/4)
	case w.pressed:
		w.extra += 1 + int(time.Duration(size)*min(w.prompt, doublingTime)/doublingTime)
	}
	w.round, w.pressed = w.round[:0], false
}
