package relay

import (
	"slices"
	"strings"

	"holdfast/internal/effects"
	"holdfast/internal/session"
)

// A statement that computes the names which it sets may make any that begins as they do. Those that something is known to
// read are followed, as if it might have named them. Any other is unknown to the session from then on, until it is seen with a value.

// Beside names, Session.unknown has these entries.
const (
	anyRest  = "*" // after the start of names that the session has computed
	followed = "!" // before a name that has been followed through all such statements
)

func startsAny(name string, starts []string) bool {
	return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(name, start) })
}

// followedNames returns the settings that a statement may make under computed names, and that something reads.
func (s *Session) followedNames(st *effects.Statement) []string {
	if len(st.Makes) == 0 {
		return nil
	}
	all := sortedUnion(s.class.db.analyzer.StoredGets(), s.r.readUnset)
	return slices.DeleteFunc(all, func(name string) bool { return !startsAny(name, st.Makes) })
}

// noteComputedNames follows such a statement.
func (s *Session) noteComputedNames(st *effects.Statement) {
	w := s.w
	s.backend.define(anyName)
	s.backend.absent, s.backend.starts = nil, sortedUnion(s.backend.starts, st.Makes)
	w.doubts.starts = sortedUnion(w.doubts.starts, st.Makes)
	for _, name := range s.followedNames(st) {
		if !s.settings.Has(name) {
			w.delta.Add(session.Localized, name) // so that it is read after the transaction
		}
	}
}

// computedEarlier reports whether an earlier transaction may have made a setting under a computed name, unfollowed.
func (s *Session) computedEarlier(name string) bool {
	return slices.ContainsFunc(s.unknown, func(entry string) bool {
		start, computed := strings.CutSuffix(entry, anyRest)
		return computed && (name == anyName || strings.HasPrefix(name, start))
	}) && !slices.Contains(s.unknown, followed+name)
}

// mayHaveComputed is that for the present transaction too.
func (s *Session) mayHaveComputed(name string) bool {
	w := s.w
	starts := w.doubts.starts
	return s.computedEarlier(name) || len(starts) > 0 && (name == anyName || startsAny(name, starts) && w.delta.Fate(name) == session.Unnoted)
}

// keepComputed ends a transaction.
func (s *Session) keepComputed() {
	w := s.w
	starts := w.doubts.starts
	if len(starts) == 0 {
		return
	}
	var entries []string
	for name := range w.delta.Fates() {
		if !s.settings.Has(name) && !s.computedEarlier(name) {
			entries = append(entries, followed+name)
		}
	}
	for _, start := range starts {
		entries = append(entries, start+anyRest)
	}
	s.unknown = sortedUnion(entries, slices.DeleteFunc(s.unknown, func(entry string) bool {
		name, is := strings.CutPrefix(entry, followed)
		return is && startsAny(name, starts)
	}))
}
