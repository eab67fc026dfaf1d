package relay

import (
	"slices"

	"holdfast/internal/shared/control"
)

// awaitsZone reports whether a read that another zone could serve should wait for a replica in the proxy's own.
func (s *Session) awaitsZone(needed control.LSN) bool {
	return s.r.zone.WillReach(needed) && (s.w.wait != forFresh || !s.replicasAreLate())
}

// inZone reports whether the backend's node is in the proxy's zone.
func (b *Backend) inZone() bool {
	return !b.replica && b.r.zone.Primary || slices.Contains(b.r.zone.Replicas, b.id.Node)
}
