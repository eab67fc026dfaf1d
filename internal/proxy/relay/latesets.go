package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Code may change a setting long after its statement was sent, or not at all.

// noteLateSets follows the queries of cursors, which run when they are fetched.
func (s *Session) noteLateSets(st *effects.Statement) {
	w := s.w
	if st.Fetches {
		w.noteFetchedPortals()
	}
	if st.Fetches && w.cursorsMaySet {
		s.reviveChanges()
	}
	if mayOpenCursor(st) && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !set.Local && !set.Reset }) {
		w.cursorsMaySet = true
	}
}

func mayOpenCursor(st *effects.Statement) bool {
	return st.RunsCode || st.Flags&(effects.NeedsBlock|effects.Acquires) != 0
}

// reviveChanges comes before such code runs. It may set again what a RESET has taken back since.
func (s *Session) reviveChanges() {
	for c := range s.w.delta.Each(session.Assigned) {
		s.customs().Assign(c.Name, false)
	}
}

// lendBeneath puts the session's value under one from SET LOCAL, which needed no loan. If
// code may change it and does not, that value is what will be read back after the commit.
func (s *Session) lendBeneath(stmts []effects.Statement, bind []byte) {
	w := s.w
	for i := range stmts {
		if stmts[i].Assigns {
			continue
		}
		for _, set := range stmts[i].Sets {
			name, _ := s.outline().SettingName(set, bind)
			if set.Reset || outline.WithBoundScope(set, bind).Local || !w.delta.Stands(session.Localized, name) ||
				w.delta.Any(session.ResetAll) || w.delta.Has(session.Lent|session.Assigned, name) {
				continue
			}
			value, has := s.settings.Get(name)
			if have, _ := s.backend.settings.Get(name); !has || value == have || value == session.Blank {
				continue
			}
			setbatch.Copy((*sender)(s), keptPrefix+name, name)
			s.set(name, &value, false, exchange.Support)
			setbatch.Copy((*sender)(s), name, keptPrefix+name)
			w.delta.Append(session.Lent, name)
		}
	}
}
