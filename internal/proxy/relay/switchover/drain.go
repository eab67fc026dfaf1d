// Package switchover decides what a planned change of primary waits for in one proxy.
//
// A switchover holds new transactions back, and waits for the running ones. A pin that has only just begun is most likely part of
// one request of an application's. So its session may go on, and is waited for, unless the switchover has been put off for long.
package switchover

import (
	"time"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

const (
	briefPin = 2 * time.Second
	// pinPatience is counted from a switchover's first attempt. It ends within the first long attempt that the agent makes.
	pinPatience = 4 * time.Second
	// attemptsApart is more than the time between the attempts of one switchover.
	attemptsApart = 2 * time.Second
	// pulsesApart is more than the time for which the agent lets single statements through within an attempt.
	pulsesApart = 100 * time.Millisecond
	// hubPatience is how long a hub gets to learn that it has had every notification.
	hubPatience = 100 * time.Millisecond
)

// Drain is the relay's part in one.
type Drain struct {
	epoch       uint64
	first, last time.Duration // when it was asked to drain
	idleSince   time.Duration // zero until nothing has been running in this attempt; then nothing starts
}

// Follow takes the view at each report, and returns whether it asks for a drain.
func (d *Drain) Follow(view *control.View, now time.Duration) bool {
	if !view.Draining {
		d.idleSince = 0
		return false
	}
	if d.epoch != view.Epoch || now-d.last > attemptsApart {
		*d = Drain{epoch: view.Epoch, first: now}
	}
	d.last = now
	return true
}

// Idle says that nothing is running, and returns since when that has been so.
func (d *Drain) Idle(now time.Duration) time.Duration {
	if d.idleSince == 0 {
		d.idleSince = now
	}
	return d.idleSince
}

// GivesUpOnHubs reports whether those have had their time since then.
func (d *Drain) GivesUpOnHubs(now time.Duration) bool { return now-d.idleSince > hubPatience }

// BetweenPulses reports whether a switchover is only letting the open blocks finish, so that no other should begin.
func (d *Drain) BetweenPulses(epoch uint64, now time.Duration) bool {
	return d.epoch == epoch && now-d.last < pulsesApart
}

// WaitsFor reports whether a session that has been pinned since then may finish first.
func (d *Drain) WaitsFor(pin session.Holdings, since, now time.Duration) bool {
	return pin != 0 && pin&(session.Unnamed|session.Channels) == 0 && now-since < briefPin && d.idleSince == 0 && now-d.first < pinPatience
}
