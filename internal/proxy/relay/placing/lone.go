package placing

import "time"

// A replica read costs the primary a frontier request, which is dearer than a
// short read. That pays when reads share the request. A client that asks one short
// read after another, with nobody beside it, only waits twice as long for each.

// LoneAfter is how long that must go on before the primary serves them. Until
// then replicas do, so that a light load still shows that they work.
const LoneAfter = time.Second

// Lone is a run of short reads, each of which had the proxy to itself.
type Lone struct {
	since, last  time.Duration
	transactions uint64 // the proxy's count, at the last
}

// Note takes a read that a replica could serve, with the proxy's counts of sessions at work and of transactions.
// It reports whether the run has lasted long enough for the primary to serve it.
func (run *Lone) Note(now, roundTrip time.Duration, active int, transactions uint64) bool {
	// A client that waits for nothing else asks again within a few round trips.
	paused := now-run.last > 20*time.Millisecond+8*roundTrip
	if paused || active > 1 || transactions > run.transactions+1 {
		run.since = now
	}
	run.last, run.transactions = now, transactions
	return now-run.since >= LoneAfter
}
