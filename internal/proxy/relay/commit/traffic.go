package commit

import (
	"time"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
)

// Finished is a transaction that is over on the primary.
type Finished struct {
	Executed        bool // a statement; one that is only prepared is counted when it runs
	Read            bool
	Opaque          bool
	Silent          bool // it says nothing to its client
	Queued, Running time.Duration
}

// Count tells the primary's agent what the transaction would gain or lose by Hold, and reports whether its commit has not waited.
// leavesNothing says whether its end leaves the session as it was.
func (f Finished) Count(traffic *control.Traffic, c *replay.Commit, leavesNothing func() bool) (async bool) {
	switch {
	case c.Logged && !c.Failed() && leavesNothing():
		traffic.Commits++
		traffic.Queued += f.Queued
		traffic.Running += f.Running
		return c.Async
	case !f.Executed, f.Silent:
	case c.Logged, c.ByItself(), f.Opaque: // it has waited for the standbys anyway
	case f.Read || leavesNothing():
		traffic.Reads++
	default:
		traffic.Inside++ // it keeps its backend likewise
	}
	return false
}
