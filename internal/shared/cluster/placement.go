package cluster

import (
	"cmp"
	"slices"
)

// Placement is where a member stands and what it is for. Each node keeps its own in the record, from its own
// configuration, so files that disagree do no harm. It is only a wish: quorums rest on Voters and Next alone,
// and the primary changes those by the usual steps.
type Placement struct {
	Region string `json:",omitempty"` // see Record.Home
	Zone   string `json:",omitempty"`
	// Preference is its priority less the default one. The higher is the better successor.
	Preference int  `json:",omitempty"`
	NonVoter   bool `json:",omitempty"` // it asks to have no vote
	NoReads    bool `json:",omitempty"` // it is kept for reports, and proxies leave it alone
}

// rank orders members by how much the operator wants them as the primary.
func (p Placement) rank(other Placement) int {
	return cmp.Or(compareBool(!p.NonVoter, !other.NonVoter), cmp.Compare(p.Preference, other.Preference))
}

func compareBool(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}

func (r Record) placement(name string) Placement {
	member, _ := r.Member(name)
	return member.Placement
}

// sameAddresses is true unless the member has moved.
func (m Member) sameAddresses(other Member) bool {
	return m.SQLAddr == other.SQLAddr && m.AgentAddr == other.AgentAddr
}

// keepPlacement corrects the record, which another node's file may have founded, or an earlier release have stored.
func (n *Node) keepPlacement() {
	self := n.cfg.Self
	place := func(r *Record) bool {
		member, _ := r.Member(self.Name)
		if !member.sameAddresses(self) || member.Placement == r.inRegion(self).Placement {
			return false
		}
		member.Placement = r.inRegion(self).Placement
		r.put(member)
		return true
	}
	if member, _ := n.record.Member(self.Name); member.sameAddresses(self) && member.Placement != n.record.inRegion(self).Placement {
		n.update(place)
	}
}

// foundingVoters has every founder, since any may hold the database. The first creates it if none does.
func foundingVoters(founders []Member) (voters []string) {
	for _, m := range slices.SortedStableFunc(slices.Values(founders), func(a, b Member) int { return b.rank(a.Placement) }) {
		voters = append(voters, m.Name)
	}
	return voters
}

// placementWarning says why a node still has a vote that it does not want, if that will last.
func (n *Node) placementWarning() string {
	switch {
	case !n.cfg.Self.NonVoter || n.excused():
		return ""
	case n.isOpen():
		return "it has voter = false, but the primary must vote; switch over to another node"
	case len(n.record.Voters) <= FewestVoters:
		return "it has voter = false, but keeps its vote, since too few other nodes have one"
	}
	return ""
}
