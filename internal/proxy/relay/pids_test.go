package relay

import (
	"log/slog"
	"testing"
	"time"

	"holdfast/internal/proxy/relay/pids"
	"holdfast/internal/shared/control"
)

// claimants is a World in which relays do nothing but claim blocks of PIDs.
type claimants struct {
	World
	relays []*Relay
	asked  []func()
}

func (*claimants) Now() time.Duration { return 1 }

func (c *claimants) Census(q control.Question, done func(*control.Census, error)) {
	c.asked = append(c.asked, func() {
		census := &control.Census{UserOf: map[uint32]int{}}
		for _, r := range c.relays {
			r.Answer(q, time.Time{}, func(a control.Answer) {
				census.Claimed = census.Claimed || a.Claimed
				for _, pid := range a.PIDs[""] {
					census.UserOf[pid] = 0
				}
			})
		}
		done(census, nil)
	})
}

func (c *claimants) answer() {
	for ; len(c.asked) > 0; c.asked = c.asked[1:] {
		c.asked[0]()
	}
}

// Three relays draw the same block, in which a fourth has sessions from an earlier process.
func TestPIDsAreUniqueWhenRelaysDrawTheSameBlock(t *testing.T) {
	const drawn, first = 7, pids.Lowest + 7*pids.InBlock
	world, seen := &claimants{}, map[uint32]bool{}
	for range 4 {
		r := New(Config{}, world, slog.New(slog.DiscardHandler))
		r.view.Epoch, world.relays = 1, append(world.relays, r)
	}
	open := func(r *Relay, key control.CancelKey) {
		if seen[key.PID] || key.PID < pids.Lowest || key.PID > pids.Highest {
			t.Fatalf("PID %d is given twice, or is out of range", key.PID)
		}
		seen[key.PID], r.sessions[key] = true, &Session{key: key, class: &class{}}
	}
	for i := range uint32(100) {
		open(world.relays[3], control.CancelKey{PID: first + 7*i})
	}
	for _, r := range world.relays[:3] {
		r.cfg.DrawPID = func(uint32) uint32 {
			r.cfg.DrawPID = nil
			return drawn
		}
		r.claimPIDs()
	}
	for range 2*pids.InBlock + 1 {
		for _, r := range world.relays[:3] {
			world.answer()
			open(r, r.newKey())
		}
	}
	if !seen[first+1] {
		t.Error("nobody kept the block")
	}
}
