package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/session"
)

// A client is told of the values that its own connection would have reported, whichever backends have served it.

// noteParameters arranges to tell the client of reported values that have changed.
func (s *Session) noteParameters() {
	w, b := s.w, s.backend
	switch w.params = nil; {
	case s.told != nil && s.told.Hash == b.reportedHash:
	case w.borrower != nil:
		w.params = s.borrowedParameters()
	default:
		w.params = b.parameters()
	}
	for _, st := range w.toRevise {
		st.Parsed = s.reported()
	}
	w.unreported, w.toRevise = false, nil
}

// parameters returns what the backend has reported, as a value that sessions share.
func (b *Backend) parameters() *session.Parameters {
	const maxShared = 4096
	if shared := b.r.reported[b.reportedHash]; shared != nil {
		return shared
	}
	return remember(b.r.reported, maxShared, b.reportedHash, session.NewParameters(&b.reported))
}

// inferParameters works out what the backend would have reported after its commit.
func (s *Session) inferParameters() {
	w := s.w
	if slices.Contains(w.changes, change{kind: resetAll}) {
		w.params = s.greeted
	} else if w.unreadSetting() != "" {
		w.params = cmp.Or(s.told, w.params) // the session is ending, and must not be told an older value
	}
	w.params = w.params.With(func(name string) *string {
		if w.changed(assigned, name) && !w.masked(name) {
			return w.values[name]
		}
		return nil
	})
}
