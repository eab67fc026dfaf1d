package schemawatch

import (
	"slices"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// State is one state of a database's catalog.
type State struct {
	Definitions effects.Version
	Storage     effects.StorageVersion
	Changes     uint64 // counts what the agent has published; a new column need not show in the others
}

// Outdated reports whether anything that a statement uses, or the storage of a table that it reads, has changed since.
func (s State) Outdated(uses *effects.Footprint) bool {
	return uses.ChangedSince(s.Definitions) || uses.StorageChangedSince(s.Storage)
}

// Replicas follows a database's changes to the replicas.
type Replicas struct {
	Have State // all of them

	next     State // they have it once they have the ticket's position
	ticket   route.Ticket
	position control.LSN
}

// Follow brings Have towards the state that the proxy knows now. Call it regularly.
func (r *Replicas) Follow(now State, frontier *route.Frontier) {
	if r.Have == now {
		return
	}
	if r.ticket == 0 {
		r.next, r.ticket, r.position = now, frontier.LazyTicket(), 0
	}
	fresh, answered := frontier.FreshAt(r.ticket)
	if !answered {
		return
	}
	if r.position == 0 {
		r.position = fresh
	}
	if !slices.ContainsFunc(frontier.Latest.Replicas, func(replica control.Replica) bool { return replica.Replayed < r.position }) {
		r.Have, r.ticket = r.next, 0
	}
}

// ForgetPosition is for a new epoch, in which the log may have another history.
func (r *Replicas) ForgetPosition() { r.ticket = 0 }
