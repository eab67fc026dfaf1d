package relay

import "time"

// A replica read costs the primary a frontier request, which is dearer than a
// short read. That pays when reads share the request. A client that asks one short
// read after another, with nobody beside it, only waits twice as long for each.

// loneAfter is how long that must go on before the primary serves them. Until
// then replicas do, so that a light load still shows that they work.
const loneAfter = time.Second

// lone is a run of short reads, each of which had the proxy to itself.
type lone struct {
	since, last  time.Duration
	transactions uint64 // the proxy's count, at the last
}

// readsAlone reports whether the primary should serve a read that a replica could.
func (s *Session) readsAlone() bool {
	r, w, run := s.r, s.w, &s.r.lone
	if w.fresh != 0 || w.recovered || w.joinable > 0 {
		return false
	}
	// A client that waits for nothing else asks again within a few round trips.
	paused := r.now-run.last > 20*time.Millisecond+8*r.frontier.RoundTrip()
	if paused || len(r.active) > 1 || r.counters.Transactions > run.transactions+1 {
		run.since = r.now
	}
	run.last, run.transactions = r.now, r.counters.Transactions
	return r.now-run.since >= loneAfter && w.stackable() && !r.cfg.SessionConsistency && !r.frontier.Latest.Hold
}
