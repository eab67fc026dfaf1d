// Package lifecycle decides a backend's next state: when it is idle, when it is given up, and when another may be dialled
// after a login has failed. Package pool names the states and counts them, and package reuse says whom a backend suits.
package lifecycle

import (
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/wire"
)

const (
	// DialRetry is the pause after a login that has failed.
	DialRetry   = 20 * time.Millisecond
	retireLimit = 2 * time.Second
	// unusedLimit is how long a class without sessions keeps its backends. DROP
	// DATABASE waits five seconds for them.
	unusedLimit = 2 * time.Second
)

// CarryLimit is how long a backend is kept for a standby that the new primary
// has not listed. One that follows is listed within about two heartbeats.
const CarryLimit = time.Second

// Step is what the relay is to do with a backend.
type Step uint8

const (
	Stay Step = iota
	BeIdle
	Carry   // keep it, unused, until its node has a place in the epoch
	Desert  // it is unfit for others, and still running something that nobody waits for
	Discard // it is unfit for others
	Retire
	Abort
)

// Left is a Busy backend that no session is on.
type Left struct {
	Tainted   bool
	Owes      bool // replies
	Cancelled bool // a cancel is on its way to it
	Status    byte // of its last ReadyForQuery
	Replica   bool // what the view makes of its node
	Standby   bool // what the server last said of itself
}

// Next makes it idle, if it has nothing left to do.
func (b Left) Next() Step {
	switch {
	case b.Tainted && b.Owes:
		return Desert
	case b.Owes || b.Cancelled:
		return Stay
	case b.Tainted:
		return Discard
	case b.Status != wire.Idle || b.Standby && !b.Replica:
		return Retire
	case b.Replica && !b.Standby:
		return Carry // it has been promoted, and word of that is on its way
	}
	return BeIdle
}

// Aged is for the sweep. unwanted says that its class is unused or paused.
func Aged(b *pool.Backend, unwanted bool, now time.Duration) Step {
	switch age := now - b.Since; {
	case b.State == pool.Closing && age > retireLimit:
		return Abort
	case b.State == pool.Carried && age > CarryLimit, b.State == pool.Idle && unwanted:
		return Retire
	}
	return Stay
}

// Unused reports whether a class whose last session has left at that time gives up its backends.
func Unused(sessions int, emptyAt, now time.Duration) bool {
	return sessions == 0 && now-emptyAt > unusedLimit
}
