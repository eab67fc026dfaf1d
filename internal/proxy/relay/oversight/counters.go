// Package oversight has what an operator sees of a relay, and what an operator has asked of it: counters, views, pauses and drains.
package oversight

import (
	"log/slog"
	"maps"
	"math/bits"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
)

// Counters only ever grow.
type Counters struct {
	Logins, Requests, Transactions uint64
	Accounts                       Accounts // has the requests again
	BytesIn, BytesOut              uint64
	PrimaryReads, ReplicaReads     uint64 // requests of proven reads only
	BlockReads                     uint64 // reads within transaction blocks that replicas have answered
	ZoneReads                      uint64 // those of them that were served in the proxy's zone
	Stacked                        uint64 // reads sent behind another
	Evicted                        uint64 // of those, moved because the one ahead was slow
	Followed                       uint64 // transactions sent behind another session's commit
	StackedWrites                  uint64 // sent behind another session's unanswered write
	OverranWrites                  uint64 // run again alone, because they were slow with others behind them
	Displaced                      uint64 // cancelled as they waited for a lock, to make way for others
	AsyncCommits                   uint64 // that were given leave not to wait for the standbys
	Held                           uint64 // waits of the primary's replies for the quorum
	TooEarly                       uint64 // reads run again because their replica may not have been fresh
	Reruns                         uint64 // reads sent to the primary after a standby's error
	SettingsApplied                uint64
	Panics                         uint64 // each of which has ended a session
	Scrubs                         uint64 // of a backend that had run another session's code
	Invalidations                  uint64 // checks that found that a backend had heard of a change of the schema
	Replaced                       uint64 // see pool.Scheduler
	UnsetMoves                     uint64 // to a backend that has never had a custom setting
	Cancels, Notifications         uint64
	Waited                         time.Duration // for backends, in all

	AgentCalls, FrontierRequests, Rounds uint64
	Heartbeats, Repeats                  uint64 // requests for the frontier, by route.Cause

	Samples  uint64 // of the primary's statements, sent to the successor's backends
	Measures uint64 // of a server's runnable backends

	Epochs, BackendsOpened, BackendsLost uint64
	Replays, Rescued, Diverged           uint64
	LateReplays                          uint64 // that had not caught up when other work was let in
	LocksRetaken, ListenedAgain          uint64 // by sessions, and by hubs
	JournalOverflows                     uint64

	InDoubt, DoubtCommitted, DoubtAborted, DoubtUnknown uint64

	Errors   failure.Counts[string] // of the proxy's own, by SQLSTATE
	Failures failure.Counts[failure.Kind]
	Latency  Histogram // of requests
}

// FirstBucket is the upper bound of a Histogram's first bucket.
const FirstBucket = 125 * time.Microsecond

// Histogram counts durations. Each bucket's bound is twice the one before, and the last has none.
type Histogram struct {
	Buckets [19]uint64
	Sum     time.Duration
}

// Add counts one.
func (h *Histogram) Add(d time.Duration) {
	h.Buckets[min(bits.Len64(uint64(max(d-1, 0)/FirstBucket)), len(h.Buckets)-1)]++
	h.Sum += d
}

// Copy returns counters that share nothing with these.
func (c *Counters) Copy() Counters {
	all := *c
	all.Errors, all.Failures = maps.Clone(c.Errors), maps.Clone(c.Failures)
	all.Accounts = c.Accounts.clone()
	return all
}

// LogVerdict counts and logs what has become of a commit in doubt.
func (c *Counters) LogVerdict(log *slog.Logger, d control.Doubt, v control.Verdict, err error, took time.Duration) {
	verdict, counter := "not committed", &c.DoubtAborted
	attrs := []any{"token", d.Token, "database", d.Backend.Database, "node", d.Backend.Node, "epoch", d.Backend.Epoch, "took", took}
	switch {
	case err != nil:
		verdict, counter = "unknown", &c.DoubtUnknown
		attrs = append(attrs, "error", err)
	case v.Committed:
		verdict, counter = "committed", &c.DoubtCommitted
	}
	*counter++
	log.Info("commit in doubt", append(attrs, "verdict", verdict)...)
}

// CountRequest counts one that has been answered.
func (c *Counters) CountRequest(of *Usage) { c.Requests, of.Requests = c.Requests+1, of.Requests+1 }

// TimeRequest takes how long that took.
func (c *Counters) TimeRequest(of *Usage, took time.Duration) {
	c.Latency.Add(took)
	of.Took += took
}

// Ending is a transaction whose client has its result.
type Ending struct {
	Joined          int // later requests that have gone with it
	Executed        bool
	Read, OnReplica bool
	InZone          bool // it is a read that was served in the proxy's zone
	Rescued         bool // by a replay
}

// CountEnding counts one.
func (c *Counters) CountEnding(e Ending) {
	if c.Requests += uint64(e.Joined); e.Executed {
		all := 1 + uint64(e.Joined)
		if c.Transactions += all; e.OnReplica {
			c.ReplicaReads += all
		} else if e.Read {
			c.PrimaryReads++
		}
		if e.InZone {
			c.ZoneReads += all
		}
	}
	if e.Rescued {
		c.Rescued++
	}
}

// CountFrontier counts a request for the frontier.
func (c *Counters) CountFrontier(cause route.Cause) {
	switch c.FrontierRequests++; cause {
	case route.Heartbeat:
		c.Heartbeats++
	case route.Repeat:
		c.Repeats++
	}
}
