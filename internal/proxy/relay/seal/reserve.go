package seal

import (
	"maps"
	"math/bits"
	"time"

	"holdfast/internal/shared/control"
)

// The latest reading of a sequence whose log the quorum has is its anchor. A reservation has the next primary
// take the sequence to a floor, which is the anchor rounded down, and on by a span. So a value within that span
// of the floor can be shown at once, whatever has been done to the sequence meanwhile. The floor is moved each
// time that half of the span is used. The span follows the sequence's pace, and how far it runs ahead of its anchor.

const (
	// headroom is how many times that distance is reserved.
	headroom = 6
	// worthReserving is how many readings, none long after the last, make a sequence worth the agent's login and a failover's gap.
	worthReserving = 8
	// Each floor takes a commit. The span doubles while they last less than floorLife, up to mostPacedSpan.
	floorLife, mostPacedSpan = time.Second, 1 << 13
)

// Agent grants reservations, which last for a time by its clock.
type Agent interface {
	Now() time.Duration
	Reserve(r control.Reservation, done func(granted bool))
}

// room is what the proxy knows of one sequence.
type room struct {
	control.Reservation // its Span is zero until one is granted
	until               time.Duration

	anchor   int64
	anchored bool
	changes  uint64 // its database's, when the readings that may become the anchor were taken
	drops    int    // how often the anchor has been dropped, and the reservation with it

	lead    uint64        // the most that it has been ahead since the latest request
	asking  bool          // one is under way
	askedAt time.Duration // when the latest was made
	refused bool          // and it was not granted
	usedAt  time.Duration
	uses    int
}

type reserves struct {
	bySequence map[control.Reservation]*room // without their spans, or their floors' values
	weededAt   time.Duration
}

func (c *reserves) roomOf(key control.Reservation, now time.Duration) *room {
	if now-c.weededAt > control.ReservationLife {
		c.weededAt = now
		maps.DeleteFunc(c.bySequence, func(_ control.Reservation, q *room) bool { return now-q.usedAt > control.ReservationLife })
	}
	q := c.bySequence[key]
	if q == nil {
		if q = (&room{Reservation: key}); c.bySequence == nil {
			c.bySequence = map[control.Reservation]*room{}
		}
		c.bySequence[key] = q
	}
	q.usedAt, q.uses = now, min(q.uses+1, worthReserving)
	return q
}

// covers reports whether no later primary can issue a value that has just been read.
func (q *room) covers(n int64, agent Agent) bool {
	if !q.anchored {
		return false
	}
	if lead := uint64(max(n, q.anchor) - min(n, q.anchor)); lead <= control.MaxSpan/3 { // nothing is reserved for a bulk load or a setval
		q.lead = max(q.lead, lead)
		q.renewIfDue(agent)
	}
	distance, reached := q.Floor.To(n)
	return reached && distance <= uint64(q.Span) && agent.Now() < q.until
}

// floorFor rounds the anchor back to a multiple of half the span, so that proxies ask for the same floors.
func (q *room) floorFor(span int64) int64 {
	if q.Floor.Descends {
		return q.anchor | (span/2 - 1)
	}
	return q.anchor &^ (span/2 - 1)
}

func (q *room) renewIfDue(agent Agent) {
	now := agent.Now()
	live, age := now < q.until, now-q.askedAt
	halfUsed := live && q.floorFor(q.Span) != q.Floor.Value
	due := !q.refused && (!live || halfUsed || 4*q.lead > uint64(q.Span) && q.Span < control.MaxSpan) || age > control.ReservationLife/2
	if !due || q.asking || q.uses < worthReserving {
		return
	}
	paced := q.Span
	if halfUsed && age < floorLife {
		paced *= 2
	} else if age > 4*floorLife {
		paced /= 2
	}
	wanted, drops := q.Reservation, q.drops
	wanted.Span = min(control.MaxSpan, max(control.MinSpan, min(paced, mostPacedSpan), int64(1)<<bits.Len64(headroom*q.lead)))
	wanted.Floor.Value = q.floorFor(wanted.Span)
	q.lead, q.asking, q.askedAt = 0, true, now
	agent.Reserve(wanted, func(granted bool) {
		switch q.asking = false; {
		case q.drops != drops:
		case granted:
			q.Reservation, q.until, q.refused = wanted, now+control.ReservationLife, false
		default:
			q.refused = true
		}
	})
}
