package relay

import (
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// Code may skip a set_config, and the setting must then stay NULL. On a backend that knew the name it reads
// as empty, just as if the code had made it so. The transaction then starts over on one that can tell.

// skips is the settings that an attempt's code may have been the first to make, on a backend that knew them.
type skips struct {
	names []string
	asked bool
}

// noteSkippable follows a statement that is being executed.
func (s *Session) noteSkippable(st *effects.Statement) {
	w := s.w
	for _, set := range st.Sets {
		name := set.Name
		if _, isDefault := s.class.defaultOf(name); st.RunsCode && !set.Local && !isDefault && !s.settings.Has(name) && !s.computesNames &&
			s.backend.knows(name) && !w.delta.Has(session.Changed, name) && !slices.Contains(w.avoids, name) {
			w.skippable.names = append(w.skippable.names, name)
		}
	}
}

// knowsWhatItMade comes ahead of the next statement, or of the commit. If it returns false, the session is waiting or starts over.
func (s *Session) knowsWhatItMade() bool {
	w := s.w
	k := &w.skippable
	if len(k.names) == 0 {
		return true
	}
	// A replay that gave the client's earlier replies otherwise would fail ordinary work.
	repeats := !w.journal.Told() || w.flags&(markable|effects.TransactionTime) == 0
	moves := repeats && w.status != wire.Failed && !w.erred && !w.journal.Verifying() && w.barred() == "" && s.movable()
	if moves && !k.asked {
		k.asked = true
		s.readValues(k.names, support)
	}
	if k.asked && !s.caughtUp() {
		return false
	}
	empty := slices.DeleteFunc(k.names, func(name string) bool {
		value := w.delta.Take(name)
		return value == nil || *value != "" || w.delta.Masked(name)
	})
	if *k = (skips{}); !moves || len(empty) == 0 {
		return true
	}
	w.avoids = slices.Compact(slices.Sorted(slices.Values(append(w.avoids, empty...))))
	s.rerun()
	return false
}
