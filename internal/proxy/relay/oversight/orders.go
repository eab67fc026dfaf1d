package oversight

import (
	"maps"
	"slices"

	"holdfast/internal/proxy/relay/config"
	"holdfast/internal/shared/control"
)

// Order is a command of the console that concerns sessions. After an upgrade it also goes to the
// old processes, which may still have some. Its fields, and Outcome's, are part of the hand-over's format.
type Order struct {
	Pause, Resume, Kill, List bool
	Database                  string // "" for all
	// Realias says that Aliases are now in force.
	Realias bool
	Aliases map[string]string
}

// Outcome answers an Order.
type Outcome struct {
	Busy    int // as Relay.Busy counts
	Clients []ClientInfo
}

// Standing is the orders that are in force.
type Standing struct {
	paused       map[string]bool // by the name that was given, which an alias may take to another database meanwhile; "" is all
	pausesBarred bool
	draining     bool
	drainBelow   uint64 // see Drain
}

// Pause pauses a database, or with "" all.
func (s *Standing) Pause(database string) {
	if s.paused == nil {
		s.paused = map[string]bool{}
	}
	s.paused[database] = true
}

// Resume undoes Pause, by whichever of the database's names. With "" it undoes every one.
func (s *Standing) Resume(name string, cfg *config.Config) {
	maps.DeleteFunc(s.paused, func(given string, _ bool) bool { return name == "" || cfg.Database(given) == cfg.Database(name) })
}

// Paused reports whether a database, or with "" every one, is paused. It takes the real name.
func (s *Standing) Paused(database string, cfg *config.Config) bool {
	if len(s.paused) == 0 {
		return false
	}
	for given := range s.paused {
		if given == "" || cfg.Database(given) == database {
			return true
		}
	}
	return false
}

// Pauses lists what Pause has been given, in order.
func (s *Standing) Pauses() []string {
	if len(s.paused) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(s.paused))
}

// BarPauses fails if there is a pause.
func (s *Standing) BarPauses() bool {
	s.pausesBarred = len(s.paused) == 0
	return s.pausesBarred
}

// AllowPauses undoes BarPauses.
func (s *Standing) AllowPauses() { s.pausesBarred = false }

// MayPause reports whether this process's own console may pause.
func (s *Standing) MayPause() bool { return !s.pausesBarred }

// Drain asks about that share of the sessions to end, which include those of any smaller share.
func (s *Standing) Drain(share float64) {
	s.draining, s.drainBelow = true, max(s.drainBelow, uint64(share*(1<<32)))
}

// Draining reports whether a drain has begun.
func (s *Standing) Draining() bool { return s.draining }

// Drains reports whether a session is to end as it becomes idle. The secret of its cancel key serves as a random number that costs no memory.
func (s *Standing) Drains(key control.CancelKey) bool { return uint64(key.Secret) < s.drainBelow }
