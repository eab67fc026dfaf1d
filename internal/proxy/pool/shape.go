package pool

import "time"

// Thresholds of a shape's cost, which rises fast and falls slowly.
const (
	unstackable = 16
	slowCost    = 3 * unstackable
)

// Shape is how the requests of one statement have behaved. Its methods take nil for one that is not known.
type Shape struct {
	cost     int
	discards int           // rises when it leaves a backend that must be closed, and falls with each request
	running  int           // backends that it holds
	movedAt  time.Duration // when it last gave one up, or took its first

	tables  uint64   // identifies names
	names   []string // of its statement's tables
	reaches []string // those, and the ones that its transactions have gone on to
}

// Shape returns the one with this key.
func (c *Class) Shape(key uint64) *Shape {
	const most = 8 << 10
	shape := c.shapes[key]
	if shape == nil {
		if len(c.shapes) == most {
			clear(c.shapes) // the common ones are soon learnt again
		}
		shape = &Shape{}
		c.shapes[key] = shape
	}
	return shape
}

// Quick reports whether the shape may be stacked.
func (h *Shape) Quick() bool { return h == nil || h.cost < unstackable }

func (h *Shape) slow() bool { return h != nil && h.cost >= slowCost }

// Unstack keeps the shape out of stacks for a while.
func (h *Shape) Unstack() {
	if h != nil {
		h.cost = max(h.cost, 2*unstackable)
	}
}

// Learn notes how long a request has kept its backend, alone or stacked among other reads. It comes before NoteFreed.
func (b *Backend) Learn(r *Request, sentAt, now time.Duration, stacked bool) {
	h, l := r.Shape, b.Line
	b.servedAt, b.shunned = now, 0
	took, first := now-max(sentAt, b.FreedAt), b.Progress <= sentAt
	if r.reads() {
		// A stack's first read bears the round trip, or else a Sync that was sent ahead of it.
		if took = now - max(sentAt, b.Progress); first {
			l.typical += (min(took, l.Patience()) - l.typical) / 16
		} else if !stacked {
			l.typical += (b.Progress - sentAt - l.typical) / 16
		}
	}
	// Otherwise a proxy that is short of time takes every shape for slow, stacks none, and has still less.
	switch took -= l.class.sched.absence.delay(now); {
	case took > l.class.sched.stretched(Stall, b.Node) && (!first || !stacked): // that one may only have waited for the server
		h.cost = min(slowCost+unstackable, h.cost+unstackable)
	case r.reads() && took > l.Patience() && h.cost < 2*unstackable:
		h.cost = min(2*unstackable, h.cost+unstackable/2)
	default:
		h.cost = max(0, h.cost-1)
	}
}

// Patience is how long a read may take before it counts as slow.
func (l *Line) Patience() time.Duration { return 2*time.Millisecond + 4*l.typical }

// Blocked reports whether those behind the read that the backend is running had better run elsewhere.
// Where there is a queue, their second run takes the turn of others.
func (b *Backend) Blocked(now time.Duration) bool {
	patience := b.Line.Patience()
	if r := b.Line.normal.first(); r != nil {
		patience += min(now-r.queuedAt, 2*Stall)
	}
	return now-b.Progress >= patience
}

// Hold counts the backend against a shape, or with nil against none.
func (b *Backend) Hold(h *Shape, now time.Duration) {
	if old := b.shape; old != nil {
		old.running, old.movedAt = old.running-1, now
	}
	if b.shape = h; h != nil {
		if h.running++; h.running == 1 {
			h.movedAt = now
		}
		b.holdTables(h.names, now)
	} else {
		b.holdTables(nil, now)
	}
}

// guarded reports whether the request must leave the primary an idle backend. Statements that wait
// for one row's lock keep their backends, and can come faster than anything shows that they are stuck.
func (s *Scheduler) guarded(r *Request) bool {
	return s.crowdsShape(r) || s.crowdsTable(r, 0)
}

func (s *Scheduler) crowdsShape(r *Request) bool {
	return r.Shape != nil && !r.reads() && !r.Urgent && s.eighth() > 0 && r.Shape.running >= s.eighth() && r.Line.open > s.facts.Share/2
}

// hoards reports whether the request's shape has all that it may and gives none back soon, or has used up all that it may.
func (s *Scheduler) hoards(r *Request, last bool) bool {
	slow := 0
	if r.Shape.slow() && s.facts.Now-s.quickAt < recently {
		for _, b := range s.backends {
			if b.shape.slow() {
				slow++
			}
		}
	}
	return slow >= Most(s.facts.Share) || s.awaitsAllowance(r) ||
		last && (s.crowdsShape(r) && s.facts.Now-r.Shape.movedAt >= Stall || s.crowdsTable(r, Stall))
}
