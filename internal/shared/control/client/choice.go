package client

import (
	"context"
	"slices"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// An agent of another cluster with the same secret may answer at one of the addresses, as one that was
// founded on its survivors. Its epoch says nothing about this cluster's, so a client whose credential names no cluster goes with that of most agents.

// choicePatience is how long the first agents to answer wait for the word of the others.
const choicePatience = 500 * time.Millisecond

// hear notes whose agent a link leads to, and announces its update. That is held back while no cluster has been chosen.
func (l *link) hear(ctx context.Context, u *control.Update) {
	c := l.client
	undecided := func() bool {
		c.mu.Lock()
		defer c.mu.Unlock()
		l.cluster, l.trial, l.epoch, l.members, l.older = u.Cluster, u.Trial, u.Epoch, len(u.Nodes), len(u.Known) < len(u.Nodes)
		if l.strangersDrain = 0; u.Drain != 0 && u.Cluster != c.view.Cluster && c.objection(u) != "" {
			l.strangersDrain = u.Drain
		}
		return u.Cluster != "" && c.expected.Cluster == "" && c.view.Epoch == 0 && (c.awaitsAnswer() || !c.isMajority(u.Cluster, len(c.cfg.Agents)))
	}
	for began := time.Now(); undecided() && time.Since(began) < choicePatience && wait.Sleep(ctx, time.Millisecond) == nil; {
	}
	c.announce(u)
}

// The methods below need Client.mu.

func (c *Client) awaitsAnswer() bool {
	for _, l := range c.links {
		if l.node == "" && l.cluster == "" && !l.tried {
			return true
		}
	}
	return false
}

func (c *Client) agentsOf(cluster string) (n int) {
	for _, l := range c.links {
		if l.cluster == cluster {
			n++
		}
	}
	return n
}

func (c *Client) isMajority(name string, of int) bool {
	return c.agentsOf(name) >= cluster.Majority(of)
}

// succeeds reports whether a cluster answers in the place of a member. What runs on a host that was removed is no successor.
func (c *Client) succeeds(cluster string) bool {
	return slices.ContainsFunc(c.view.Nodes, func(n control.Node) bool {
		l := c.links[n.AgentAddr]
		return l != nil && l.cluster == cluster
	})
}

// believes lets a client leave its cluster only for a successor that has most of its own agents up, as when it has been founded anew.
// A link that has just broken, as after a pause of this process, is tried again first.
func (c *Client) believes(u *control.Update) bool {
	if why := c.objection(u); why != "" {
		c.ignore(u, why)
		return false
	}
	if u.Cluster == "" { // an observer, or a cluster whose first epoch has yet to open
		return c.view.Cluster == "" && c.agentsOf("") == len(c.links)
	}
	if u.Cluster == c.view.Cluster || u.Cluster == c.expected.Cluster {
		return true
	}
	for _, l := range c.links {
		// One that is up in a higher epoch may have been founded on this one's survivors.
		mayReplace := l.epoch > u.Epoch && c.isMajority(l.cluster, l.members)
		if l.cluster != "" && l.cluster != u.Cluster && !l.trial && (mayReplace || c.agentsOf(l.cluster) >= c.agentsOf(u.Cluster)) {
			c.ignore(u, "the agents belong to different clusters, so list only those of one, or stop the others")
			return false
		}
	}
	return c.view.Cluster == "" || !c.awaitsAnswer() && c.succeeds(u.Cluster) && c.isMajority(u.Cluster, len(u.Nodes))
}
