package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/effects"
)

// A request that may end others' waits goes first. If it still gets no backend, it may have the pool's spare one.

// rescueAfter is how long it waits for one within the share.
const rescueAfter = time.Second

func endsWaits(q *effects.Query) bool {
	return q != nil && (signalsBackends(q) || failure.FinishesPrepared(q))
}

func signalsBackends(q *effects.Query) bool {
	return len(q.Statements) > 0 && (q.Statements[0].Needs|q.Statements[0].Hidden)&effects.Signals != 0
}

// tendRescue follows a wait for a backend.
func (s *Session) tendRescue() {
	r, req := s.r, &s.w.request
	if r.now-s.w.since >= rescueAfter && !req.Rescues && req.Line == &s.class.Primary && s.isClients() && s.rescues() {
		req.Cancel()
		req.Urgent, req.Rescues, req.Picky = true, true, false
		r.sched.Enqueue(req, r.now)
	}
}

// rescues reports whether the request may free a backend, or lead to that. A signal can free any.
// The rest count only while some wait for locks, and cannot do so themselves: the end of a prepared transaction,
// and what comes ahead of it or of a signal, which is a login, a driver's SET, and a look at who holds and who waits.
func (s *Session) rescues() bool {
	q := s.w.first
	switch {
	case q != nil && signalsBackends(q):
		return true
	case !s.r.sched.WaitsForLocks():
		return false
	case q == nil:
		return s.told == nil && !s.ownsLogin()
	}
	return failure.FinishesPrepared(q) || !s.w.HasBlock() && !slices.ContainsFunc(q.Statements, func(st effects.Statement) bool {
		looks := st.Needs&effects.Owners != 0 || slices.Contains(q.Names(), "pg_prepared_xacts")
		return st.RunsCode || st.Flags&(effects.Writes|pinning) != 0 || !st.IsSet && !looks
	})
}
