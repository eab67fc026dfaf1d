package agent

import (
	"cmp"
	"fmt"
	"slices"

	"holdfast/internal/agent/store"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

// regionOf is as this agent's file has it.
func (c Config) regionOf(name string) string {
	for _, m := range c.Members {
		if m.Name == name {
			return m.Region
		}
	}
	return ""
}

// votersRegions lists those that the file gives a record's voters.
func (c Config) votersRegions(r cluster.Record) (regions []string) {
	for _, name := range r.Voters {
		if region := c.regionOf(name); region != "" && !slices.Contains(regions, region) {
			regions = append(regions, region)
		}
	}
	return regions
}

// inCharge is store.Regions.InCharge. While regions are being added, a file may have them before the record does, or the reverse.
func (c Config) inCharge(r cluster.Record) string {
	switch {
	case c.self().Region == "" && r.FarRegion() == "":
		return ""
	case r.Epoch == 0: // any will do on which all files agree
		return slices.MinFunc(c.Members, func(a, b Member) int { return cmp.Compare(a.Region, b.Region) }).Region
	}
	return cmp.Or(append([]string{r.Home()}, c.votersRegions(r)...)...)
}

// checkRegions refuses a file that would take a vote, or a member of the home's etcd, to another region.
func (c Config) checkRegions(r cluster.Record, etcdDir string) error {
	listed, isListed := r.Member(c.Name)
	own, voters := c.self().Region, c.votersRegions(r)
	switch {
	case r.Epoch == 0 || !isListed:
	case listed.Region != "" && listed.Region != own:
		return fmt.Errorf("%s is in region %s, and cannot leave it; correct the file, or remove the node and add it again with an empty agent.dir", c.Name, listed.Region)
	case len(voters) > 1 || len(voters) == 1 && r.Home() != "" && voters[0] != r.Home():
		return fmt.Errorf("the file must give the voters %v one region, the home; zones spread them", r.Voters)
	case listed.Region == "" && len(voters) == 1 && own != voters[0] && store.HasData(etcdDir):
		return fmt.Errorf("%s is a member of the home's etcd; start it once without etcd addresses before you give it another region", c.Name)
	}
	return nil
}

// serversBeyond lists those of the other region, if that primary is in this node's.
func (a *Agent) serversBeyond(primary string) (addrs []string) {
	record := a.published.snapshot().Record
	if leader, _ := record.Member(primary); leader.Region != a.rules.Self.Region {
		return nil
	}
	for _, m := range record.Members {
		if m.Region != a.rules.Self.Region {
			addrs = append(addrs, a.cfg.route(m.SQLAddr))
		}
	}
	return addrs
}

// regionStatus is nil in a cluster that has only a home.
func regionStatus(s *cluster.Snapshot) *control.RegionStatus {
	far := s.Record.FarRegion()
	if far == "" {
		return nil
	}
	status := &control.RegionStatus{Home: s.Record.Home(), Far: far, Moving: s.Record.Move.Wanted()}
	if s.Lag != nil {
		status.Lag = &control.RegionLag{Seconds: s.Lag.Time.Seconds(), Bytes: s.Lag.Bytes, AtLeast: s.Lag.AtLeast}
	}
	return status
}
