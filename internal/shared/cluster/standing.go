package cluster

// standing is what this node's vote would count for, given a moment to detach.
func (n *Node) standing() Standing {
	switch s := &n.server; {
	case s.foreign:
		return Absent
	case s.spared != 0:
		return Trusted
	case s.discarded != 0:
		return Restarted
	case s.doing(OpInit), s.doing(OpStart):
		return Absent
	case s.state == blank:
		return Blank
	case s.doing(OpRebuild):
		return Damaged
	case s.runs() && s.trusted, n.hasItsLogBack():
		return Trusted
	case s.state == settled, s.state == following:
		return Restarted
	}
	return Absent // as is a database that does not start, whose log may be the best
}

// ballot is what this node's vote would be, given a moment to detach.
func (n *Node) ballot() Ballot {
	s := &n.server
	b := Ballot{Standing: n.standing(), Requires: s.discarded}
	if s.doing(OpRebuild) && s.op.Upstream.Keep {
		b.Requires = 0 // a claim would bring its log back
	}
	if s.runs() && !s.foreign {
		b.Holds = max(s.settled.Position.Epoch, s.following)
	}
	if b.Standing == Absent && !s.runs() && !s.foreign && n.record.Epoch > 0 {
		b.Bound = s.bound
	}
	return b
}
