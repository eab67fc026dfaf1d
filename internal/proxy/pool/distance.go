package pool

import "time"

// The rules that spare a server's cores count logins and backends. With a primary in another region those
// are nearly all on their way, and cost it nothing. Its replicas are as far, since only the home's serve reads.

// Reached takes the network's round trip to a node, as soon as a login has shown it.
func (n *Node) Reached(trip time.Duration) {
	s := n.Class.sched
	if n.server.trips = int(trip / brief); n.Name != s.primary {
		return
	}
	if s.distance == 0 && n.server.trips > 0 {
		for _, c := range s.classes {
			c.Node(n.Name).limit.most = 0 // see passLimit
		}
	}
	s.distance = n.server.trips
}

// willServe reports whether the node has a backend that is worth a read's wait. A login from afar takes far longer than the way to the primary.
func (s *Scheduler) willServe(n *Node) bool {
	return n.open > n.opening || n.open > 0 && s.distance == 0
}
