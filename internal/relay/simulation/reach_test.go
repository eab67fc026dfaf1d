package simulation

import (
	"holdfast/internal/control"
	"holdfast/internal/relay"
)

// Reach always succeeds, since a replica that does not answer here is one that the primary stops listing.
func (p *proxy) Reach(_ control.Node, done func(bool)) { p.w.later(func() { done(true) }) }

// Terminate is never answered, so the promises that are checked here must hold without it.
func (p *proxy) Terminate(relay.Identity, []control.Backend, func([]uint32, error)) {}
