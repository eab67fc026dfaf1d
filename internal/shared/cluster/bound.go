package cluster

import "errors"

// A node whose server cannot vote may still know where its log ends: one that cannot replay it, or a winner whose
// promotion hangs on its disk. It cannot win, and acknowledges nothing until its server has started again.
// So it hides no commit from a winner whose log reaches that far, and for such a one its ballot counts as a restarted node's.

// SoundLogError is a failed start that has read the server's whole log.
type SoundLogError struct {
	Err    error
	System string
	End    Position // beyond the start of its last record
}

func (e SoundLogError) Error() string { return e.Err.Error() }
func (e SoundLogError) Unwrap() error { return e.Err }

// noteStart takes the outcome of one. A bound lasts for as long as the starts fail.
func (n *Node) noteStart(err error) {
	if log, read := errors.AsType[SoundLogError](err); read && log.System == n.record.System {
		n.server.bound = log.End
	}
}

// against is the ballot as it counts for a winner whose log ends there.
func (b Ballot) against(winner Position) Ballot {
	if b.Standing == Absent && b.Bound != (Position{}) && b.Bound.Compare(winner) <= 0 {
		b.Standing = Restarted
	}
	return b
}

// abdicate ends a promotion that hangs. The epoch has not opened, so all that the node has acknowledged lies before its fork.
func (n *Node) abdicate() {
	n.server.bound = n.server.settled.Position
	n.resign(n.reign.stall)
}

// awaitsPromotion reports whether the leader has yet to promote its server, so that no standby can have caught up with it.
func (n *Node) awaitsPromotion() bool {
	return n.watch.beat != nil && n.watch.beat.Upstream.History == nil
}
