package cluster

import "slices"

// A node may come back with a disk, and a configuration, from before the cluster grew. It is then its own majority,
// and knows of nobody to ask. But the later members know of it, and any word from one of their voters gives it away.

// noteStranger takes in who a message is from. A cluster that was founded anew has left such members behind on purpose.
func (n *Node) noteStranger(m Message) {
	if m.Voter && m.Takeover == n.record.Takeover.Floor && n.record.Epoch > 0 && !differ(m.System, n.record.System) && m.Founding == n.record.Founding && !n.record.knows(m.From) && !slices.Contains(n.strangers, m.From) {
		n.strangers = append(n.strangers, m.From)
	}
}

// outdated says why this node may not lead, if its record lacks a voter that it has heard from, a rival leads, or the other region has taken over.
func (n *Node) outdated() string {
	if why := n.superseded(); why != "" {
		return why
	}
	if n.strangers = slices.DeleteFunc(n.strangers, n.record.knows); len(n.strangers) == 0 {
		return n.rivalry(n.rival.leads)
	}
	return "its disk is from before " + n.strangers[0] + " joined the cluster; stop its agent, empty agent.dir and data_dir, and list all nodes in its file"
}

// sign says who a message is from.
func (n *Node) sign(to string, m Message) Message {
	m.From, m.To, m.Founding, m.Voter = n.name(), to, n.record.founding(), n.record.Epoch > 0 && n.record.Votes(n.name())
	m.System, m.Takeover = n.record.System, n.record.Takeover.Floor
	return m
}
