package commitmode

import "time"

// Demand has the fleet hold the primary's replies, whatever the mode, for
// statements that may cut short a wait for the standbys. Each is an exposure. It
// ends when its proxy says so or its backend is gone, and never by the clock.
// A Demand is not safe for concurrent use.
type Demand struct {
	serial    uint64 // differs each time that the holding begins
	open      int
	ended     uint64        // counts the exposures that have
	covered   uint64        // of those, the ones whose commits are all safe
	trusted   time.Duration // until when a proxy that is none of the listeners may leave replies unheld
	listeners map[*Listener]struct{}
}

// Listener is a frontier connection.
type Listener struct {
	trusted time.Duration // until when its proxy may leave replies unheld
}

// NewDemand returns one with nothing open. Its serial numbers follow seed, which
// must be far from those of earlier agents, since a proxy may still quote one.
func NewDemand(seed uint64) *Demand {
	return &Demand{serial: seed, trusted: withDrift(LongestTrust), listeners: map[*Listener]struct{}{}}
}

// Serial is zero unless replies must be held. A proxy quotes it to show that it does so.
func (d *Demand) Serial() uint64 {
	if d.open == 0 && d.covered == d.ended {
		return 0
	}
	return d.serial
}

// Begin notes an exposure. Its statement may run once AllHold.
func (d *Demand) Begin() {
	if d.Serial() == 0 {
		d.serial++
	}
	d.open++
}

// End notes that an exposure's backend can do no more of it.
func (d *Demand) End() { d.open, d.ended = d.open-1, d.ended+1 }

// Uncovered reports whether the agent has to Outwait, since a signal may have
// yet to act on a commit, and then to commit a Barrier. It gives the mark to Covered.
func (d *Demand) Uncovered() (mark uint64, due bool) { return d.ended, d.covered != d.ended }

// Covered notes that both have been done since the mark was taken.
func (d *Demand) Covered(mark uint64) { d.covered = max(d.covered, mark) }

// Answer notes a request that quotes a serial number, and its answer with a lease. hold
// is what the mode says. The answer must say Hold as well if the result is not zero.
func (d *Demand) Answer(now time.Duration, l *Listener, quoted uint64, lease time.Duration, hold bool) (serial uint64) {
	switch serial = d.Serial(); {
	case serial != 0 && quoted == serial:
		// Answers come in order, and all since the one that it quotes have said Hold.
		delete(d.listeners, l)
		l.trusted = 0
	case serial == 0 && !hold:
		if l.trusted <= now {
			d.forget(now)
			d.listeners[l] = struct{}{}
		}
		l.trusted = max(l.trusted, now+withDrift(min(lease, LongestTrust)))
	}
	return serial
}

// forget drops the listeners that are no longer trusted.
func (d *Demand) forget(now time.Duration) {
	for l := range d.listeners {
		if l.trusted <= now {
			delete(d.listeners, l)
		}
	}
}

// UntilAllHold returns how much longer some proxy may leave replies unheld, unless it quotes the serial number sooner.
func (d *Demand) UntilAllHold(now time.Duration) time.Duration {
	until := d.trusted
	for l := range d.listeners {
		until = max(until, l.trusted)
	}
	return max(0, until-now)
}
