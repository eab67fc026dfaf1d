package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// CONNECTION LIMIT counts clients, but each server also applies it to its own connections. Those
// suffice for the clients that have been admitted, unless some proxy keeps idle ones that it no longer needs.

func (r *Relay) countClients(l *control.Limited) (counts []control.Clients) {
	add := func(c *class, n int) {
		if n != 0 && c.CountsAgainst(l) {
			counts = append(counts, control.Clients{RoleOID: c.Outset.RoleOID, DatabaseOID: c.Outset.DatabaseOID, Count: n})
		}
	}
	for _, c := range r.classes {
		add(c, c.sessions)
	}
	for _, h := range r.hubs {
		if !h.session.closed {
			add(h.session.class, -1)
		}
	}
	return counts
}

// askForRoom follows a server's refusal of a backend for one too many.
func (r *Relay) askForRoom(c *class, refusal *wire.Error) {
	if limited := c.LimitIn(refusal); limited != nil && !c.askingForRoom {
		c.askingForRoom = true
		r.world.Census(control.Question{Spare: limited}, func(*control.Census, error) { c.askingForRoom = false }) // the next refusal asks again
	}
}

// closeSpare leaves each class no more backends on the primary than it has sessions, as far as they are idle.
// If there are none such it closes one that has idled, since the agent and direct connections take some of the limit.
func (r *Relay) closeSpare(l *control.Limited) {
	open, closed := map[*class]int{}, false
	var idled *Backend
	for _, idle := range [...]bool{false, true} {
		for _, b := range snapshot(r.backends) {
			if b.id.Node != r.view.Primary || b.State == pool.Closing || idle != (b.State == pool.Idle) || !b.class.CountsAgainst(l) {
				continue
			}
			if open[b.class]++; idle && open[b.class] > b.class.sessions {
				closed = true
				b.retire()
			} else if idle && r.now-b.Since > pool.Stall {
				idled = b
			}
		}
	}
	if !closed && idled != nil {
		idled.retire()
	}
}
