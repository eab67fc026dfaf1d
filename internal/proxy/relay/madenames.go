package relay

import (
	"slices"

	"holdfast/internal/proxy/session"
)

// madeNames is the custom settings that a transaction's lost attempts have been the first to make. No rollback takes a name back.
type madeNames struct {
	made    []string
	mayMake []string // those that they may have skipped, and in a checkpoint any new entry of askedSince
}

// with adds an attempt's.
func (m madeNames) with(d *session.Delta) madeNames {
	m.made, m.mayMake = slices.Clip(m.made), slices.Clip(m.mayMake)
	for _, name := range d.Made {
		if fate := d.Fate(name); fate == session.Proven || fate == session.Unnoted {
			m.made = append(m.made, name)
		} else if fate != session.Skipped {
			m.mayMake = append(m.mayMake, name)
		}
	}
	return m
}
