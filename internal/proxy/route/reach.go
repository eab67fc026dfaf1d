package route

import (
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

// The primary vouches for a replica that it can reach, and a proxy may be cut off from that one all the same. A silent
// replica may only be running long reads, so the proxy asks its host for a connection, which takes no turn of the server's.

const (
	firstProbe = 250 * time.Millisecond // of silence
	nextProbe  = time.Second
	// reachedFor is how long a replica must answer again before it is used, so that one whose link flaps stays out.
	reachedFor, probeWhileOut = 2 * time.Second, 250 * time.Millisecond
)

// Reach follows whether the proxy can reach one replica.
type Reach struct {
	probeAt  time.Duration
	probing  bool
	heard    bool // since the probe began
	out      bool
	failedAt time.Duration
}

// Out reports whether the replica should get no reads.
func (r *Reach) Out() bool { return r != nil && r.out }

// Tend takes whether the replica owes a reply, and whether it has sent anything since the last call. It reports whether to probe it now.
func (r *Reach) Tend(now time.Duration, awaited, heard bool) bool {
	r.heard = r.heard || heard
	switch {
	case !r.out && (heard || !awaited || r.probeAt == 0):
		r.probeAt = now + firstProbe
	case !r.probing && now >= r.probeAt:
		r.probing, r.heard = true, false
		return true
	}
	return false
}

// Probed takes the outcome. A failure counts only if the primary was heard meanwhile, or it is the proxy that is cut off.
func (r *Reach) Probed(now time.Duration, reached, primaryHeard bool) {
	if r.probing = false; !reached && (r.out || primaryHeard && !r.heard) {
		r.out, r.failedAt = true, now
	} else if now-r.failedAt >= reachedFor {
		r.out = false
	}
	if r.probeAt = now + nextProbe; r.out || !reached {
		r.probeAt = now + probeWhileOut
	}
}

// Reaches has the Reach of each standby.
type Reaches map[string]*Reach

// Of returns a node's.
func (rs *Reaches) Of(node string) *Reach {
	if *rs == nil {
		*rs = Reaches{}
	}
	if (*rs)[node] == nil {
		(*rs)[node] = &Reach{}
	}
	return (*rs)[node]
}

// LeaveOut takes the replicas that cannot be reached from an answer of the primary's, as if that did not list them.
func (rs Reaches) LeaveOut(answer *control.Frontier) {
	answer.Replicas = slices.DeleteFunc(answer.Replicas, func(replica control.Replica) bool { return rs[replica.Name].Out() })
}
