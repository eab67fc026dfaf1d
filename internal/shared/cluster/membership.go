package cluster

import (
	"slices"
	"strings"
	"time"
)

// shift is the primary's progress in moving commits to another set of voters.
//
// The record first names both sets. The server then takes the new quorum, and
// once that quorum holds everything committed under the old one, and no lease
// that rests on the old one alone is left, the record drops the old set.
type shift struct {
	since time.Time
	drain mark
}

// goal is the set that is to remain: Next, unless one of its members has been
// told to leave meanwhile and the change is being taken back.
func (r Record) goal() []string {
	if r.Next == nil || slices.ContainsFunc(r.Next, func(name string) bool {
		member, _ := r.Member(name)
		return member.Leaving && !slices.Contains(r.Voters, name)
	}) {
		return r.Voters
	}
	return r.Next
}

func (n *Node) shiftVoters() {
	r, goal, epoch := n.reign, n.record.goal(), n.promised
	quorum := commitQuorum(goal, n.name())
	switch {
	case n.server.op != nil, r.voters == nil && n.now.Before(n.server.retryAt):
	case !slices.Equal(r.voters, goal):
		n.begin(Op{Kind: OpSetQuorum, Quorum: quorum}, func(Result) {
			n.note("commits wait for %d of [%s]", quorum.Need, strings.Join(quorum.Standbys, ", "))
			r.voters, r.shift, r.brake = goal, &shift{since: n.now, drain: mark{after: n.now}}, brake{}
		})
	case n.record.Next == nil:
		n.proposeVoters()
	case r.shift == nil: // taken back before the server had changed
		r.shift = &shift{since: n.now, drain: mark{after: n.now}}
	case n.since(r.shift.since) >= n.cfg.Lease &&
		quorum.met(func(name string) bool { return r.shift.drain.reachedBy(r.standby(name).report) }):
		version := n.record.Version
		n.update(func(rec *Record) bool {
			if rec.Claimed != epoch || rec.Version != version {
				return false
			}
			rec.Voters, rec.Next = goal, nil
			return true
		})
	}
}

// proposeVoters gives a vote to the home's members that have caught up, and takes it from
// those that leave, provided that the new set can commit at once.
func (n *Node) proposeVoters() {
	n.reign.shift = nil
	var next, gone []string
	for _, m := range n.record.Members {
		switch voter := n.record.Votes(m.Name); {
		case m.Name == n.name(), !m.Leaving && (voter || m.Region == n.record.placement(n.name()).Region && n.admits(m.Name) && n.reign.standby(m.Name).report.mayVote()):
			next = append(next, m.Name)
		case m.Leaving && !voter:
			gone = append(gone, m.Name)
		}
	}
	next = n.spareVoters(next)
	changed := !sameNames(next, n.record.Voters) && commitQuorum(next, n.name()).met(n.admits)
	if !changed && gone == nil {
		return
	}
	version := n.record.Version
	n.update(func(rec *Record) bool {
		if rec.Version != version {
			return false
		}
		if changed {
			rec.Next = next
		}
		rec.Members = slices.DeleteFunc(slices.Clone(rec.Members), func(m Member) bool { return slices.Contains(gone, m.Name) })
		rec.Removed = slices.Concat(rec.Removed, gone)
		return true
	})
}

// spareVoters takes out of a set the standbys that are delayed or ask for no vote, as far as it can do without them.
// The delayed go first, and then those that have no vote now.
func (n *Node) spareVoters(voters []string) []string {
	delayed := func(name string) bool { return n.reign.standby(name).report.Delayed }
	unwilling := func(name string) bool { return n.record.placement(name).NonVoter }
	for _, spared := range []func(string) bool{delayed, func(name string) bool { return unwilling(name) && !n.record.Votes(name) }, unwilling} {
		for _, name := range voters {
			if len(voters) > FewestVoters && name != n.name() && spared(name) {
				voters = without(voters, name)
			}
		}
	}
	return voters
}

func sameNames(a, b []string) bool {
	return len(a) == len(b) && count(a, func(name string) bool { return slices.Contains(b, name) }) == len(b)
}

// mayVote is false for a standby whose promotion would end a delay, or lose a setting.
func (r Report) mayVote() bool { return !r.Delayed && r.Settings.Refused == "" }

// admits reports whether a standby is on this history, has caught up since it
// last started, and is still there.
func (n *Node) admits(name string) bool {
	s := n.reign.standby(name)
	return s.report.Following == n.promised && s.report.Trusted && s.report.Streaming &&
		s.report.Flushed.Epoch == n.promised && n.since(s.heard) < n.cfg.FailureTimeout
}
