package relay

import (
	"cmp"
	"slices"
	"time"

	"holdfast/internal/control"
)

// A backend runs on when its connection ends, so it could commit after its client has had 08007 and looked. If no agent
// has fenced it shortly before that, the proxy logs in as its role and terminates it. That proves nothing of what it has committed.

// runaway is a lost backend that may yet commit.
type runaway struct {
	id     control.Backend
	class  *class
	due    time.Duration // for the next try
	logged bool
	ended  bool
}

type runaways struct {
	all  []*runaway
	busy bool // they take one connection at a time, which is outside the budget
}

func (s *Session) noteRunaway(id control.Backend) *runaway {
	r := s.r
	lost := &runaway{id: id, class: s.class, due: s.w.due - r.longWait()}
	r.runaways.all = append(r.runaways.all, lost)
	return lost
}

// stopRunaways is part of the sweep.
func (r *Relay) stopRunaways() {
	state := &r.runaways
	if state.all = slices.DeleteFunc(state.all, func(lost *runaway) bool { return lost.ended }); state.busy || len(state.all) == 0 {
		return
	}
	first := slices.MinFunc(state.all, func(a, b *runaway) int { return cmp.Compare(a.due, b.due) })
	var batch []*runaway
	var ids []control.Backend
	for _, lost := range state.all {
		if lost.due <= r.now && lost.class == first.class && lost.id.Node == first.id.Node {
			batch, ids = append(batch, lost), append(ids, lost.id)
		}
	}
	if state.busy = batch != nil; !state.busy {
		return
	}
	r.world.Terminate(first.class.Identity, ids, func(alive []uint32, err error) {
		r.now, state.busy = r.world.Now(), false
		for _, lost := range batch {
			lost.ended, lost.due = lost.ended || err == nil && !slices.Contains(alive, lost.id.PID), r.now+r.longWait()/4
			if !lost.logged {
				lost.logged = true
				r.log.Warn("no agent has fenced a backend in time, so the proxy tries to terminate it", "node", lost.id.Node, "pid", lost.id.PID, "ended", lost.ended, "error", err)
			}
		}
	})
}
