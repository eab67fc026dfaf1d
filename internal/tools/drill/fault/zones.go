package fault

import (
	"slices"
	"time"
)

// ZoneGroup has the faults that need a cluster with zones.
const ZoneGroup = "zone"

var zoneFaults = []Fault{
	{Name: "kill-zone", About: "SIGKILL every node and proxy of a zone; each round takes the next zone", strike: func(s *Stage) {
		s.strikeZone(func(members []string) { s.kill(members...) })
	}},
	{Name: "freeze-zone", About: "SIGSTOP them, and thaw them later", strike: func(s *Stage) {
		s.strikeZone(func(members []string) {
			var pids []int
			for _, member := range members {
				pids = append(pids, s.host(member)...)
			}
			s.record.Thawed = true
			s.freeze(pids)
		})
	}},
	{Name: "isolate-zone", About: "cut them from the other zones, but not from each other or their clients", Sandboxed: true, strike: func(s *Stage) {
		s.strikeZone(func(members []string) {
			s.record.Addresses = nil // their clients keep their proxies, and every promise
			s.partition(members...)
		})
	}},
}

// strikeZone hits the zone whose turn it is for this fault, until the primary is replaced or for 3 s.
func (s *Stage) strikeZone(hit func(members []string)) {
	info := s.cluster.Info()
	var zones, members []string
	for _, node := range info.Nodes {
		if !slices.Contains(zones, node.Zone) {
			zones = append(zones, node.Zone)
		}
	}
	struck := s.struckZones[s.record.Name]
	if len(struck) == len(zones) {
		struck = nil
	}
	// The primary's goes first, or a primary that keeps moving might never be hit.
	zones = slices.Insert(zones, 0, s.node(s.leader).Zone)
	zone := zones[slices.IndexFunc(zones, func(zone string) bool { return !slices.Contains(struck, zone) })]
	s.struckZones[s.record.Name] = append(struck, zone)

	for _, node := range info.Nodes {
		if node.Zone == zone {
			members = append(members, s.aim(node.Name))
		}
	}
	for i, proxy := range info.Proxies {
		if proxy.Zone == zone {
			members, s.record.InZone = append(members, s.aim(proxy.Name)), append(s.record.InZone, uint16(i))
		}
	}
	s.record.Addresses = s.record.InZone
	if hit(members); slices.Contains(members, s.leader) {
		s.awaitFailover()
	} else {
		s.sleep(3 * time.Second)
	}
}
