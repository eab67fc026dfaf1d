package simulation

import "holdfast/internal/shared/control"

// Reach always succeeds, since a replica that does not answer here is one that the primary stops listing.
func (p *proxy) Reach(_ control.Node, done func(bool)) { p.w.later(func() { done(true) }) }
