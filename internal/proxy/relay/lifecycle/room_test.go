package lifecycle

import (
	"slices"
	"testing"
	"time"

	"holdfast/internal/proxy/pool"
)

func TestRoomIsMadeByBackendsThatNoSessionNeeds(t *testing.T) {
	busy, first, second := &pool.Backend{State: pool.Busy}, &pool.Backend{State: pool.Idle}, &pool.Backend{State: pool.Idle}
	for _, c := range []struct {
		sessions int
		now      time.Duration
		want     []*pool.Backend
	}{{1, 0, []*pool.Backend{first, second}}, {2, 0, []*pool.Backend{second}}, {3, 0, nil}, {3, 2 * pool.Stall, []*pool.Backend{second}}} {
		var room Room
		for _, b := range []*pool.Backend{first, second, busy, {State: pool.Closing}} {
			room.Count(b, nil, c.sessions)
		}
		if got := room.Spare(c.now); !slices.Equal(got, c.want) {
			t.Errorf("with %d sessions at %v: %v, not %v", c.sessions, c.now, got, c.want)
		}
	}
}
