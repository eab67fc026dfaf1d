package cluster

import "slices"

// A standby is short of CPU from these percentages of Status.Stolen. The successor's is higher, so that the choice does not flap.
const stolenFromOther, stolenFromSuccessor = 15, 20

// shortOfCPU reports whether a standby's host loses that much, and over twice as much as one of the others.
func (n *Node) shortOfCPU(name string, others []string) bool {
	stolen, limit := n.reign.standby(name).report.Stolen, stolenFromOther
	if name == n.successor {
		limit = stolenFromSuccessor
	}
	return stolen >= limit && slices.ContainsFunc(others, func(other string) bool { return 2*n.reign.standby(other).report.Stolen < stolen })
}
