package relay

import "holdfast/internal/wire"

// Pause holds new transactions in a database, or with "" in all, until Resume.
// Those that are running go on; Busy counts them.
func (r *Relay) Pause(database string) { r.paused[database] = true }

// Paused reports whether a database, or with "" every one, is paused.
func (r *Relay) Paused(database string) bool { return r.paused[""] || r.paused[database] }

// Resume undoes Pause. With "" it undoes every one.
func (r *Relay) Resume(database string) {
	r.now = r.world.Now()
	if delete(r.paused, database); database == "" {
		clear(r.paused)
	}
	r.openGate()
}

// Kill ends the sessions of a database, or with "" all, and returns their number.
// One whose commit is under way gets its answer first.
func (r *Relay) Kill(database string) int {
	r.now = r.world.Now()
	n := 0
	for _, s := range r.sessions {
		if s.hub != nil || database != "" && s.class.Database != database {
			continue
		}
		n++
		s.dismiss(errShutdown)
	}
	return n
}

// dismiss ends a session, after it has had the answer to anything that may have taken effect.
func (s *Session) dismiss(e *wire.Error) {
	if s.mayHaveCommitted() {
		s.doom = e
	} else {
		s.end(e)
	}
}

func (s *Session) mayHaveCommitted() bool {
	w := s.w
	return w != nil && (w.commit.Ending() || !w.commit.Covered() && w.pending > 0 || s.partlyDone)
}

// Drain ends each session as soon as it is between transactions.
func (r *Relay) Drain() {
	r.now, r.closing = r.world.Now(), true
	for _, s := range r.sessions {
		if s.w == nil {
			s.becameIdle()
		}
	}
}
