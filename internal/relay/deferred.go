package relay

import (
	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
)

// The marker settles how a commit waits for the standbys, so no code of the
// client's should run after it. Deferred triggers are therefore fired ahead of it.
// They also have the client's lock_timeout there, and can be cancelled.

var sqlLongCommit = session.Own(probe.LongCommit)

// mayDefer reports whether the commit may have triggers to run. The catalog
// does not show those that the transaction itself has made.
func (w *work) mayDefer() bool { return w.flags&(effects.Deferred|effects.Opaque|effects.Schema) != 0 }

// fireDeferred runs them as a commit would, which is without a statement_timeout. It reports whether it has opened a block.
func (s *Session) fireDeferred() (opened bool) {
	if opened = !s.w.block && !s.w.wrapped; opened {
		s.run(sqlBegin, closing) // or the server would log a warning for each of the two
	}
	s.run(sqlLiftLimit, closing)
	s.run(sqlFireDeferred, closing)
	return opened
}

// excuseLongCommit comes ahead of the marker if the commit may first have to run a WITH HOLD cursor to its end.
func (s *Session) excuseLongCommit() {
	const cursor = effects.Acquires | effects.ForceMarker
	if s.w.flags&cursor == cursor {
		s.run(sqlLongCommit, closing)
	}
}
