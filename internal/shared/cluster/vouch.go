package cluster

import "time"

// acknowledged returns when this primary sent the latest heartbeat that a quorum has granted a lease on.
// No later epoch had opened by then, whatever any clock has done since.
func (n *Node) acknowledged() time.Time {
	return quorumTime(n.record.voterSets(), n.name(), n.now, func(name string) time.Time { return n.reign.standby(name).heard })
}
