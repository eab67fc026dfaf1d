package relay

import (
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A backend would do no more with a constant for an inert setting than keep it,
// and gets it anyway when a statement can read it. So in a Query of nothing but
// SETs, outside a transaction, the proxy does those itself. A backend is sent the
// others, if there are any, and all take effect if those commit.

// dividedSets is such a Query, as the proxy and a backend share it. It is immutable.
type dividedSets struct {
	all     []effects.Statement
	list    []effects.Assignment
	remote  []effects.Statement // the backend's
	message []byte              // which runs those
	runs    []int               // of the proxy's, before each of those and after the last
}

// assignLocally returns true if the Query needs no backend, and has run or waits.
// Otherwise it may have divided it.
func (s *Session) assignLocally() bool {
	w := s.w
	c := &w.script
	stmts := c.query.Statements
	if !stmts[0].Assigns || c.next > 0 || c.sets != nil || w.block || w.started || w.recovered || s.backend != nil || s.doom != nil ||
		s.settings.Len()+len(stmts) > s.r.cfg.MaxSettings || s.hasOverlongName(stmts, nil) {
		return false
	}
	list := c.analyzer.Assignments(c.query, c.text(), s.told.Lexing)
	if list == nil {
		return false
	}
	if slices.ContainsFunc(list, func(set effects.Assignment) bool { return set.Value == nil }) {
		c.sets = divideSets(c.analyzer, stmts, list)
		return false
	}
	if !s.admitted(true) { // what is inert depends on the catalog
		return true
	}
	s.keepConstants(stmts, list)
	s.completeSets(len(list))
	s.deliverLocal() // a checkpoint has the values from now on, and not the replies that are held
	c.next = len(stmts)
	return true
}

// divideSets returns nil if both sides would set one name, since their order would be lost.
func divideSets(a *effects.Analyzer, stmts []effects.Statement, list []effects.Assignment) *dividedSets {
	d := &dividedSets{all: stmts, list: list, message: wire.Begin(nil, wire.Query), runs: []int{0}}
	var inert map[string]bool
	for i, set := range list {
		if set.Value != nil {
			d.runs[len(d.remote)]++
			continue
		}
		if name := stmts[i].Sets[0].Name; a.Inert(name) {
			if inert == nil {
				inert = map[string]bool{}
			}
			inert[name] = true
		}
		d.remote, d.runs = append(d.remote, stmts[i]), append(d.runs, 0)
		d.message = append(append(d.message, set.Text...), ';')
	}
	for i, set := range list {
		if set.Value != nil && inert[stmts[i].Sets[0].Name] {
			return nil
		}
	}
	d.message = wire.End(append(d.message, 0), 0)
	return d
}

// completeSetsBefore answers the proxy's SETs that come before the last so many of the backend's.
func (s *Session) completeSetsBefore(left int) {
	if d := s.w.script.sets; d != nil {
		s.completeSets(d.runs[len(d.remote)-left])
	}
}

// keepNamesBefore follows the failure of the first of the last so many. No rollback takes a name back.
func (s *Session) keepNamesBefore(left int) {
	d := s.w.script.sets
	if d == nil {
		return
	}
	for i, ahead := 0, len(d.remote)-left; ahead > 0 || d.list[i].Value != nil; i++ {
		if d.list[i].Value == nil {
			ahead--
		} else {
			s.keepName(d.all[i].Sets[0].Name)
			s.forgetUnknown(d.all[i].Sets[0].Name)
		}
	}
}

func (s *Session) forgetUnknown(name string) {
	s.unknown = slices.DeleteFunc(s.unknown, func(other string) bool { return other == name })
}

func (s *Session) completeSets(n int) {
	for range n {
		s.w.out.Complete("SET")
	}
}

func (s *Session) keepConstants(stmts []effects.Statement, list []effects.Assignment) {
	for i, set := range list {
		if set.Value != nil {
			s.settings.Set(stmts[i].Sets[0].Name, s.r.shareText(set.Value))
			s.forgetUnknown(stmts[i].Sets[0].Name)
		}
	}
}
