package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/reported"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A driver may tidy its session after a write has committed, and raise an error of that request as the write's own.
// The application would take "nothing took effect" at its word. So such a request can do without a server.

// onlyResets reports whether the Query with which a pool takes a connection back is all of the transaction, and the client has had no reply to it.
func (w *work) onlyResets() bool {
	return !w.checkpoint.HasBlock() && !w.journal.Told() && w.checkpoint.Script.IsPoolReset()
}

// resetsInPlaceOf runs it, rather than refuse it for want of a server, and reports whether it has.
func (s *Session) resetsInPlaceOf(e *wire.Error) bool {
	w := s.w
	if !failure.LacksServer(e) || s.pin != 0 || s.locks.Any() || s.doom.Cause() != nil {
		return false
	}
	s.cursors.Drop(&s.r.cursors)
	s.listening.Stop()
	settings, params := reported.ResetAll(&s.settings, &s.startup, s.reported(), s.greeted)
	w.params = params
	s.customs().ResetTo(settings)
	script.AnswerPoolReset(&w.out)
	w.Script.Stop()
	return true
}

// deallocatesAlone reports whether a statement is a DEALLOCATE that is all of its transaction, as psycopg's is when
// its cache is full. It is asked at the statement's Parse, Bind or Execute, and looks on to the Sync.
func (w *work) deallocatesAlone(kind effects.Kind) bool {
	return (kind == effects.Deallocate || kind == effects.DeallocateAll) && !w.started && !w.HasBlock() && frontend.IsLastBeforeSync(w.unread())
}
