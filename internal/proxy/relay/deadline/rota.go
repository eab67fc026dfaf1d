package deadline

import "time"

// Rota says when the sessions that have work are checked. The more there are, the less often, or an overload would make each
// request dearer. Refusals are sent earlier by as much.
type Rota struct {
	elapsed time.Duration // since the last check
	gap     time.Duration // that is allowed beyond one sweep's
}

// perSweep is how many sessions can be checked at every sweep. Each takes about a microsecond, as its state is seldom in the processor's cache.
const perSweep = 256

// Due takes the time since the last sweep, which should be about every. If the sessions are to be checked now, it returns the time since they last were.
func (r *Rota) Due(elapsed, every time.Duration, sessions int, l Limits) (sinceLast time.Duration, due bool) {
	r.gap = min(every*time.Duration(sessions/perSweep), min(l.Hold, l.Queue)/100)
	if r.elapsed += elapsed; r.elapsed <= r.gap {
		return 0, false
	}
	sinceLast, r.elapsed = r.elapsed, 0
	return sinceLast, true
}

// Gap returns by how much that can make a check late.
func (r *Rota) Gap() time.Duration { return r.gap }
