package cluster

import "time"

// RestartGrace is how long a primary's agent may take over a restart that it has announced. Its lease runs
// out as usual, and statements wait. This leaves time for a failover before proxies begin to refuse them.
const RestartGrace = 5 * time.Second

// Patience is the unit of every wait for a node whose agent is heard: for its server, its disk or its log.
// Those pause for longer than heartbeats do, so a short FailureTimeout does not shorten it.
func (c Config) Patience() time.Duration { return max(c.FailureTimeout, time.Second) }

// AnnounceRestart has a primary's heartbeats say that another agent process is about to take this one's place.
func (n *Node) AnnounceRestart(now time.Time) Output {
	return n.step(now, func() {
		if n.isOpen() {
			n.reign.restarts, n.reign.beatAt = true, now
		}
	})
}

// allowedSilence is how long the leader may go unheard.
func (n *Node) allowedSilence() time.Duration {
	if beat := n.watch.beat; beat != nil && beat.Restarts {
		return max(n.cfg.FailureTimeout, RestartGrace)
	}
	return n.cfg.FailureTimeout
}

// answerPatience is how long a primary's server may give no answer. A new agent must first log in to it.
func (n *Node) answerPatience() time.Duration {
	if n.server.observed.IsZero() {
		return max(n.cfg.Patience(), RestartGrace)
	}
	return n.cfg.Patience()
}
