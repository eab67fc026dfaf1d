package takeover

import (
	"iter"
	"time"
)

// A session that is between transactions, and has neither a backend nor a hub,
// is only a value, and can move to another process by its checkpoint. Its commit
// position need not go with it: the ticket that it takes there is later than any of its commits.

// Movers has handles on the sessions that may have become able to. The zero value notes none.
type Movers[S comparable] struct {
	waiting map[S]struct{} // nil until Begin
	movedAt time.Duration  // when one last left
}

// Begin starts with all that there are.
func (m *Movers[S]) Begin(all iter.Seq[S]) {
	m.waiting = map[S]struct{}{}
	for s := range all {
		m.waiting[s] = struct{}{}
	}
}

// Idle notes one that has ended a request.
func (m *Movers[S]) Idle(s S) {
	if m.waiting != nil {
		m.waiting[s] = struct{}{}
	}
}

// Take yields at most n that are able to move. Those that it has looked at come again only after Idle.
func (m *Movers[S]) Take(n int, able func(S) bool) iter.Seq[S] {
	return func(yield func(S) bool) {
		for s := range m.waiting {
			if n == 0 {
				return
			}
			if delete(m.waiting, s); !able(s) {
				continue
			}
			if n--; !yield(s) {
				return
			}
		}
	}
}

// Moved notes that one has left.
func (m *Movers[S]) Moved(now time.Duration) { m.movedAt = now }

// MovedAt returns when the last did, or zero.
func (m *Movers[S]) MovedAt() time.Duration { return m.movedAt }
