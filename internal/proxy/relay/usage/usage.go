// Package usage decides when a proxy tells the keeper of the budget how many backends it holds and wants.
package usage

import (
	"time"

	"holdfast/internal/shared/control"
)

const every = 10 * time.Millisecond

// Reports is the state of that.
type Reports struct {
	last control.Usage
	at   time.Duration
	peak int // of what was wanted since

	locksUntil time.Duration // for control.Usage.Locks, which should not change with each lock
	pinWaiters int           // as of the last sweep
	countedAt  time.Duration // see Busy
}

// LockInUse says that a session has an advisory lock.
func (u *Reports) LockInUse(now time.Duration) { u.locksUntil = now + time.Minute }

// NewView makes a report due at once.
func (u *Reports) NewView() { u.at = -every }

// Last returns the latest that was sent.
func (u *Reports) Last() control.Usage { return u.last }

// BeginSweep comes before the sessions that wait for room to be pinned are counted again.
func (u *Reports) BeginSweep() { u.pinWaiters = 0 }

// CountPinWaiter takes one of those.
func (u *Reports) CountPinWaiter() { u.pinWaiters++ }

// PinWaiters returns their number.
func (u *Reports) PinWaiters() int { return u.pinWaiters }

// Wanted returns how many backends the proxy could use, from how many the pool could and how many are pinned.
func (u *Reports) Wanted(byPool, pinned int, hasWork bool) int {
	wanted := byPool + pinned/3 + u.pinWaiters
	if hasWork {
		return max(wanted, pinned+1)
	}
	return wanted
}

// Due takes each turn's numbers of backends, and reports whether to send one.
func (u *Reports) Due(view *control.View, now time.Duration, wanted, held int) bool {
	u.peak = max(u.peak, wanted)
	urgent := view.Draining || (now < u.locksUntil) != u.last.Locks || u.peak > view.Share && u.peak > u.last.Wanted || held < u.last.Held
	since := now - u.at
	return since >= every || urgent && since >= time.Millisecond
}

// Begin returns the start of one, which the relay completes.
func (u *Reports) Begin(view *control.View, now time.Duration, held int) control.Usage {
	return control.Usage{Grant: view.Grant, Held: held, Wanted: u.peak, Locks: now < u.locksUntil, Backends: make([]control.Backend, 0, held)}
}

// Busy returns the number of transactions for it. They are counted, which looks at every session, unless the last had some and that count may still stand.
func (u *Reports) Busy(now, stands time.Duration, count func() int) int {
	if u.last.Busy > 0 && now-u.countedAt < stands {
		return u.last.Busy
	}
	u.countedAt = now
	return count()
}

// Sent follows it.
func (u *Reports) Sent(report control.Usage, now time.Duration) {
	*u = Reports{last: report, at: now, locksUntil: u.locksUntil, pinWaiters: u.pinWaiters, countedAt: u.countedAt}
}
