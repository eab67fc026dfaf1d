package relay

import (
	"holdfast/internal/proxy/relay/lifecycle"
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

// closeSpare makes room on the primary under a limit.
func (r *Relay) closeSpare(l *control.Limited) {
	var room lifecycle.Room
	for _, b := range r.backends {
		if b.id.Node == r.view.Primary && b.class.CountsAgainst(l) {
			room.Count(&b.Backend, b.class.Class, b.class.sessions)
		}
	}
	for _, b := range room.Spare(r.now) {
		backendOf(b).retire()
	}
}
