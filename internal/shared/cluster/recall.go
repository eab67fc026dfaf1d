package cluster

import (
	"slices"
	"strings"
	"time"
)

// A node that has restarted may have forgotten a promise, and so may the store, which can lie on the same disks.
// A majority knew of that promise. So the node asks the others, until by the rule of an election one of those must have answered.

// recall is a node's progress towards being informed.
type recall struct {
	stored  bool // the store has answered
	askAt   time.Time
	answers map[string]Standing // Trusted from a node that is informed, and otherwise Restarted
}

func (n *Node) recallPromises() {
	r := &n.recall
	if r.stored && n.recalled() {
		n.inform()
		return
	}
	if r.stored && n.complains(n.born) {
		n.note("%s", n.awaited())
	}
	if !n.due(&r.askAt, n.cfg.HeartbeatInterval()) {
		return
	}
	for _, name := range n.witnesses() {
		if name != n.name() && r.answers[name] != Trusted {
			// It names no epoch, or it would be taken for a primary's word that it has given up.
			n.out.Messages = append(n.out.Messages, n.sign(name, Message{Poll: &Poll{Stamp: n.stamp(), Recall: true}}))
		}
	}
}

// witnesses are the voters, and the nodes of the configuration that the record has never heard of.
// Those may have joined since this disk was written.
func (n *Node) witnesses() []string {
	names := slices.Concat(n.record.voterSets()...)
	for _, m := range n.cfg.Founders {
		if _, listed := n.record.Member(m.Name); !listed && !slices.Contains(n.record.Removed, m.Name) {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (n *Node) recalled() bool {
	answer := func(name string) Standing { return n.recall.answers[name] }
	sets := n.record.voterSets()
	if !slices.ContainsFunc(n.record.Voters, func(name string) bool { return answer(name) == Trusted }) {
		sets = append(sets, n.witnesses()) // nobody vouches for the list of voters
	}
	return !slices.ContainsFunc(sets, func(voters []string) bool { return !covers(voters, answer) })
}

// awaited says why the node is not informed.
func (n *Node) awaited() string {
	if why := n.rivalry(n.rival.heard); why != "" {
		return why
	}
	if !n.recall.stored {
		return "waiting for etcd"
	}
	silent := slices.DeleteFunc(n.witnesses(), func(name string) bool { return n.recall.answers[name] != Absent })
	return "it has restarted, so its disk may be old; waiting to hear from " + strings.Join(silent, ", ")
}

func (n *Node) onRecall(from string, poll *Poll) {
	n.send(from, Message{Opinion: &Opinion{Stamp: poll.Stamp, Record: new(n.record), Unsure: !n.informed}})
}

func (n *Node) onRecalled(m Message) {
	if n.stamped(m.Opinion.Stamp).IsZero() {
		return
	}
	if theirs := m.Opinion.Record; theirs != nil {
		if theirs.Forks(n.record) {
			return
		}
		n.learn(*theirs)
	}
	n.promise(m.Promised)
	if n.recall.answers[m.From] = Trusted; m.Opinion.Unsure {
		n.recall.answers[m.From] = Restarted
	}
}

func (n *Node) inform() {
	if !n.informed {
		n.informed, n.server.counted, n.watch.heard = true, n.promised, n.now // it has been deaf so far
	}
}
