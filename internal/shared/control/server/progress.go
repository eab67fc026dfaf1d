package server

import (
	"slices"
	"time"

	"holdfast/internal/shared/control"
)

const (
	// stallLimit is how long a standby, or the quorum, may be behind without
	// moving before proxies are told not to count on it.
	stallLimit = time.Second
	// PostgreSQL flushes whole pages of a record that is not yet complete, and no
	// standby can replay up to such a position.
	walPageSize = 8192
	// A barrier ends a stall of the flush position after these times.
	midRecordPatience = time.Millisecond
	unsafePatience    = 20 * time.Millisecond
)

// sample is one reading of the log, and what follows from it and earlier ones.
type sample struct {
	control.Positions
	safe         control.LSN
	visible      control.LSN
	keptBack     bool // that, by a long transaction
	replicas     []control.Replica
	quorumLost   bool
	needsBarrier bool
	transit      time.Duration // from a flush to its being safe, lately
}

// progress holds the rules that turn readings of one epoch's log into samples.
type progress struct {
	safe       control.LSN
	quorum     pace
	standbys   map[string]pace
	fresh      control.LSN
	freshSince time.Time
	barrierAt  control.LSN // the last flush position that got a barrier
	timed      pace        // a flush position on its way to the quorum
	transit    time.Duration
}

// pace notices a position that should move and does not.
type pace struct {
	position control.LSN
	since    time.Time // zero while nothing is expected of it
}

func (p *pace) stalled(now time.Time, position control.LSN, expected bool) bool {
	switch {
	case !expected:
		p.since = time.Time{}
	case p.since.IsZero() || position != p.position:
		p.since = now
	}
	p.position = position
	return expected && now.Sub(p.since) >= stallLimit
}

// observe takes a reading. proven is a position that a barrier has shown to be safe.
func (p *progress) observe(now time.Time, state State, reading control.Positions, proven control.LSN) sample {
	s := sample{Positions: reading}
	acknowledged := []control.LSN{reading.Flushed} // the primary's own, so that a quorum of 0 needs no other
	paces := make(map[string]pace, len(reading.Standbys))
	var replayed control.LSN
	for _, standby := range reading.Standbys {
		if standby.Counts {
			acknowledged = append(acknowledged, min(standby.Flushed, reading.Flushed))
		}
		pace := p.standbys[standby.Name]
		stalled := pace.stalled(now, standby.Flushed, standby.Flushed < reading.Flushed)
		if paces[standby.Name] = pace; !stalled && !standby.Unreadable && slices.Contains(state.Admitted, standby.Name) {
			s.replicas = append(s.replicas, control.Replica{Name: standby.Name, Replayed: standby.Replayed})
			replayed = max(replayed, standby.Replayed)
		}
	}
	p.standbys = paces

	// Safe is a running maximum: a standby that acknowledges and dies has still flushed.
	enough := len(acknowledged) > state.Quorum
	if enough {
		slices.Sort(acknowledged)
		p.safe = max(p.safe, acknowledged[len(acknowledged)-1-state.Quorum])
	}
	p.safe = max(p.safe, min(proven, reading.Flushed))
	s.safe = p.safe
	s.transit = p.time(now, reading.Flushed)
	// A commit is judged from the safe position before it, so none may be sent until there is one.
	s.quorumLost = p.quorum.stalled(now, p.safe, !enough || p.safe < reading.Flushed) || p.safe == 0

	if reading.Flushed != p.fresh {
		p.fresh, p.freshSince = reading.Flushed, now
	}
	still := now.Sub(p.freshSince)
	midRecord := p.fresh%walPageSize == 0 && len(s.replicas) > 0 && replayed < p.fresh
	if p.barrierAt != p.fresh && (midRecord && still >= midRecordPatience || enough && p.safe < p.fresh && still >= unsafePatience) {
		p.barrierAt, s.needsBarrier = p.fresh, true
	}
	return s
}

// time follows one flush position after another to the quorum, and returns how long they take.
func (p *progress) time(now time.Time, flushed control.LSN) time.Duration {
	if t := &p.timed; !t.since.IsZero() && p.safe >= t.position {
		p.transit, t.since = p.transit+(min(now.Sub(t.since), 2*p.transit+time.Millisecond)-p.transit)/8, time.Time{}
	}
	if p.timed.since.IsZero() && flushed > p.safe {
		p.timed = pace{flushed, now}
	}
	return p.transit
}
