package pool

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
	// The window is never less than leastWindow, nor than an eighth of the share.
	leastWindow = 4
	// windowRound is by how many round trips the server is judged.
	windowRound = 5
	// jitter is a delay that says nothing of a server, however near it is.
	jitter = time.Millisecond
)

// window limits the backends that run single writes in the asynchronous mode.
type window struct {
	extra   int             // beyond the least
	running []*Backend      // that count against it
	pressed bool            // in this round, it has kept a write from an idle backend
	swamped bool            // the primary was, in the last
	round   []time.Duration // round trips of the frontier
	prompt  time.Duration   // the round trip to this primary when it is not busy
}

// windowed reports whether the request needs a place in the window. The first of each class does not, or a flood would keep out the others.
func (s *Scheduler) windowed(r *Request) bool {
	return s.facts.Frontier.AsyncBelow != 0 && r.Kind >= Write && !r.Urgent && !r.Shape.slow() && r.Line.class.Node(s.primary).busy > 0
}

func (s *Scheduler) windowSize() int { return max(leastWindow, s.eighth()) + s.window.extra }

// windowRoom returns how many more backends may take single writes. One that has
// stopped answering is waiting for a lock, and gives up its place.
func (s *Scheduler) windowRoom() int {
	w := &s.window
	w.running = slices.DeleteFunc(w.running, func(b *Backend) bool { return s.facts.Now-b.Progress >= Stall })
	return max(0, s.windowSize()-len(w.running))
}

// awaitsWindow reports whether the request must stay in the queue although a backend may be free.
func (s *Scheduler) awaitsWindow(r *Request) bool {
	if !s.windowed(r) || s.windowRoom() > 0 {
		return false
	}
	s.window.pressed = true
	return true
}

// RoundTrip takes one of the frontier. The window widens while writes wait for it, and narrows once that time has doubled.
func (s *Scheduler) RoundTrip(took time.Duration) {
	w := &s.window
	if w.round = append(w.round, took); len(w.round) < windowRound {
		return
	}
	slices.Sort(w.round)
	median, step := w.round[windowRound/2], (s.windowSize()+3)/4
	if w.prompt == 0 || median < w.prompt {
		w.prompt = median
	}
	if w.swamped = median > w.prompt+max(w.prompt, jitter); w.swamped {
		w.extra = max(0, w.extra-step)
	} else if w.pressed {
		w.extra += step
	}
	w.round, w.pressed = w.round[:0], false
}
