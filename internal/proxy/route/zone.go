package route

import (
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

// Zone follows the replicas in the proxy's own zone. Its zero value has none.
type Zone struct {
	Replicas []string // those that may serve reads
	Primary  bool     // the primary is there too

	replayed control.LSN // by the furthest of them
	// One position at a time is followed, from when any replica had it until the zone has.
	followed control.LSN
	since    time.Duration
	late     bool // for that one
	lags     bool // for that one or the last
}

// Follow takes the frontier's latest answer. The zone lags while it takes longer than patience to draw level with another.
func (z *Zone) Follow(name string, view *control.View, f *Frontier, patience time.Duration) {
	inZone := func(node string) bool {
		return slices.ContainsFunc(view.Nodes, func(n control.Node) bool { return n.Name == node && n.Zone == name })
	}
	z.Replicas, z.replayed, z.Primary = z.Replicas[:0], 0, name != "" && inZone(view.Primary)
	if name == "" {
		return
	}
	var furthest control.LSN
	for _, replica := range f.Latest.Replicas {
		if furthest = max(furthest, replica.Replayed); inZone(replica.Name) {
			z.Replicas, z.replayed = append(z.Replicas, replica.Name), max(z.replayed, replica.Replayed)
		}
	}
	switch {
	case z.replayed >= min(z.followed, furthest): // a new epoch's log may be shorter
		z.followed, z.since, z.lags, z.late = furthest, f.Heard(), z.late, false
	case f.Heard()-z.since >= patience:
		z.lags, z.late = true, true
	}
}

// WillReach reports whether no replica of the zone has the position yet, and one is worth waiting for.
func (z *Zone) WillReach(position control.LSN) bool {
	return len(z.Replicas) > 0 && !z.lags && z.replayed < position
}
