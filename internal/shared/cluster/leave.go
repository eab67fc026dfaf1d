package cluster

import (
	"cmp"
	"errors"
	"slices"
)

// A node that has a database gives it up only by the primary's leave. Failed starts and timers are reasons
// to ask, and no more. The primary gives leave once a majority without that node has flushed all that the
// node may hold, which is as much as any commit asks for. From then on it counts that node as empty.

// Plea asks for leave to rebuild. The node acknowledges nothing while it stands.
type Plea struct {
	ID uint64
	// Ends is the most that the log has of the primary's history, if that is known.
	Ends LSN `json:",omitempty"`
	// Spared says that an epoch has opened since the node last had a part in one.
	Spared bool `json:",omitempty"`
}

// holding is what the primary knows of a member's log.
type holding struct {
	reaches LSN    // it has flushed the history this far
	pleaded mark   // no log that it had when it asked goes beyond this
	leave   uint64 // the plea that has been granted, until the node has gone on from it
}

// giveUp is the only way to a rebuild for a node that has a database, but for copyBeside. It reports whether that has begun.
func (n *Node) giveUp(beat *Heartbeat, ends LSN, why string) bool {
	s := &n.server
	if s.plea.ID == 0 || s.plea.Ends != ends {
		s.plea, s.pleadedAt = Plea{ID: n.newID(), Ends: ends}, n.now
	}
	s.plea.Spared = s.spared != 0
	granted := beat.Leave == s.plea.ID
	if !granted && (!beat.Discard || s.state != settled) {
		problem := why + "; its data is kept until a majority without it has every commit"
		if s.state != damaged && s.problem != problem && n.since(s.pleadedAt) > n.cfg.Patience() { // a failed start has said more
			s.problem = problem
			n.note("%s", problem)
		}
		return false
	}
	if s.discarded = cmp.Or(s.discarded, s.spared, n.promised); granted && beat.Open {
		s.spared = n.promised
	}
	upstream := beat.Upstream
	upstream.Keep, upstream.IfRoom = !granted, !granted && n.primariesSuffice(upstream.Name)
	n.rebuild(beat, why, upstream)
	return true
}

// copyBeside is for a node that gets no leave, because the others cannot start either. It gives up nothing:
// its old database stays until it has a whole copy of the primary's, which has every commit. It reports whether that has begun.
func (n *Node) copyBeside(beat *Heartbeat, why string) bool {
	s := &n.server
	if s.state != damaged || !errors.Is(s.startErr, ErrUnreplayable) || n.since(s.pleadedAt) < 2*n.cfg.Patience() {
		return false
	}
	upstream := beat.Upstream
	upstream.Keep, upstream.Direct = true, true
	n.rebuild(beat, why, upstream)
	return true
}

// primariesSuffice reports whether the winner and the last primary, which both have every commit, are a majority without this node.
func (n *Node) primariesSuffice(winner string) bool {
	r := n.record
	holds := func(name string) bool { return name == r.Primary && name != n.name() }
	return r.Claimed == n.promised && r.Next == nil && commitQuorum(r.Voters, winner).met(holds)
}

// reaches is Report.Reaches.
func (n *Node) reaches() LSN {
	switch s, beat := &n.server, n.upstream(); {
	case s.state == following && s.following == n.promised && s.status.Streaming:
		return s.status.Flushed.LSN
	case s.state == settled && !s.foreign && beat != nil:
		least, _ := beat.Upstream.History.shares(s.settled.Position)
		return least
	}
	return 0
}

// noteHolding takes in a report that is about to replace the standby's last. Two that answer one heartbeat may come in either order.
func (n *Node) noteHolding(s *standby, report Report, newer bool) {
	h := &s.holding
	if report.Plea.ID != s.report.Plea.ID {
		h.pleaded = mark{after: n.now}
	}
	if newer && (!report.Empty || report.Plea.ID != 0) && report.Plea.ID != h.leave {
		h.leave = 0
	}
	if report.Empty || h.leave != 0 {
		h.reaches = 0
	} else if report.Reaches != 0 {
		h.reaches = report.Reaches
	}
}

// leaveFor is Heartbeat.Leave.
func (n *Node) leaveFor(name string) uint64 {
	s := n.reign.standby(name)
	plea := s.report.Plea
	if plea.ID == 0 || s.holding.leave != 0 || n.record.Far(n.name()) { // a far winner is in no quorum of the record's yet
		return s.holding.leave
	}
	needs := cmp.Or(plea.Ends, s.holding.pleaded.at.LSN)
	holds := func(other string) bool {
		switch o := n.reign.standby(other); {
		case o.report.Empty || o.holding.leave != 0:
			return false
		case plea.Spared: // the opening of that epoch has shown it
			return true
		case needs == 0:
			return false
		case o.holding.reaches == needs && o.report.Plea.ID != 0: // of two equals, any primary would keep the same
			return other > name
		default:
			return o.holding.reaches >= needs
		}
	}
	for _, voters := range n.record.voterSets() {
		if len(voters) == 2 && n.lacksBarrier(plea) {
			continue // the epoch could not open without it, so its disk has gone back in time and is as good as empty
		}
		if !commitQuorum(voters, n.name()).met(func(other string) bool { return other != name && holds(other) }) {
			return 0
		}
	}
	s.holding = holding{leave: plea.ID}
	return plea.ID
}

// lacksBarrier reports whether the log of a node that pleads is known to end before this epoch opened.
func (n *Node) lacksBarrier(plea Plea) bool {
	history := n.reign.history
	return n.isOpen() && plea.Ends != 0 && len(history) > 0 && plea.Ends <= history[len(history)-1].Start
}

// neededDiscards picks as few standbys as the barrier must have, of those that cannot follow as they are.
// Until it has committed, their logs may be the only other copies of some commits, so the shortest go first.
func (n *Node) neededDiscards() []string {
	r := n.reign
	if r.appointed == nil || n.since(r.appointedAt) < n.cfg.Patience()/2 {
		return nil
	}
	quorum := commitQuorum(r.voters, n.name())
	var behind, diverged []string
	for _, name := range quorum.Standbys {
		switch s := r.standby(name); {
		case n.since(s.heard) > n.cfg.Patience():
		case s.holding.leave != 0:
			quorum.Need--
		case s.report.Diverged:
			diverged = append(diverged, name)
		case s.report.Plea.Ends != 0:
			behind = append(behind, name)
		case s.report.Problem == "" || s.report.Rebuilding: // it follows, or soon will
			quorum.Need--
		}
	}
	slices.SortStableFunc(behind, func(a, b string) int {
		return cmp.Compare(r.standby(a).report.Plea.Ends, r.standby(b).report.Plea.Ends)
	})
	unfit := slices.Concat(behind, diverged)
	return unfit[:min(len(unfit), max(0, quorum.Need))]
}
