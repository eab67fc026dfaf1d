package cluster

// A standby that has been told to replay late is kept for what it has not replayed.
// A voter must replay everything at a promotion, so such a standby gives up its vote,
// by the usual change of voters. It then counts in no quorum and wins no election.

// excused reports whether no promotion can need this node's log.
func (n *Node) excused() bool { return !n.record.Votes(n.name()) && !n.record.MovesTo(n.name()) }

// mayRebuild is false for a server that would lose its delay by it, which only an operator can want.
func (n *Node) mayRebuild(why string) bool {
	s := &n.server
	if !n.excused() {
		return true
	}
	if s.status.Delayed {
		s.problem = why + "; end its delay to let it be rebuilt"
	}
	return (s.observed.After(s.changed) || s.settled.Undelayed) && !s.status.Delayed
}

// holdsBack reports whether the server has log left that it may take its time over. It connects only after that.
func (n *Node) holdsBack() bool {
	s := &n.server
	return n.excused() && s.status.Delayed && (s.status.Waiting || s.replayed.still < n.cfg.Patience())
}

func (n *Node) delayWarning() string {
	if n.excused() {
		return "its replay is delayed or paused, so it serves no reads and has no vote"
	}
	return "its replay is delayed or paused, but it still has a vote, so a failover would make it catch up"
}
