package lifecycle

import (
	"time"

	"holdfast/internal/proxy/pool"
)

// Room chooses which of the backends that count against a CONNECTION LIMIT are closed when a server has refused one more.
type Room struct {
	open map[*pool.Class]int // that are not idle
	idle []idler
}

type idler struct {
	backend  *pool.Backend
	class    *pool.Class
	sessions int
}

// Count takes one of them, with its class and how many sessions that has.
func (r *Room) Count(b *pool.Backend, class *pool.Class, sessions int) {
	if r.open == nil {
		r.open = map[*pool.Class]int{}
	}
	if b.State == pool.Idle {
		r.idle = append(r.idle, idler{b, class, sessions})
	} else if b.State != pool.Closing {
		r.open[class]++
	}
}

// Spare leaves each class no more backends than it has sessions, as far as they are idle.
// If there are none such it takes one that has idled, since the agent and direct connections take some of the limit.
func (r *Room) Spare(now time.Duration) (spare []*pool.Backend) {
	var idled *pool.Backend
	for _, b := range r.idle {
		if r.open[b.class]++; r.open[b.class] > b.sessions {
			spare = append(spare, b.backend)
		} else if now-b.backend.Since > pool.Stall {
			idled = b.backend
		}
	}
	if spare == nil && idled != nil {
		return []*pool.Backend{idled}
	}
	return spare
}
