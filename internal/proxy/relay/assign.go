package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/shared/effects"
)

// A backend would do no more with a constant for an inert setting than keep it,
// and gets it anyway when a statement can read it. So in a Query of nothing but
// SETs, outside a transaction, the proxy does those itself. A backend is sent the
// others, if there are any, and all take effect if those commit.

// assignLocally returns true if the Query needs no backend, and has run or waits.
// Otherwise it may have divided it.
func (s *Session) assignLocally() bool {
	w := s.w
	c := &w.Script
	stmts := c.Query().Statements
	if !stmts[0].Assigns || c.Next() > 0 || c.Sets() != nil || w.HasBlock() || w.started || w.history.Recovered() || s.backend != nil || s.doom.Cause() != nil ||
		s.settings.Len()+len(stmts) > s.r.cfg.MaxSettings || limits.Names(stmts, nil) != nil {
		return false
	}
	list := c.Analyzer().Assignments(c.Query(), c.Text(), s.told.Lexing)
	if list == nil {
		return false
	}
	if slices.ContainsFunc(list, func(set effects.Assignment) bool { return set.Value == nil }) {
		c.Divide(list)
		return false
	}
	if !s.take(s.checkGate(true)) { // what is inert depends on the catalog
		return true
	}
	s.carrying().KeepConstants(stmts, list)
	s.w.completeSets(len(list))
	s.deliverLocal() // a checkpoint has the values from now on, and not the replies that are held
	c.RunTo(len(stmts))
	return true
}

// completeSetsBefore answers the proxy's SETs that come before the last so many of the backend's.
func (w *work) completeSetsBefore(left int) {
	if d := w.Script.Sets(); d != nil {
		w.completeSets(d.RunBefore(left))
	}
}

// keepNamesBefore follows the failure of the first of the last so many. No rollback takes a name back.
func (s *Session) keepNamesBefore(left int) {
	d := s.w.Script.Sets()
	if d == nil {
		return
	}
	for name := range d.NamesBefore(left) {
		s.customs().KeepName(name)
		s.unknown.Forget(name)
	}
}

func (w *work) completeSets(n int) {
	for range n {
		w.out.Complete("SET")
	}
}
