package cluster

import "slices"

// StoreLeaders lists the members that should lead an embedded store in place of this node, so that a
// failover does not wait for the store's own election. They are in touch, and if possible outside the primary's zone.
func (s *Snapshot) StoreLeaders(self string) []string {
	besidePrimary := func(name string) bool {
		return s.Record.placement(name).Zone == s.Record.placement(s.Record.Primary).Zone
	}
	if s.Leader != nil && s.Self.SlowDisk { // each write would wait for it
		return slices.DeleteFunc([]string{s.Leader.Successor}, func(name string) bool { return name == "" || name == self })
	}
	if s.Leader == nil || !besidePrimary(self) {
		return spare(spare(s.Admitted, func(name string) bool { return s.Reports[name].SlowDisk }), besidePrimary)
	}
	return slices.DeleteFunc([]string{s.Leader.Successor}, func(name string) bool { return name == "" || besidePrimary(name) })
}
