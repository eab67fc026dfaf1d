package cluster

import (
	"math"
	"time"
)

// A busy host is late with some things, and a frozen one does nothing at all. So a primary is replaced ahead of
// the FailureTimeout if its agent is silent, its log has stopped coming, its server does not answer a
// knock, and it had been punctual until then. Like any suspicion, this bears only on when an election begins.

const (
	// lateFactor times the longest recent gap between heartbeats is no sign of a freeze yet.
	lateFactor   = 3
	lateHalfLife = 10 * time.Second
)

// Knock asks whether a member's server gives any sign of life in that time.
type Knock struct {
	Member   Member
	Patience time.Duration
}

// pulse is how the primary's heartbeats have been arriving.
type pulse struct {
	longest time.Duration // of the recent gaps
	knocked bool          // in the present one; a knock costs a busy server a process
}

func (p *pulse) beat(gap time.Duration) {
	faded := float64(p.longest) * math.Exp2(-float64(gap)/float64(lateHalfLife))
	*p = pulse{longest: max(gap, time.Duration(faded))}
}

// overdue is three heartbeats' time, after which the primary has missed two.
func (c Config) overdue() time.Duration { return 3 * c.HeartbeatInterval() }

func (n *Node) knockIfOverdue(leader Member) {
	w := &n.watch
	silence, limit := n.since(w.beatAt), max(n.cfg.FreezeTimeout, lateFactor*w.pulse.longest)
	if n.cfg.FreezeTimeout == 0 || limit >= n.cfg.FailureTimeout || w.beat == nil || w.pulse.knocked || silence < n.cfg.overdue() {
		return
	}
	w.pulse.knocked = true
	n.out.Knock = &Knock{Member: leader, Patience: limit - n.cfg.overdue()}
}

// Unanswered reports that a Knock which began at that time has run out of patience.
func (n *Node) Unanswered(now, began time.Time, name string) Output {
	return n.step(now, func() {
		w := &n.watch
		if name == w.leader && w.pulse.knocked && w.beatAt.Before(began) && n.server.grew.Before(began) && n.dozed.Before(began) {
			n.suspect(name + " is frozen or cut off")
		}
	})
}
