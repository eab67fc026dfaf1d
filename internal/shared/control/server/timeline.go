package server

import (
	"sync"
	"time"
)

// A milestone is something that a new primary's clients wait for. See "The timeline of a failover" in docs/monitoring.md.
type milestone int

const (
	sequencesSealed milestone = iota
	barrierCommitted
	epochOpened
	catalogReady
	lastVerdict
	lastProxyLeased
	replaysOver
	milestones
)

var milestoneNames = [milestones]string{"sequences", "barrier", "opened", "catalog", "verdicts", "leases", "replays"}

// timeline is how long after this node's promotion each milestone was last reached.
type timeline struct {
	promoted time.Time

	mu    sync.Mutex
	after [milestones]time.Duration
}

// note does nothing on a nil timeline, which has no attributes.
func (l *timeline) note(s milestone) {
	if l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.after[s] = time.Since(l.promoted)
	}
}

// attributes lists the milestones so far, for the log.
func (l *timeline) attributes() (all []any) {
	if l == nil {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for s, after := range l.after {
		if after != 0 {
			all = append(all, milestoneNames[s], after.Round(time.Millisecond))
		}
	}
	return all
}
