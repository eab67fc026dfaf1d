package relay

import (
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A failover takes a sequence that was set back to its reservation's floor again. A restart gives it another file, to which
// that does not apply. A setval leaves no such trace. So one that comes through a proxy is announced like a change of
// the schema: each proxy then gives up its reservations in that database, and the agent drops their floors.

// mayBeSetBack takes a new reading, and the count of changes that the sequence's database has had.
func (q *sequenceRoom) mayBeSetBack(n int64, changes uint64) bool {
	return q.changes != changes || q.anchored && n != q.anchor && n < q.anchor != q.Floor.Descends
}

// dropAnchor has the sequence's values wait for the quorum, until that has a later reading and a reservation from there.
func (c *seals) dropAnchor(q *sequenceRoom) {
	q.anchored, q.until, q.refused = false, 0, false
	q.drops++
	delete(c.open.values, q)
	delete(c.closed.values, q)
}

// noteSetval follows a statement that may call it. That takes effect at once, and no rollback undoes it.
func (s *Session) noteSetval() {
	c := &s.r.seals
	for _, q := range c.bySequence {
		if q.Database == s.class.Database {
			c.dropAnchor(q)
		}
	}
	s.w.setsBack = !s.class.db.analyzer.Builtin()
	s.w.justSet = s.w.setsBack
}

// tellOfSetval follows the replies within a transaction, which may stay open for long. Only its end waits for the fleet.
func (s *Session) tellOfSetval() {
	if w := s.w; w.justSet && w.announcesSetval() {
		w.justSet = false
		s.announceSetval(func() {})
	}
}

// announcesSetval leaves a statement that is not understood to the readings, or each would have every proxy fetch the catalog.
func (w *work) announcesSetval() bool {
	return w.setsBack && w.flags&(effects.SetsSequence|effects.Opaque) == effects.SetsSequence
}

func (s *Session) announceSetval(done func()) {
	r := s.r
	r.world.Announce(control.SchemaChange{Database: s.class.db.name, Over: true, Setval: true}, func(err error) {
		if r.now = r.world.Now(); err != nil {
			r.log.Warn("cannot announce a setval", "error", err)
		}
		done()
	})
}

// publishedSetval reports whether every proxy has given up its reservations. If not, acknowledge runs again when they have.
func (s *Session) publishedSetval() bool {
	w := s.w
	if !w.announcesSetval() {
		return true
	}
	w.setsBack = false
	var waiting waiter
	failed := w.commit.Failed() // a rollback must not wait for a primary that is gone
	if !failed {
		waiting, w.schema.publishing = s.park(forTask), true
	}
	s.announceSetval(func() {
		if !failed && waiting.valid() {
			w.schema.publishing = false
			s.acknowledge()
		}
	})
	return failed
}
