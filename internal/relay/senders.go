package relay

import (
	"bytes"
	"encoding/binary"
	"strconv"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// A notification names the backend that sent it. A transaction's notifications arrive together and in
// order, so the proxy puts them between two of its own, of which the first has the session's PID.
// That makes the commit take the server's one lock for notifying. So it is not done for a trigger or
// function that only may notify, unless the session listens, and could take its own for another's.

var sqlSign = session.Own(probe.Sign, oidText)

// signNotifications comes before each statement that may notify, since a savepoint can undo it. The server drops repeats.
func (s *Session) signNotifications() {
	if !s.class.db.analyzer.Builtin() {
		s.w.signed = true
		s.run(sqlSign, support, strconv.AppendUint(nil, uint64(s.key.PID), 10))
	}
}

// endNotifications comes before the commit.
func (s *Session) endNotifications() {
	if !s.w.signed {
		return
	}
	if s.w.flags&effects.Deferred != 0 {
		s.run(sqlFireDeferred, closing)
	}
	s.run(sqlSign, closing, []byte{})
}

// sender is the transaction whose notifications a hub is receiving.
type sender struct{ backend, session uint32 }

// named returns a notification with its session's PID, or nil if it is the proxy's own.
func (from *sender) named(msg []byte) []byte {
	body := wire.Body(msg)
	backend := uint32(body.Int32())
	if string(body.String()) == probe.SenderChannel {
		pid, _ := strconv.ParseUint(string(body.String()), 10, 32) // the last has none
		*from = sender{backend, uint32(pid)}
		return nil
	}
	if from.backend != backend || from.session == 0 {
		*from = sender{}
		return msg
	}
	msg = bytes.Clone(msg)
	binary.BigEndian.PutUint32(msg[wire.HeaderSize:], from.session)
	return msg
}
