package netloop

import "time"

// busyMeter follows the part of its time that a loop does not sleep.
type busyMeter struct {
	since time.Duration // the start of the present window
	slept time.Duration // within that
	part  float64       // of the last one
}

// woke takes the start and the end of a poll, and whether that could sleep.
func (m *busyMeter) woke(from, to time.Duration, maySleep bool) {
	const window, call = 100 * time.Millisecond, 20 * time.Microsecond
	if maySleep && to-from > call { // a quicker one found its input waiting
		m.slept += to - from
	}
	if all := to - m.since; all >= window {
		*m = busyMeter{since: to, part: 1 - float64(m.slept)/float64(all)}
	}
}

// Busy returns the part of the last tenth of a second for which the loop was at work. It is zero on a system without epoll.
func (l *Loop) Busy() float64 { return l.busy.part }
