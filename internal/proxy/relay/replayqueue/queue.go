// Package replayqueue is a proxy's part in letting replays go first after a failover. It lists the transactions that are
// getting their locks back, tells the agent how far behind they are, and says which were in time and what may pass them.
package replayqueue

import (
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Standing is how far a replay has come. The zero value is of one that is over.
type Standing struct {
	Locks      replay.LockState
	LockEpoch  uint64 // in which it last had them
	CaughtUp   CatchUp
	HasBackend bool
	Database   string
	Catalog    *effects.Analyzer
}

// Queue has handles on those that are doubted or regaining. Its methods are given a function that tells how one stands. The zero value is ready.
type Queue[R comparable] struct {
	replays   []R
	replaying bool // the frontier said so when it was last acted on
	behind    int  // steps that replays had yet to take, at the last request for the frontier
	yielding  bool // a client waits for the replays to be over

	firstRuns map[R][]*effects.Query     // of the replays whose tables can be named
	kept      map[string]effects.Changes // for the fleet's replays, by database; nil while they have all
}

// Add follows the loss of a backend whose locks must be got back. firstRun is nil unless it tells all that they are on.
func (q *Queue[R]) Add(r R, firstRun []*effects.Query) {
	if q.replays = append(q.replays, r); q.firstRuns == nil {
		q.firstRuns = map[R][]*effects.Query{}
	}
	q.firstRuns[r] = firstRun
}

// NewEpoch forgets what held for the replays of the last.
func (q *Queue[R]) NewEpoch() { q.yielding, q.kept = false, nil }

// Yield notes that a client waits for the replays, and reports whether the agent has yet to hear of any.
func (q *Queue[R]) Yield() (first bool) {
	first, q.yielding = !q.yielding, true
	return first
}

// Polls reports whether someone here waits to hear that the replays are over.
func (q *Queue[R]) Polls() bool { return q.replaying && (q.yielding || len(q.replays) > 0) }

// Tell completes a request for the frontier. A replay gains as it has its verdict, gets a backend, and catches up.
// behind is the steps of whatever else goes first.
func (q *Queue[R]) Tell(request *control.FrontierRequest, behind int, standing func(R) Standing) {
	caughtUp := false
	for _, r := range q.replays {
		switch s := standing(r); {
		case !s.Locks.Awaited():
		case s.CaughtUp.ticket != 0:
			caughtUp = true
		case s.Locks == replay.Doubted:
			behind += 3
		case !s.HasBackend:
			behind += 2
		default:
			behind++
		}
	}
	request.Waiting, request.Replaying, request.Gaining, request.ProvesNothing = q.yielding, behind > 0, behind < q.behind, !caughtUp
	q.behind = behind
}

// Settle calls back for each replay that the latest frontier shows to be in time, or too late.
func (q *Queue[R]) Settle(f *route.Frontier, standing func(R) Standing, settle func(r R, inTime bool)) {
	if len(q.replays) == 0 {
		return
	}
	for _, r := range slices.Clone(q.replays) {
		s := standing(r)
		if !s.Locks.Awaited() || f.Latest.Epoch <= s.LockEpoch {
			continue
		}
		_, answered := f.FreshAt(s.CaughtUp.ticket)
		switch follows := f.Latest.Follows == s.LockEpoch; {
		case follows && s.CaughtUp.ticket != 0 && answered:
			settle(r, true)
		case !follows || !f.Latest.Replaying:
			settle(r, false)
		}
	}
	if q.replays = slices.DeleteFunc(q.replays, func(r R) bool { return !standing(r).Locks.Awaited() }); len(q.replays) == 0 {
		q.firstRuns = nil
		f.Ticket() // the fleet waits to hear it
	}
}

// Follow takes whether the fleet is still replaying and has a primary, and reports whether other work may resume now.
func (q *Queue[R]) Follow(replaying, serving bool) (over bool) {
	if over, q.replaying = q.replaying && !replaying && serving, replaying; over {
		q.yielding = false
	}
	return over
}
