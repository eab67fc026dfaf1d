package server

import (
	"context"
	"log/slog"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// Doorkeeper is a Database whose server refuses direct logins. See control.Badge.
type Doorkeeper interface {
	// HostFor returns what the server must admit for a proxy whose link comes from that address, or nothing.
	HostFor(badge control.Badge, link netip.Addr) string
	// Admit has the server admit those hosts. Until the list is complete, it also admits those of the agent before.
	// Changed says that it may have sessions from before its present rules.
	Admit(hosts []string, complete bool) (changed bool, err error)
	// Strangers lists the sessions that those rules would refuse.
	Strangers(ctx context.Context) ([]Stranger, error)
	Evict(ctx context.Context, b control.Backend) error
}

// Stranger is such a session.
type Stranger struct {
	control.Backend
	User string
	Addr netip.Addr
}

// Times are counted in rounds, so that no proxy is shut out for a pause of this process.
const (
	doorRound = 500 * time.Millisecond
	// callRounds is how long the proxies get to call an agent that has started.
	callRounds = int(control.SilenceLimit / doorRound)
	// absentRounds is how long a proxy that is out of touch stays admitted, and replacedRounds one whose successor needs nothing.
	absentRounds, replacedRounds = int(time.Minute / doorRound), 2
	// sweepRounds covers the logins that were under way, which authentication_timeout bounds.
	sweepRounds = int(time.Minute / doorRound)
)

// caller is a proxy that needs a host to be admitted.
type caller struct{ name, host string }

// door keeps the server's rules in step with the fleet.
type door struct {
	fleet   *fleet
	db      Doorkeeper // nil if the database is none
	log     *slog.Logger
	changed atomic.Bool // the rules have, since the last sweep began

	mu      sync.Mutex // taken before fleet.mu
	rounds  int
	callers map[caller]int // the round in which each was last linked
}

func newDoor(f *fleet) *door {
	db, _ := f.server.db.(Doorkeeper)
	return &door{fleet: f, db: db, log: f.server.log, callers: map[caller]int{}}
}

func (d *door) run(ctx context.Context) {
	if d.db == nil {
		return
	}
	go d.keepSweeping(ctx)
	for d.admit(0); wait.Sleep(ctx, doorRound) == nil; {
		d.admit(1)
	}
}

// greet comes before a proxy with a new badge is answered. A disk that stalls does not keep it waiting.
func (d *door) greet() {
	if d.db == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		d.admit(0)
	}()
	select {
	case <-done:
	case <-time.After(control.Heartbeat):
	}
}

func (d *door) admit(passed int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.rounds += passed
	linked := map[string]bool{}
	for _, proxy := range d.fleet.badges() {
		linked[proxy.name] = true
		if host := d.db.HostFor(proxy.badge, proxy.addr); host != "" {
			d.callers[caller{proxy.name, host}] = d.rounds
		}
	}
	maps.DeleteFunc(d.callers, func(c caller, last int) bool {
		return d.rounds-last > absentRounds || linked[c.name] && d.rounds-last > replacedRounds
	})
	var hosts []string
	for c := range d.callers {
		hosts = append(hosts, c.host)
	}
	changed, err := d.db.Admit(hosts, d.rounds > callRounds)
	if err != nil {
		d.log.Warn("cannot bring the server's pg_hba.conf up to date", "error", err)
	}
	if changed {
		d.changed.Store(true)
	}
}

// keepSweeping ends a stranger at its second sighting, by when a proxy would have listed it as its own.
func (d *door) keepSweeping(ctx context.Context) {
	var seen []Stranger
	for left := 0; wait.Sleep(ctx, 2*doorRound) == nil; left = max(0, left-2) {
		if d.changed.Swap(false) {
			left = sweepRounds
		}
		if left > 0 || len(seen) > 0 {
			seen = d.sweep(ctx, seen)
		}
	}
}

// sweep returns the strangers that it has found.
func (d *door) sweep(ctx context.Context, seen []Stranger) []Stranger {
	ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
	defer cancel()
	found, err := d.db.Strangers(ctx)
	if err != nil {
		d.log.Debug("cannot list the direct sessions", "error", err)
		return seen
	}
	owned := d.fleet.processes()
	found = slices.DeleteFunc(found, func(s Stranger) bool { return owned[process{s.PID, s.Started}] })
	for _, s := range found {
		if slices.Contains(seen, s) && ctx.Err() == nil {
			d.log.Warn("ending a direct session that the server's rules refuse", "user", s.User, "database", s.Database, "address", s.Addr, "pid", s.PID)
			if err := d.db.Evict(ctx, s.Backend); err != nil {
				d.log.Warn("cannot end a direct session", "pid", s.PID, "error", err)
			}
		}
	}
	return found
}

type badged struct {
	name  string
	badge control.Badge
	addr  netip.Addr
}

// badges has the proxies that have reported on their present links.
func (f *fleet) badges() (proxies []badged) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.conn != nil && !m.heard.IsZero() {
			from, _ := netip.ParseAddrPort(m.addr) // the zero value stands for any
			proxies = append(proxies, badged{m.name, m.last.Badge, from.Addr().Unmap().WithZone("")})
		}
	}
	return proxies
}

// processes has the proxies' backends on this node.
func (f *fleet) processes() map[process]bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	owned := map[process]bool{}
	own := func(backends []control.Backend) {
		for _, b := range backends {
			owned[process{b.PID, b.Started}] = true
		}
	}
	for _, m := range f.members {
		own(m.backends)
	}
	for _, proxy := range f.inherited {
		own(proxy.Backends)
	}
	return owned
}
