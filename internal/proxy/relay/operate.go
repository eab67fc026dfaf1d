package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Pause holds new transactions in a database, or with "" in all, until Resume.
// Those that are running go on; Busy counts them. It does nothing, and says so, while pauses are barred.
func (r *Relay) Pause(database string) bool {
	if r.orders.MayPause() {
		r.orders.Pause(database)
	}
	return r.orders.MayPause()
}

// holdsUpPause reports whether the session has advisory locks, for which a statement that the pause waits for may be waiting.
// It then goes on, or it could never free them. Once nothing is running, nothing starts.
func (s *Session) holdsUpPause() bool {
	r, db := s.r, s.class.db
	return s.pin&session.AdvisoryLocks != 0 && r.isPaused(db) && !r.view.Draining && !r.awaitsFence(db) && slices.ContainsFunc(r.backends, func(b *Backend) bool {
		other := b.served()
		if other == nil || other.w == nil || other.class.db != db {
			return false
		}
		w, long := other.w, r.longWait()
		if other.pin&session.AdvisoryLocks != 0 {
			long = r.cfg.Hold / 2 // or holders that take turns at a lock would let each other go on for ever
		}
		return other.w.busy() && w.flight.Asked() > 0 && w.flags&(effects.SessionLock|effects.Locks) != 0 && r.now-w.since >= long
	})
}

// BarPauses is for an upgrade, whose new process would not be paused. It fails if there is a pause.
func (r *Relay) BarPauses() bool { return r.orders.BarPauses() }

// AllowPauses undoes BarPauses.
func (r *Relay) AllowPauses() { r.orders.AllowPauses() }

// Paused reports whether a database, or with "" every one, is paused.
func (r *Relay) Paused(database string) bool {
	return r.orders.Paused(r.cfg.Database(database), &r.cfg)
}

// Resume undoes Pause. With "" it undoes every one.
func (r *Relay) Resume(database string) {
	r.tick()
	r.orders.Resume(database, &r.cfg)
	r.openGate()
}

// Kill ends the sessions of a database, or with "" all, and returns their number.
// One that may have committed is first told the outcome.
func (r *Relay) Kill(database string) int {
	r.tick()
	n := 0
	for _, s := range r.sessions {
		if s.hub != nil || database != "" && s.class.Database != r.cfg.Database(database) {
			continue
		}
		n++
		s.terminated()
	}
	return n
}

// followAliases ends the session if the name by which it came now leads to another database, where the application's other writes go.
func (s *Session) followAliases() {
	if !s.closed && s.hub == nil && s.r.cfg.Database(s.class.Asked()) != s.class.Database {
		s.terminated()
	}
}

// dismiss ends a session, after it has had the answer to anything that may have taken effect.
func (s *Session) dismiss(e *wire.Error) {
	if s.mayHaveCommitted() {
		s.doom.Seal(e)
	} else {
		s.end(e)
	}
}

func (s *Session) mayHaveCommitted() bool {
	w := s.w
	return w != nil && (w.commit.Ending() || !w.commit.Covered() && w.flight.Pending() > 0 || s.request.PartlyDone())
}

// Drain ends each session as soon as it is between transactions.
func (r *Relay) Drain() { r.DrainShare(1) }

// DrainShare is Drain for about that share of the sessions, which include those of any smaller share.
func (r *Relay) DrainShare(share float64) {
	r.tick()
	r.orders.Drain(share)
	for _, s := range r.sessions {
		if s.w == nil && r.orders.Drains(s.key) {
			s.becameIdle()
		}
	}
}

// Obey carries out an Order from the process that has taken over.
func (r *Relay) Obey(o oversight.Order) (out oversight.Outcome) {
	switch {
	case o.Pause:
		r.orders.Pause(o.Database)
	case o.Resume:
		r.Resume(o.Database)
	case o.Kill:
		r.Kill(o.Database)
	case o.Realias:
		cfg := r.cfg
		cfg.Aliases = o.Aliases
		r.Reconfigure(cfg)
	case o.List:
		out.Clients = r.DescribeClients()
	}
	out.Busy = r.Busy(o.Database)
	return out
}
