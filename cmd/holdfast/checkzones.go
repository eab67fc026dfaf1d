package main

import (
	"fmt"
	"maps"
	"slices"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
)

// zoneRisks says what the loss of one zone would do, given the zone of each voter and of each etcd member.
func zoneRisks(voters, etcds []string) (risks []string) {
	for zone, n := range tooMany(voters) {
		outcome := "would stop the cluster"
		if n >= cluster.Majority(len(voters)) {
			outcome += ", and could lose commits, which need not have left it"
		}
		risks = append(risks, fmt.Sprintf("zone %s has %d of the %d voters, so its loss %s", zone, n, len(voters), outcome))
	}
	for zone, n := range tooMany(etcds) {
		risks = append(risks, fmt.Sprintf("zone %s has %d of the %d etcd members, so no failover would be possible after its loss", zone, n, len(etcds)))
	}
	slices.Sort(risks)
	return risks
}

// tooMany counts the members of those zones without which the others are no majority.
func tooMany(zones []string) map[string]int {
	counts := map[string]int{}
	for _, zone := range zones {
		counts[zone]++
	}
	maps.DeleteFunc(counts, func(zone string, n int) bool { return zone == "" || len(zones)-n >= cluster.Majority(len(zones)) })
	return counts
}

// plannedRisks judges each region as if it were the home.
func plannedRisks(f *config.File) (risks []string) {
	for _, nodes := range f.Regions() {
		var voters, etcds []string
		for _, n := range nodes {
			if !n.Placement().NonVoter {
				voters = append(voters, n.Zone)
			}
			if n.EtcdPeer != "" {
				etcds = append(etcds, n.Zone)
			}
		}
		risks = append(risks, zoneRisks(voters, etcds)...)
	}
	return risks
}

// zones checks the layout that the file describes.
func (c *checklist) zones(f *config.File) {
	for _, risk := range plannedRisks(f) {
		c.warn("%s", risk)
	}
	if len(f.Nodes) == 0 {
		return
	}
	if zone := f.Proxy.Zone; zone != "" && !slices.ContainsFunc(f.Nodes, func(n config.Node) bool { return n.Zone == zone }) {
		c.warn("proxy.zone: no node is in zone %s, so this proxy's reads go to any", zone)
	}
	if f.Nodes[0].Zone != "" && (len(f.Etcd.Endpoints) > 0 || f.UnderPatroni()) {
		fmt.Println("note:    the file does not say where your etcd's members are; a failover needs a majority of them outside any one zone")
	}
}

// runningZones checks the layout as it is, which differs while a node is delayed, is joining or has another file.
func (c *checklist) runningZones(f *config.File, status control.Status) {
	var voters []string
	for _, n := range status.Nodes {
		if !n.NoVote {
			voters = append(voters, n.Zone)
		}
		i := slices.IndexFunc(f.Nodes, func(planned config.Node) bool { return planned.Name == n.Name })
		if i >= 0 && f.Nodes[i].Placement() != n.Placement() {
			c.warn("%s runs with another zone, priority, voter or reads than this file gives it; its own file counts, once its agent has restarted", n.Name)
		}
	}
	for _, risk := range zoneRisks(voters, nil) {
		if !slices.Contains(plannedRisks(f), risk) {
			c.warn("at present, %s", risk)
		}
	}
}
