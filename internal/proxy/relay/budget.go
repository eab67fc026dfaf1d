package relay

import (
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

const (
	reportEvery = 10 * time.Millisecond

	pinning = effects.Acquires | effects.Opaque
)

// usage is the state of the reports to the keeper of the budget.
type usage struct {
	last control.Usage
	at   time.Duration
	peak int // of what was wanted since

	locksUntil time.Duration // for control.Usage.Locks, which should not change with each lock
}

func (r *Relay) noteLockInUse() { r.usage.locksUntil = r.now + time.Minute }

func (r *Relay) report() {
	u := &r.usage
	wanted := r.sched.Wanted() + r.pinned/3 + r.pinWaiters
	if len(r.active) > 0 {
		wanted = max(wanted, r.pinned+1)
	}
	u.peak = max(u.peak, wanted)
	locks := r.now < u.locksUntil
	urgent := r.view.Draining || locks != u.last.Locks || u.peak > r.view.Share && u.peak > u.last.Wanted || len(r.backends) < u.last.Held
	if since := r.now - u.at; since < reportEvery && (!urgent || since < time.Millisecond) {
		return
	}
	report := control.Usage{Grant: r.view.Grant, Held: len(r.backends), Wanted: u.peak, Busy: r.Busy(""), Locks: locks, Traffic: r.traffic}
	if report.Brief = r.view.Draining && r.hasOnlyBriefWork(); r.drain() {
		report.Drained = r.view.Epoch
	}
	report.Backends = make([]control.Backend, 0, len(r.backends))
	for _, b := range r.backends {
		if b.id.PID != 0 {
			report.Backends = append(report.Backends, b.id)
		}
		if len(b.users) == 1 && b.users[0].locks != nil {
			r.noteLockInUse()
		}
	}
	*u = usage{last: report, at: r.now, locksUntil: u.locksUntil}
	r.world.Report(report)
}

func (s *Session) busy() bool { return s.w.started && !s.w.replica || s.w.recovered }

// Busy returns the number of transactions that are running on the primary or
// recovering, in one database or with "" in all.
func (r *Relay) Busy(database string) int {
	n := 0
	for _, s := range r.active {
		if s.busy() && (database == "" || database == s.class.Database) {
			n++
		}
	}
	return n
}
