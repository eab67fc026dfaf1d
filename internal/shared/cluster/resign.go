package cluster

import (
	"strings"
	"time"
)

// A primary that stops its server spends its trust: its vote then counts as a restarted node's. If no election can
// succeed without that trust, the cluster serves nothing, although it would have with the primary left alone. So a primary that
// has the choice first gives notice, and stops only once the standbys and the store have answered since then, and could elect.

// notice is a primary's wish to end its epoch.
type notice struct {
	reason, prefer string
	given          time.Time
}

// Resign ends this node's epoch by stopping its server, if a primary could then be elected, and asks for the given successor.
// That one wins unless another standby's log is longer. Snapshot.Resigning is set until it has done so, or decided not to.
func (n *Node) Resign(now time.Time, reason, prefer string) Output {
	return n.step(now, func() {
		if n.reign != nil {
			n.giveNotice(reason, prefer)
		}
	})
}

func (n *Node) giveNotice(reason, prefer string) {
	switch r := n.reign; {
	case !n.isOpen(): // it serves nothing as it is
		n.resign(reason)
		n.watch.prefer = prefer
	case r.notice == nil:
		r.notice, r.beatAt = &notice{reason, prefer, n.now}, n.now
	}
}

func (n *Node) serveNotice() {
	notice := n.reign.notice
	answered := func(name string) bool { return !n.reign.standby(name).heard.Before(notice.given) }
	switch {
	case notice == nil:
	case n.since(notice.given) > n.cfg.Patience():
		n.reign.notice = nil
	case n.storedAt.Before(notice.given):
		n.update(func(*Record) bool { return false })
	case n.couldElect(Restarted, answered):
		n.standDown(notice.reason, notice.prefer)
	}
}

func (n *Node) standDown(reason, prefer string) {
	flushed, wasOpen := n.server.status.Flushed, n.isOpen()
	n.resign(reason)
	if n.watch.prefer = prefer; wasOpen {
		n.server.stoodDown = stoodDown{n.now, flushed}
	}
}

// decline gives an appointment up, and asks for the last primary. The server is as it was when it voted, so it keeps its trust.
func (n *Node) decline(reason string) {
	n.reign, n.server.state = nil, loose
	n.suspect(reason)
	n.watch.prefer = n.record.Primary
}

// stoodDown is a stop after such a notice. It lasts until the server stops again or has a part in another epoch.
// It is only in the agent's memory, so no old disk brings it back.
type stoodDown struct {
	at      time.Time
	flushed Position
}

// hasItsLogBack reports whether the server has since started on the very log that it left. That helps if a standby has died
// between its answer and its vote. The standbys get time to elect without it, so that a slow successor is not passed over.
func (n *Node) hasItsLogBack() bool {
	s := &n.server
	return s.stoodDown.flushed.Epoch != 0 && n.since(s.stoodDown.at) > 5*n.cfg.Patience() && s.state == settled &&
		s.settled.Untouched && s.settled.Ahead == 0 && s.settled.Position.Compare(s.stoodDown.flushed) >= 0
}

// couldElect reports whether an election would succeed on the votes of those standbys, and one of that standing from this primary.
func (n *Node) couldElect(own Standing, votes func(standby string) bool) bool {
	ballots := tally{n.name(): {Standing: own, Holds: n.promised}}
	for _, member := range n.record.Members {
		if member.Name != n.name() && votes(member.Name) {
			ballots[member.Name] = n.reign.standby(member.Name).report.ballot()
		}
	}
	return n.record.canPromote(ballots)
}

// NeedsVoteOf reports whether no election can do without that voter, even when those whose servers have stopped are back.
func (r Record) NeedsVoteOf(name string, stopped func(Member) bool) bool {
	ballots := tally{}
	for _, member := range r.Members {
		switch {
		case member.Name == name || !r.Votes(member.Name):
		case stopped(member):
			ballots[member.Name] = Ballot{Standing: Restarted, Holds: r.Epoch}
		default:
			ballots[member.Name] = Ballot{Standing: Trusted, Holds: r.Epoch}
		}
	}
	return !r.canPromote(ballots)
}

// ballot is as it would count for a winner that has the primary's log.
func (r Report) ballot() Ballot {
	if r.Ballot == nil || strings.HasPrefix(r.Obstacle, CannotDetach) {
		return Ballot{}
	}
	return r.Ballot.against(r.Ballot.Bound)
}

// canHandOver is Snapshot.CanHandOver. An agent whose own files are on a stalled disk never votes.
func (n *Node) canHandOver() bool {
	return n.record.Next == nil && n.couldElect(Absent, func(name string) bool {
		standby := n.reign.standby(name)
		return n.admits(name) && n.since(standby.heard) < n.cfg.Lease && !standby.report.Jammed
	})
}
