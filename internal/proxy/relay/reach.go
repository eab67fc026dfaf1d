package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/control"
)

// tendReach is part of the sweep.
func (r *Relay) tendReach() {
	for _, node := range r.view.Nodes {
		if node.Name == r.view.Primary {
			continue
		}
		var awaited, heard bool
		for _, b := range r.backends {
			if b.id.Node == node.Name {
				awaited = awaited || b.State == pool.Dialing || b.queue.Len() > 0 && !b.paused
				heard, b.heard = heard || b.heard, false
			}
		}
		if r.reaches.Of(node.Name).Tend(r.now, awaited, heard) {
			r.probeReach(node)
		}
	}
}

func (r *Relay) probeReach(node control.Node) {
	reach, lapses := r.reaches.Of(node.Name), r.frontier.Lapses()
	r.world.Reach(node, func(reached bool) {
		r.tick()
		was := reach.Out()
		if reach.Probed(r.now, reached, r.serving() && r.frontier.Lapses() == lapses); reach.Out() && !was {
			r.log.Warn("a replica cannot be reached, so its reads go elsewhere", "node", node.Name)
			r.frontier.Ticket()
		} else if was && !reach.Out() {
			r.log.Info("a replica can be reached again", "node", node.Name)
		}
	})
}
