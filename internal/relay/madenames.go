package relay

import (
	"slices"

	"holdfast/internal/session"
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

// giveTo ends the transaction. Unless it has shown something or may have committed, the names that are in doubt count as skipped.
func (m madeNames) giveTo(s *Session, shown bool) {
	for _, name := range m.made {
		s.keepName(name)
	}
	for _, name := range m.mayMake {
		switch {
		case !shown, s.pin == session.Unnamed:
		case isAskedList(name):
			if !slices.ContainsFunc(s.unknown, isAskedList) {
				s.unknown = append(s.unknown, name)
			}
		case !s.settings.Has(name) && s.w.delta.Fate(name) != session.Skipped:
			s.keepName(name)
			s.unknown = append(s.unknown, name)
		}
	}
}
