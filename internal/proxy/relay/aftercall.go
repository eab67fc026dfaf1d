package relay

import (
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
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
	s.resetSettings()
	w.out.Add(unlockedNothing)
	for _, tag := range [...]string{"SELECT 1", "CLOSE CURSOR ALL", "UNLISTEN", "RESET"} {
		w.out.Complete(tag)
	}
	w.Script.Stop()
	return true
}

var unlockedNothing = func() []byte {
	const oidVoid = 2278
	column := pgproto3.FieldDescription{Name: []byte("pg_advisory_unlock_all"), DataTypeOID: oidVoid, DataTypeSize: 4, TypeModifier: -1}
	reply, _ := (&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{column}}).Encode(nil)
	reply, _ = (&pgproto3.DataRow{Values: [][]byte{{}}}).Encode(reply)
	return reply
}()

// resetSettings is RESET ALL, which leaves the session's roles.
func (s *Session) resetSettings() {
	settings, before := s.startup.Only(func(name string) bool { return !session.Identity(name) }), s.reported()
	for name, value := range s.settings.All() {
		if session.Identity(name) {
			settings.Set(name, value)
		}
	}
	s.w.params = before.Restored(s.greeted, func(name string) bool {
		old, had := s.settings.Get(name)
		value, has := settings.Get(name)
		return had != has || old != value
	})
	s.customs().ResetTo(settings)
}

// deallocatesAlone reports whether a statement is a DEALLOCATE that is all of its transaction, as psycopg's is when
// its cache is full. It is asked at the statement's Parse, Bind or Execute, and looks on to the Sync.
func (w *work) deallocatesAlone(kind effects.Kind) bool {
	if kind != effects.Deallocate && kind != effects.DeallocateAll || w.started || w.HasBlock() {
		return false
	}
	rest := []byte{wire.Parse, wire.Bind, wire.Describe, wire.Execute}
	for msg := range wire.Messages(w.unread()) {
		at := slices.Index(rest, msg[0])
		if at < 0 {
			return msg[0] == wire.Sync && len(rest) == 0
		}
		rest = rest[at+1:]
	}
	return false
}
