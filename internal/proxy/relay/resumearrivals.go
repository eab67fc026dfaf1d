package relay

import (
	"cmp"
	"slices"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/shared/wire"
)

// backlog is a session's arrivals, as a checkpoint has them. It is empty unless input is waiting in an outage.
// Its times are readings of World.Clock.
type backlog struct {
	outageAt time.Time // when the outage would have begun, had it lasted until now
	heldAt   time.Time // as in Session
	batches  []datedBatch
}

type datedBatch struct {
	at   time.Time
	size int
}

func (b *backlog) append(dst []byte) []byte {
	dst = checkpoint.AppendUint(appendTime(appendTime(dst, b.outageAt), b.heldAt), len(b.batches))
	for _, each := range b.batches {
		dst = checkpoint.AppendUint(appendTime(dst, each.at), each.size)
	}
	return dst
}

func (b *backlog) read(r *checkpoint.Reader) {
	b.outageAt, b.heldAt = readTime(r), readTime(r)
	for range r.Count() {
		b.batches = append(b.batches, datedBatch{readTime(r), int(r.Uint())})
	}
}

// backlogOf is told what the session's present request has waited.
func backlogOf(s *Session, waited time.Duration) (b backlog) {
	r, a := s.r, &s.w.arrivals
	outage := max(waited, a.outage(r))
	if outage < r.waitStep() {
		return b
	}
	origin := r.world.Clock().Add(-r.world.Now())
	if b.outageAt = origin.Add(r.now - outage); s.heldAt != 0 {
		b.heldAt = origin.Add(s.heldAt)
	}
	for _, each := range append(slices.Clip(a.earlier), a.latest) {
		b.batches = append(b.batches, datedBatch{origin.Add(each.at), each.size})
	}
	return b
}

// restore comes before the session is given the input that came while it had no worker, which is dated by then.
func (b *backlog) restore(s *Session, cameBy time.Time) {
	r, a := s.r, &s.w.arrivals
	if !b.outageAt.IsZero() {
		a.since, a.until = r.now-r.onOwnClock(b.outageAt), r.now
	}
	for _, each := range b.batches {
		a.earlier, a.latest = append(a.earlier, a.latest), batch{r.onOwnClock(each.at), each.size}
	}
	s.heldAt = r.onOwnClock(cmp.Or(b.heldAt, cameBy))
}

// adoptNext is for a worker that has died between two requests. It starts the clock of the second, and returns what that has waited.
func (b *backlog) adoptNext(s *Session) time.Duration {
	r, w := s.r, s.w
	if b.outageAt.IsZero() || wire.First(w.unread()) == nil {
		return 0
	}
	w.began = cmp.Or(w.began, r.now)
	return min(w.arrivals.since, r.now-w.arrivals.of(len(w.unread())))
}
