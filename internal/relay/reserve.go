package relay

import (
	"maps"
	"math/bits"
	"time"

	"holdfast/internal/control"
)

// The next primary has a sequence at least as far as any value whose log the quorum has, which we call
// its anchor. With a reservation it moves the sequence on by a span. So a value within that span of the
// anchor can be shown at once. The span follows how far the sequence runs ahead of its anchor.

const (
	// headroom is how many times that distance is reserved.
	headroom = 3
	// worthReserving is how many readings, none long after the last, make a sequence worth the agent's login and a failover's gap.
	worthReserving = 8
)

// sequenceRoom is what the relay knows of one sequence.
type sequenceRoom struct {
	control.Reservation // its Span is zero until one is granted
	until               time.Duration

	anchor   int64
	anchored bool
	changes  uint64 // its database's, when the readings that may become the anchor were taken

	lead    uint64        // the most that it has been ahead since the latest request
	asking  bool          // one is under way
	askedAt time.Duration // when the latest was made
	refused bool          // and it was not granted
	usedAt  time.Duration
	uses    int
}

type reserves struct {
	bySequence map[control.Reservation]*sequenceRoom // without their spans
	weededAt   time.Duration
}

func (r *Relay) roomOf(key control.Reservation) *sequenceRoom {
	c := &r.seals.reserves
	if r.now-c.weededAt > control.ReservationLife {
		c.weededAt = r.now
		maps.DeleteFunc(c.bySequence, func(_ control.Reservation, q *sequenceRoom) bool { return r.now-q.usedAt > control.ReservationLife })
	}
	q := c.bySequence[key]
	if q == nil {
		if q = (&sequenceRoom{Reservation: key}); c.bySequence == nil {
			c.bySequence = map[control.Reservation]*sequenceRoom{}
		}
		c.bySequence[key] = q
	}
	q.usedAt, q.uses = r.now, min(q.uses+1, worthReserving)
	return q
}

// covers reports whether no later primary can issue a value that has just been read.
func (r *Relay) covers(q *sequenceRoom, n int64) bool {
	if !q.anchored {
		return false
	}
	now, lead := r.world.Now(), uint64(max(n, q.anchor)-min(n, q.anchor))
	live := now < q.until
	covered := live && lead <= uint64(q.Span)
	if lead > control.MaxSpan/headroom {
		return covered // a bulk load or a setval, for which nothing is reserved
	}
	q.lead = max(q.lead, lead)
	outgrown := !q.refused && (!live || 2*lead > uint64(q.Span))
	if !q.asking && q.uses == worthReserving && (outgrown || now-q.askedAt > control.ReservationLife/2) {
		r.renew(q, now)
	}
	return covered
}

func (r *Relay) renew(q *sequenceRoom, now time.Duration) {
	wanted := q.Reservation
	wanted.Span = max(control.MinSpan, int64(1)<<bits.Len64(headroom*q.lead))
	q.lead, q.asking, q.askedAt = 0, true, now
	r.world.Reserve(wanted, func(granted bool) {
		if q.asking, q.refused = false, !granted; granted {
			q.Span, q.until = wanted.Span, now+control.ReservationLife
		}
	})
}
