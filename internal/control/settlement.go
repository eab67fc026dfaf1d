package control

import "slices"

// settlement finds Frontier.Settled: the flush position when the present voters were
// first seen. Witnesses can speak only for the commits that came after it.
type settlement struct {
	version uint64
	rule    string
	from    LSN
}

// observe takes a sample, and the state as it was before and after.
func (t *settlement) observe(before, after State, s sample) LSN {
	if after.Voters == nil || before.Version != after.Version {
		return 0
	}
	if t.from == 0 || t.version != after.Version || t.rule != s.Rule {
		*t = settlement{after.Version, s.Rule, s.Flushed}
	}
	counts := func(name string) bool {
		return slices.ContainsFunc(s.Standbys, func(standby Standby) bool { return standby.Name == name && standby.Counts })
	}
	for _, r := range s.replicas {
		if !slices.Contains(after.Voters, r.Name) || !counts(r.Name) {
			return 0
		}
	}
	if len(s.replicas) == 0 || len(s.replicas) != len(after.Voters) || after.Quorum != QuorumOf(len(s.replicas)) {
		return 0
	}
	return t.from
}

// QuorumOf returns how many of the standbys make a majority with the primary.
func QuorumOf(standbys int) int { return (standbys + 1) / 2 }
