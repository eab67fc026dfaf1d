package relay

import "slices"

// CREATE INDEX CONCURRENTLY and its like wait for the old snapshots and the lock holders on the primary, and know nothing of a
// replica's. A read there can be overtaken by one, and use an index or a file that lacks its rows. The replica's reply is
// held whole, and its check reports any such change. So a read runs again on the primary if a table of its has changed meanwhile.

// plansLate reports whether the attempt is a replica's read that may plan queries long after it has taken its snapshot.
func (w *work) plansLate() bool { return w.replica && w.plan.CallsCode() && !w.cutShort }

// overtaken reports whether a read on a replica may have met such a change. The agent has read the catalog for its check by now, if it could.
func (s *Session) overtaken() bool {
	w, db, checks := s.w, s.class.db, &s.backend.checks
	if !w.replica {
		return false
	}
	inDoubt := w.plansLate() && w.check != 0 && checks.Invalidated(w.check)
	needed, _ := checks.Needed()
	return inDoubt && checks.AwaitsPrimary() || slices.ContainsFunc(w.relied, func(on relied) bool {
		return w.schemaThen.Outdated(db.Analyzer(), on.query) || inDoubt && !db.Refreshes().CoverAll(needed) && on.query.ComputesNames()
	})
}
