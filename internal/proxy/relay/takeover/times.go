package takeover

import (
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/deadline"
)

// A request's limits, and a block's, run on across a change of worker.

// Times are readings of Clocks.Clock, which all of a proxy's processes share. One that is zero is of nothing.
type Times struct {
	Began   time.Time // the request
	BlockAt time.Time
	// WaitingSince is when the request's waits would have begun, had they come all together and lasted until now.
	WaitingSince time.Time
	Backlog      deadline.Backlog // of the requests behind it
}

func (t *Times) all() [3]*time.Time { return [...]*time.Time{&t.Began, &t.BlockAt, &t.WaitingSince} }

func (t *Times) append(dst []byte) []byte {
	for _, at := range t.all() {
		dst = checkpoint.AppendTime(dst, *at)
	}
	return dst
}

func (t *Times) read(r *checkpoint.Reader) {
	for _, at := range t.all() {
		*at = r.Time()
	}
}

// BlockAge returns for how long the block has been open, if that is known.
func (t *Times) BlockAge(clocks deadline.Clocks) time.Duration {
	if t.BlockAt.IsZero() {
		return 0
	}
	return max(0, clocks.Clock().Sub(t.BlockAt))
}

// IdleFrom takes the moment since which this worker has seen the session idle, and returns the true one.
func (k *Kept[C, B]) IdleFrom(seen time.Duration) time.Duration {
	if k != nil && k.idleSince != 0 {
		return k.idleSince
	}
	return seen
}

// NoteIdleness is told when the session's latest request ended, and whether it has no other.
func (k *Kept[C, B]) NoteIdleness(p *Progress, readyAt time.Duration, idle bool, clocks deadline.Clocks) {
	at := k.IdleFrom(readyAt) // zero if it is not known
	if p.IdleSince = (time.Time{}); at != 0 && idle {
		p.IdleSince = clocks.Clock().Add(at - clocks.Now())
	}
}

// Wait is a session's request at one moment.
type Wait struct {
	deadline.Request
	Clocks     deadline.Clocks
	HasBackend bool
	Gated      bool // it waits for a primary, and not for the end of a pause
	Queued     bool // likewise for a backend
}

func (w *Wait) serving() bool { return w.Frontier.Live(w.Now) }

// waitedByNow takes in an outage that NoteWait has yet to count.
func (w *Wait) waitedByNow() time.Duration {
	switch {
	case w.Clock.Began() == 0:
		return 0
	case w.serving():
		return w.Waited()
	}
	start := w.OutageStart()
	if !w.HasBackend { // a successor could not tell when this outage has become a long one
		start = w.LongOutageStart()
	}
	return max(w.Waited(), w.Adopted+w.Now-start)
}

// onlyQueuedSince is zero unless the request is in a queue, with no outage behind it. For as long as that lasts, each checkpoint would give the same times.
func (w *Wait) onlyQueuedSince() time.Duration {
	if !w.Queued || !w.serving() || w.AfterOutage() {
		return 0
	}
	return w.Since
}

// FollowWait is part of the sweep. A checkpoint of a request that waits is so recent that all the time since is the proxy's absence.
func (k *Kept[C, B]) FollowWait(w Wait, elapsed time.Duration) {
	if k.heir != nil {
		k.heir.countOutage(&w)
	}
	if step := w.Step(); w.Now/step != (w.Now-elapsed)/step && w.waitedByNow() >= step && (k.queuedSince == 0 || k.queuedSince != w.onlyQueuedSince()) {
		k.Touch()
	}
}

// NoteTimes is also told whether the client is in a block, and since when.
func (k *Kept[C, B]) NoteTimes(t *Times, w *Wait, block bool, blockAt time.Duration) {
	if k.noteWaits(t, w); w.Clock.Began() == 0 && !block {
		return
	}
	clock, now := w.Clocks.Clock(), w.Clocks.Now()
	if w.Clock.Began() != 0 {
		t.Began = clock.Add(k.heir.TrulyBegan(w.Clock) - now)
	}
	if block && blockAt != 0 {
		t.BlockAt = clock.Add(blockAt - now)
	}
}

// noteWaits leaves out a brief wait, unless workers that die in a row could each add one.
func (k *Kept[C, B]) noteWaits(t *Times, w *Wait) {
	lasts := w.Clock.Began() != 0 && (k.heir.Waits() || w.Gated && !w.serving() || w.Queued && k.heir.adopted(w.Clock).request != 0)
	waited := w.waitedByNow()
	if k.queuedSince = 0; waited >= w.Step() {
		k.queuedSince = w.onlyQueuedSince()
	}
	if t.Backlog = w.Backlog(w.Clocks, waited); lasts || waited >= w.Step() {
		t.WaitingSince = w.Clocks.Clock().Add(-waited)
	}
}

// adoption is what a request has behind it when this worker gets it.
type adoption struct {
	request time.Duration // its value of Clock.Began
	began   time.Duration // when it truly did, which may be before this process
	waited  time.Duration
	// ifOutage takes the place of waited if this worker finds no primary, since the last may not have lived to notice that.
	ifOutage time.Duration
}

// Adopt follows the last of the input that came before this worker had the session.
func (h *Heir) Adopt(c *deadline.Clock, unread []byte, now time.Duration, limits deadline.Limits, clocks deadline.Clocks) {
	var behind time.Duration
	if !h.MidRequest {
		behind = h.Backlog.AdoptNext(c, unread, now)
	}
	if c.Began() == 0 {
		return
	}
	clock := clocks.Clock()
	if h.adoption = (adoption{request: c.Began(), began: c.Began(), waited: behind}); !h.Began.IsZero() {
		h.adoption.began = min(c.Began(), clocks.Now()-clock.Sub(h.Began))
	}
	if !h.WaitingSince.IsZero() {
		h.adoption.waited = max(behind, clock.Sub(h.WaitingSince))
	}
	a, age := &h.adoption, c.Began()-h.adoption.began
	if a.ifOutage = max(a.waited, min(age, clock.Sub(h.SilentAt))); age-a.ifOutage < limits.Hold/2 { // it was not long by itself
		a.ifOutage = age
	}
}

// TrulyBegan returns when the present request did, which may be under an earlier worker. h may be nil.
func (h *Heir) TrulyBegan(c *deadline.Clock) time.Duration { return h.adopted(c).began }

// WaitedEarlier returns what it has waited under those. h may be nil.
func (h *Heir) WaitedEarlier(c *deadline.Clock) time.Duration { return h.adopted(c).waited }

func (h *Heir) adopted(c *deadline.Clock) adoption {
	if h != nil && h.adoption.request == c.Began() {
		return h.adoption
	}
	return adoption{began: c.Began()}
}

// countOutage is, as in deadline.Request.OutageStart, for an outage that turns out to be long.
func (h *Heir) countOutage(w *Wait) {
	a := &h.adoption
	here := w.Now - a.request
	if a.request != w.Clock.Began() || a.ifOutage <= a.waited || w.serving() || w.Frontier.KeptUp() > a.request || here < w.LongWait() || here+a.waited < 2*w.LongWait() {
		return
	}
	w.Clock.LengthenOutage(a.ifOutage - a.waited)
	if a.waited, w.Adopted = a.ifOutage, a.ifOutage; h.Waits() {
		w.Clock.Shorten(a.request + h.TimeForVerdict(w.Limits))
	}
}

// TimeForVerdict is what a new worker has for the request, from when it has got it. If the limit has
// passed while there was no worker, the client is better served by a verdict than by a refusal that is late anyway.
func (h *Heir) TimeForVerdict(l deadline.Limits) time.Duration {
	if left := l.Hold - h.adoption.waited; left > 0 {
		return max(l.HoldLimit()-h.adoption.waited, left/2)
	}
	return l.LongWait()
}
