package placing

import (
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/effects"
)

// A request that may end others' waits goes first. If it still gets no backend, it may have the pool's spare one.

// rescueAfter is how long it waits for one within the share.
const rescueAfter = time.Second

// Pinning is the flags of a statement that may tie its session to its backend.
const Pinning = effects.Acquires | effects.Opaque

// EndsWaits reports whether a request that begins with the query may.
func EndsWaits(q *effects.Query) bool {
	return q != nil && (signalsBackends(q) || failure.FinishesPrepared(q))
}

func signalsBackends(q *effects.Query) bool {
	return len(q.Statements) > 0 && (q.Statements[0].Needs|q.Statements[0].Hidden)&effects.Signals != 0
}

// Rescues reports whether the request may free a backend, or lead to that. A signal can free any.
// The rest count only while some wait for locks, and cannot do so themselves: the end of a prepared transaction,
// and what comes ahead of it or of a signal, which is a login, a driver's SET, and a look at who holds and who waits.
// q is its first query, if it has one.
func Rescues(q *effects.Query, inBlock, logsIn, someWaitForLocks bool) bool {
	switch {
	case q != nil && signalsBackends(q):
		return true
	case !someWaitForLocks:
		return false
	case q == nil:
		return logsIn
	}
	return failure.FinishesPrepared(q) || !inBlock && !slices.ContainsFunc(q.Statements, func(st effects.Statement) bool {
		looks := st.Needs&effects.Owners != 0 || slices.Contains(q.Names(), "pg_prepared_xacts")
		return st.RunsCode || st.Flags&(effects.Writes|Pinning) != 0 || !st.IsSet && !looks
	})
}

// OnlySetsUp reports whether a query changes the session's settings and no data, as drivers and pools do unasked. It may be nil.
func OnlySetsUp(q *effects.Query) bool {
	lasts := func(set effects.Setting) bool { return !set.Local && !set.MayBeLocal }
	return q != nil && !slices.ContainsFunc(q.Statements, func(st effects.Statement) bool {
		return st.Flags&effects.ResetsAll == 0 && (st.RunsCode || st.Flags&effects.Writes != 0 || !slices.ContainsFunc(st.Sets, lasts))
	})
}

// Rescue lets a request that is queued have the spare backend.
func Rescue(req *pool.Request, sched *pool.Scheduler, now time.Duration) {
	req.Cancel()
	req.Urgent, req.Rescues, req.Picky = true, true, false
	sched.Enqueue(req, now)
}

// NeedsRescue reports whether one has waited for the primary for so long without it.
func NeedsRescue(req *pool.Request, primary *pool.Line, waited time.Duration) bool {
	return waited >= rescueAfter && !req.Rescues && req.Line == primary
}
