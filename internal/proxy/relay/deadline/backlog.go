package deadline

import (
	"cmp"
	"slices"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/shared/wire"
)

// Backlog is a session's arrivals, as a checkpoint has them. It is empty unless input is waiting in an outage.
// Its times are readings of Clocks.Clock.
type Backlog struct {
	outageAt time.Time // when the outage would have begun, had it lasted until now
	heldAt   time.Time // as in Client
	batches  []datedBatch
}

type datedBatch struct {
	at   time.Time
	size int
}

// Append adds it to a checkpoint.
func (b *Backlog) Append(dst []byte) []byte {
	dst = checkpoint.AppendUint(checkpoint.AppendTime(checkpoint.AppendTime(dst, b.outageAt), b.heldAt), len(b.batches))
	for _, each := range b.batches {
		dst = checkpoint.AppendUint(checkpoint.AppendTime(dst, each.at), each.size)
	}
	return dst
}

// Read takes it from one.
func (b *Backlog) Read(r *checkpoint.Reader) {
	b.outageAt, b.heldAt = r.Time(), r.Time()
	for range r.Count() {
		b.batches = append(b.batches, datedBatch{r.Time(), int(r.Uint())})
	}
}

// Empty reports whether no input was waiting in an outage.
func (b *Backlog) Empty() bool { return b.outageAt.IsZero() }

// Clocks is a worker's monotonic clock, and the time of day that all workers share.
type Clocks interface {
	Now() time.Duration
	Clock() time.Time
}

// OnOwnClock turns a time of day into a reading of Now, which may be before the process began.
func OnOwnClock(clocks Clocks, at time.Time) time.Duration {
	if at.IsZero() {
		return 0
	}
	return clocks.Now() - max(0, clocks.Clock().Sub(at))
}

// Backlog is told what the request has waited.
func (q Request) Backlog(clocks Clocks, waited time.Duration) (b Backlog) {
	a, outage := &q.Clock.arrivals, max(waited, q.outage())
	if outage < q.Step() {
		return b
	}
	origin := clocks.Clock().Add(-clocks.Now())
	if b.outageAt = origin.Add(q.Now - outage); q.Client.heldAt != 0 {
		b.heldAt = origin.Add(q.Client.heldAt)
	}
	for _, each := range append(slices.Clip(a.earlier), a.latest) {
		b.batches = append(b.batches, datedBatch{origin.Add(each.at), each.size})
	}
	return b
}

// Restore comes before the session is given the input that came while it had no worker, which is dated by then.
func (b *Backlog) Restore(q Request, clocks Clocks, cameBy time.Time) {
	a := &q.Clock.arrivals
	if !b.outageAt.IsZero() {
		a.since, a.until = q.Now-OnOwnClock(clocks, b.outageAt), q.Now
	}
	for _, each := range b.batches {
		a.earlier, a.latest = append(a.earlier, a.latest), batch{OnOwnClock(clocks, each.at), each.size}
	}
	q.Client.heldAt = OnOwnClock(clocks, cmp.Or(b.heldAt, cameBy))
}

// AdoptNext is for a worker that has died between two requests. It starts the clock of the second, and returns what that has waited.
func (b *Backlog) AdoptNext(c *Clock, unread []byte, now time.Duration) time.Duration {
	if b.outageAt.IsZero() || wire.First(unread) == nil {
		return 0
	}
	c.Awaited(now)
	return min(c.arrivals.since, now-c.arrivals.of(len(unread)))
}
