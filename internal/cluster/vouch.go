package cluster

import (
	"slices"
	"time"
)

// acknowledged returns when this primary sent the latest heartbeat that a quorum has granted a lease on.
// No later epoch had opened by then, whatever any clock has done since.
func (n *Node) acknowledged() time.Time {
	at := n.now
	for _, voters := range n.record.voterSets() {
		quorum := commitQuorum(voters, n.name())
		if quorum.Need == 0 {
			continue
		}
		var sent []time.Time
		for _, name := range quorum.Standbys {
			sent = append(sent, n.reign.standby(name).heard)
		}
		slices.SortFunc(sent, time.Time.Compare)
		if kth := sent[len(sent)-quorum.Need]; kth.Before(at) {
			at = kth
		}
	}
	return at
}
