package deadline

import (
	"time"

	"holdfast/internal/proxy/route"
)

// Hold is an attempt's wait for the quorum to have what its replies show.
type Hold struct {
	heldAt       time.Duration // since when the client has waited; zero if it does not
	holdFor      time.Duration // what was left of its limit then
	lastHold     time.Duration // how long its latest output was held
	waitedBefore bool          // it had had a long wait by then
}

// Waiting reports whether the client waits for held replies.
func (h *Hold) Waiting() bool { return h.heldAt != 0 }

// Last returns how long the latest output was held.
func (h *Hold) Last() time.Duration { return h.lastHold }

// Heard says that new output has come.
func (h *Hold) Heard() { h.lastHold = 0 }

// Begin says that the client has begun to wait.
func (h *Hold) Begin(q Request) {
	h.heldAt, h.holdFor = q.Now, q.Left()
	h.waitedBefore = q.Waited() >= q.LongWait()
}

// Proven ends the wait.
func (h *Hold) Proven(now time.Duration) {
	if h.heldAt != 0 {
		h.lastHold = now - h.heldAt
	}
	h.heldAt = 0
}

// Check is for a sweep while the client waits.
func (h *Hold) Check(q Request, elapsed time.Duration) Step {
	if !q.serving() {
		h.holdFor = min(h.holdFor, max(q.Hold/40, q.Now+q.HoldLimit()-q.NoteWait(elapsed)-h.since(q.Frontier)))
	}
	if q.Now >= h.due(q.Frontier) {
		return TimeOut
	}
	return WaitOn
}

// due is when a client that waits for the quorum must be refused.
func (h *Hold) due(f *route.Frontier) time.Duration { return h.since(f) + h.holdFor }

// since is when a hold's time began to run. Like a commit on the server, a reply waits for
// as long as the quorum makes progress, unless the proxy had already kept its request waiting.
func (h *Hold) since(f *route.Frontier) time.Duration {
	if h.waitedBefore {
		return h.heldAt
	}
	return max(h.heldAt, f.Advanced())
}
