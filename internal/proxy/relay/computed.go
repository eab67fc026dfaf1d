package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A statement that computes the names which it sets may make any that begins as they do. Those that something is known to
// read are followed, as if it might have named them. Any other is unknown to the session from then on, until it is seen with a value.
// A read that computes its name too cannot be followed. It is right only on a backend that is the session's own.

// Beside names, Session.unknown has these entries.
const (
	anyRest  = "*" // after the start of names that the session has computed
	followed = "!" // before a name that has been followed through all such statements
)

// followedNames returns the settings that a statement may make under computed names, and that something reads.
func (s *Session) followedNames(st *effects.Statement) []string {
	if len(st.Makes) == 0 {
		return nil
	}
	all := outline.SortedUnion(s.class.db.Analyzer().StoredGets(), s.r.readUnset)
	return slices.DeleteFunc(all, func(name string) bool { return !outline.StartsAny(name, st.Makes) })
}

// noteComputedNames follows such a statement.
func (s *Session) noteComputedNames(st *effects.Statement) {
	w := s.w
	w.doubts.foreign = s.foreignNames()
	s.backend.reuse.DefineComputed(st.Makes)
	w.doubts.starts = outline.SortedUnion(w.doubts.starts, st.Makes)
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
		return computed && (name == reuse.AnyName || strings.HasPrefix(name, start))
	}) && !slices.Contains(s.unknown, followed+name)
}

// mayHaveComputed is that for the present transaction too.
func (s *Session) mayHaveComputed(name string) bool {
	w := s.w
	starts := w.doubts.starts
	return s.computedEarlier(name) || len(starts) > 0 && (name == reuse.AnyName || outline.StartsAny(name, starts) && w.delta.Fate(name) == session.Unnoted)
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
	s.unknown = outline.SortedUnion(entries, slices.DeleteFunc(s.unknown, func(entry string) bool {
		name, is := strings.CutPrefix(entry, followed)
		return is && outline.StartsAny(name, starts)
	}))
}

// foreignNames returns the names that the backend has only from other sessions.
func (s *Session) foreignNames() []string {
	if k := &s.w.doubts; len(k.starts) > 0 {
		return k.foreign
	}
	var names []string
	for name := range s.backend.reuse.Defined() {
		if name == reuse.AnyName || s.lacks(name) || s.isUnknown(name) && !s.settings.Has(name) {
			names = append(names, name)
		}
	}
	return names
}

// checkComputed sees to it that such a read has a backend that the session can keep.
func (s *Session) checkComputed(stmts []effects.Statement, bind []byte) step {
	if s.backendKnowsBest() || bind != nil && len(bind) == 0 {
		return step{}
	}
	var earlier []string
	for _, entry := range s.unknown {
		if start, computed := strings.CutSuffix(entry, anyRest); computed {
			earlier = append(earlier, start)
		}
	}
	starts := slices.Clip(s.w.doubts.starts)
	for i := range stmts {
		if outline.ReadsComputed(&stmts[i], earlier) {
			return refuseWith(errBothComputed)
		}
		if starts = append(starts, stmts[i].Makes...); !outline.ReadsComputed(&stmts[i], starts) {
			continue
		}
		switch foreign := s.foreignNames(); {
		case earlier != nil, foreign != nil && (!s.movable() || s.w.hadError):
			return refuseWith(errBothComputed)
		case foreign != nil:
			return restartWith(reuse.Needs{Unset: append(foreign, reuse.AnyName)})
		case !s.mayPin():
			return waitUntil(forPin)
		}
	}
	return step{}
}

var errBothComputed = failure.Explained(failure.New(failure.CodeNotRunnable, "cannot tell whether a setting with a computed name is unset or empty"),
	"The session has also set settings by computed names, on a server connection that it shared with others.",
	"Read it within nullif(..., ''), or give either name as a constant or a bound value.")

// noteComputedReads pins the session for such a read.
func (s *Session) noteComputedReads(st *effects.Statement) {
	if w := s.w; len(w.doubts.starts) > 0 && outline.ReadsComputed(st, w.doubts.starts) {
		w.blind = true
	}
}
