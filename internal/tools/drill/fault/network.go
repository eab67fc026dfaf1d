package fault

import (
	"fmt"
	"net"
	"slices"
)

// others returns the members that are not on a side. Clients are on no side:
// they always reach their proxies.
func (s *Stage) others(side []string) []string {
	members := slices.Clone(s.nodes)
	for _, proxy := range s.cluster.Info().Proxies {
		members = append(members, proxy.Name)
	}
	return slices.DeleteFunc(members, func(member string) bool { return slices.Contains(side, member) })
}

func (s *Stage) partition(side ...string) { s.cut(side, s.others(side)) }

func (s *Stage) cut(a, b []string) {
	s.filter(s.sandbox.between(a, b), s.sandbox.between(b, a))
}

// drop loses every packet from some members to others, and none the other way.
func (s *Stage) drop(from, to []string) { s.filter(s.sandbox.between(from, to)) }

// cutReplication keeps the primary's log from some standbys. Their agents still
// hear each other.
func (s *Stage) cutReplication(standbys []string) {
	for _, node := range s.layout().Nodes {
		if node.Name == s.leader {
			s.filter(fmt.Sprintf("%s tcp sport %s", s.sandbox.between([]string{s.leader}, standbys), port(node.SQL)))
		}
	}
}

// cutFromAgent keeps a proxy from the primary's agent, and leaves it the server.
func (s *Stage) cutFromAgent(proxy string) {
	for _, node := range s.layout().Nodes {
		if node.Name == s.leader {
			from, to := []string{proxy}, []string{s.leader}
			s.filter(s.sandbox.between(from, to)+" tcp dport "+port(node.Agent), s.sandbox.between(to, from)+" tcp sport "+port(node.Agent))
		}
	}
}

// cutEtcd keeps etcd's members from hearing each other, and leaves the rest.
func (s *Stage) cutEtcd() {
	var matches []string
	for _, node := range s.layout().Nodes {
		if node.EtcdPeer != "" {
			s.aim(node.Name)
			matches = append(matches, "tcp sport "+port(node.EtcdPeer), "tcp dport "+port(node.EtcdPeer))
		}
	}
	s.filter(matches...)
}

func port(address string) string {
	_, port, _ := net.SplitHostPort(address) // loading the configuration has checked it
	return port
}

// resetConnections answers packets between a node and the proxies with a reset,
// as a firewall does that has forgotten their connections. Only the sender
// learns of it; the other end waits on.
func (s *Stage) resetConnections(node string) {
	proxies := s.others(s.nodes)
	s.stop("reject with tcp reset", s.sandbox.between([]string{node}, proxies)+" meta l4proto tcp", s.sandbox.between(proxies, []string{node})+" meta l4proto tcp")
}

func (s *Stage) filter(matches ...string) { s.stop("drop", matches...) }

func (s *Stage) stop(verdict string, matches ...string) {
	s.check("filter packets", s.sandbox.stopPackets(verdict, matches))
	s.later(s.mendNetwork)
}

func (s *Stage) mendNetwork() { s.check("mend the network", s.sandbox.passPackets()) }
