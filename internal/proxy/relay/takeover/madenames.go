package takeover

import (
	"slices"

	"holdfast/internal/proxy/session"
)

// MadeNames is the custom settings that a transaction's lost attempts have been the first to make. No rollback takes a name back.
type MadeNames struct {
	Made    []string
	MayMake []string // those that they may have skipped, and in a checkpoint any new entry that names a list
}

// With adds an attempt's.
func (m MadeNames) With(d *session.Delta) MadeNames {
	m.Made, m.MayMake = slices.Clip(m.Made), slices.Clip(m.MayMake)
	for _, name := range d.Made {
		if fate := d.Fate(name); fate == session.Proven || fate == session.Unnoted {
			m.Made = append(m.Made, name)
		} else if fate != session.Skipped {
			m.MayMake = append(m.MayMake, name)
		}
	}
	return m
}
