package takeover

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/relay/deadline"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/ruling"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// A session that comes from a checkpoint has lost its backend, and its journal. What it gets:
//
//	nothing sent, or proven uncommitted, and the client has seen none of it   it runs again
//	committed, and the reply was kept                                        the reply
//	committed otherwise, or no verdict                                       08007
//	anything else that was under way                                         40001
//	state that was held by a backend or by the process                       one of those, and then 08006
//
// First the backend is fenced, as in a failover. No transaction is replayed, since its backend has freed its locks while the primary lived on.

// Heir is what a session keeps of its Remains.
type Heir struct {
	Progress
	waiting func() bool // for the verdict
	refusal *wire.Error // for its next statement

	adoption adoption
	fenced   bool // its backend has ended
}

// Heir is told the time of day.
func (in *Remains) Heir(now time.Time) *Heir {
	h := &Heir{Progress: in.Progress}
	h.SilentAt = cmp.Or(h.SilentAt, now.Add(-in.StillFor))
	return h
}

// Await begins the wait for the verdict, which goes on while lasts says so.
func (h *Heir) Await(lasts func() bool) { h.waiting = lasts }

// Waits reports whether it does. Such a session has no journal, so only Rule can decide for it. h may be nil.
func (h *Heir) Waits() bool { return h != nil && h.waiting != nil && h.waiting() }

// Doubts makes a new Commit into the lost one, and reports whether the agent must be asked.
func (h *Heir) Doubts(c *replay.Commit) bool {
	if h.Marked {
		c.Mark(replay.Marker{Token: 1}) // the doubt has the real one
	}
	if h.OnlyOutside {
		c.Run(replay.Risk{Reach: replay.Outside})
	} else if h.Uncovered {
		c.Run(replay.Risk{Reach: replay.Itself})
	}
	c.Lose()
	return !h.Proven && (h.MayCommit() || h.Locking)
}

// Question returns what it is to be asked. hold is the longest wait for a primary.
func (h *Heir) Question(clocks deadline.Clocks, hold time.Duration) control.Doubt {
	if h.Restarts && h.Locking {
		h.Doubt.Unwatched = max(0, clocks.Clock().Sub(h.SilentAt)) + hold // the agent may be reached only that much later
	}
	return h.Doubt
}

// Answered takes its verdict, or why there is none.
func (h *Heir) Answered(v control.Verdict, err error) {
	h.fenced, h.Unwatched = err == nil, h.Unwatched || v.MayBeTerminated
}

// Rule decides for a commit that has been judged or given up. lost names session state that is gone.
// cancelled and goesOn are what this worker has seen of the request.
func (h *Heir) Rule(c *replay.Commit, lost *wire.Error, cancelled, goesOn bool) (replay.Action, *wire.Error) {
	if h.Crashes >= MaxCrashes {
		h.refusal = errCrashes
	}
	found := ruling.Findings{ReplyKnown: h.Replied, GoesOn: h.GoesOn || goesOn, Bar: h.barToRestart()}
	if h.Ran {
		found.Lost, found.Cancelled, found.Attempts = lost, h.Cancelled || cancelled, int(h.Reruns)-1
	}
	return found.Rule(c)
}

func (h *Heir) barToRestart() *wire.Error {
	switch {
	case !h.Restarts, h.Locking && h.Unwatched:
		return failure.NotReplayed(replay.WorkerDied)
	case h.Locking && !h.fenced:
		return failure.NoPrimary
	}
	return nil
}

// NothingToRun notes that the session has no request, so that none is to blame for a crash.
func (h *Heir) NothingToRun() { h.refusal, h.Crashes, h.Reruns = nil, 0, 0 }

// Refusal returns the error for the session's next statement, if there is one. h may be nil.
func (h *Heir) Refusal() *wire.Error {
	if h == nil {
		return nil
	}
	return h.refusal
}

// RunsNext reports whether the next message at a place could run or parse something, and so is to get it.
func RunsNext(at *dialogue.Place, unread []byte) bool {
	if at.Script.Active() {
		return !at.Script.Stopped()
	}
	msg := wire.First(unread)
	return msg != nil && !at.Skips() && (msg[0] == wire.Parse || msg[0] == wire.Bind || msg[0] == wire.Describe || msg[0] == wire.Execute)
}

// Refused notes that it has been given.
func (h *Heir) Refused() { h.refusal = nil }
