package relay

import (
	"slices"
	"time"
)

// A backend whose commits do not wait is always ready to run. Hundreds of those
// on a few cores are each off the processor while they hold their locks, and do
// less than a few dozen would. So single writes get many backends at once only
// while the server has time to spare, and otherwise gather into stacks. The
// frontier's round trip tells which, whatever the writes themselves take.

const (
	// The window is never less than leastWindow, nor than one for each sharePerPlace of the share.
	leastWindow, sharePerPlace = 4, 8
	// windowRound is by how many answers of the frontier the server is judged.
	windowRound = 5
	// jitter is a delay that says nothing of a server, however near it is.
	jitter = time.Millisecond
)

// writeWindow limits the backends that run single writes in the asynchronous mode.
type writeWindow struct {
	extra   int             // beyond the least
	running []*Backend      // that count against it
	pressed bool            // in this round, it has kept a write from an idle backend
	round   []time.Duration // round trips of the frontier
	prompt  time.Duration   // the round trip to this primary when it is not busy
}

// windowed reports whether the request needs a place in the window.
func (s *Session) windowed() bool {
	w := s.w
	return w.lone && !w.recovered && !w.hasSlowShape() && s.r.frontier.Latest.AsyncBelow != 0
}

func (r *Relay) windowSize() int {
	return max(leastWindow, r.view.Share/sharePerPlace) + r.window.extra
}

// windowRoom returns how many more backends may take single writes. One that has
// stopped answering is waiting for a lock, and gives up its place.
func (r *Relay) windowRoom() int {
	w := &r.window
	w.running = slices.DeleteFunc(w.running, func(b *Backend) bool { return r.now-b.progress >= slowHold })
	return max(0, r.windowSize()-len(w.running))
}

// awaitsWindow reports whether the session must stay in the queue although a backend may be free.
func (r *Relay) awaitsWindow(s *Session) bool {
	if !s.windowed() || r.windowRoom() > 0 {
		return false
	}
	r.window.pressed = true
	return true
}

func (w *writeWindow) leave(b *Backend) {
	if i := slices.Index(w.running, b); i >= 0 {
		w.running = slices.Delete(w.running, i, i+1)
	}
}

// resizeWindow takes a round trip of the frontier. The window widens while writes
// wait for it, and narrows once that time has doubled.
func (r *Relay) resizeWindow(took time.Duration) {
	w := &r.window
	if w.round = append(w.round, took); len(w.round) < windowRound {
		return
	}
	slices.Sort(w.round)
	median, step := w.round[windowRound/2], (r.windowSize()+3)/4
	if w.prompt == 0 || median < w.prompt {
		w.prompt = median
	}
	switch {
	case median > w.prompt+max(w.prompt, jitter):
		w.extra = max(0, w.extra-step)
	case w.pressed:
		w.extra += step
	}
	w.round, w.pressed = w.round[:0], false
}
