package config

import (
	"fmt"
	"regexp"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

const highestPriority = 1000

// A zone's name is as a Kubernetes label's value, so that of any cloud will do.
var zoneName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// Placement returns the node's region, zone and duties, with the defaults filled in.
func (n Node) Placement() cluster.Placement {
	return control.Duties{Region: n.Region, Zone: n.Zone, Priority: n.Priority, Voter: n.Voter, Reads: n.Reads}.Placement()
}

func (c *checker) zone(key, name string) {
	c.require(name == "" || zoneName.MatchString(name), key, "%q must start with a letter or digit and have only letters, digits, ., _ and -, 63 at most", name)
}

func (c *checker) placements(f *File) {
	c.regions(f)
	voters, zoned := map[string]int{}, 0
	for _, n := range f.Nodes {
		if !n.Placement().NonVoter {
			voters[n.Region]++
		}
		if n.Zone != "" {
			zoned++
		}
	}
	c.zone("proxy.zone", f.Proxy.Zone)
	for i, n := range f.Nodes {
		table, p := fmt.Sprintf("node[%d].", i+1), n.Placement()
		c.zone(table+"zone", n.Zone)
		c.require(n.Zone != "" || zoned == 0, table+"zone", "is missing; give a zone to every node or to none")
		if f.UnderPatroni() {
			c.require(n.Priority == nil, table+"priority", "has no effect under Patroni; use its tag failover_priority")
			c.require(!p.NonVoter, table+"voter", "has no effect under Patroni, which chooses the quorum")
			c.require(!p.NoReads, table+"reads", "has no effect under Patroni")
			continue
		}
		c.require(n.Priority == nil || *n.Priority >= 0 && *n.Priority <= highestPriority, table+"priority", "must be from 0 to %d", highestPriority)
		c.require(!p.NonVoter || voters[n.Region] >= cluster.FewestVoters, table+"voter", "a failover needs %d voters, and the file leaves %d", cluster.FewestVoters, voters[n.Region])
		c.require(!p.NoReads || p.NonVoter, table+"reads", "can be false only with voter = false, since a failover waits for the voters' replay")
	}
}
