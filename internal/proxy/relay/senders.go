package relay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A notification names the backend that sent it. A transaction's notifications arrive together and in
// order, so the proxy puts them between two of its own, of which the first has the session's PID.
// That makes the commit take the server's one lock for notifying. So it is not done for a trigger or
// function that only may notify, unless the session listens, and could take its own for another's.

var sqlSign, sqlSignOff = session.Own(probe.Sign, exchange.OIDText), session.Own(probe.SignOff)

var sqlSignOffWithRecord = session.Own(probe.SignOffWithRecord, exchange.OIDText)

var sqlSignOffAfter = session.Own(`NOTIFY "` + probe.SenderChannel + `"`)

// signature is how far a transaction has got with those two.
type signature uint8

const (
	unsigned signature = iota
	signedOn
	signedOffWithin
)

// signNotifications comes before each statement that may notify, since a savepoint can undo it. The server drops repeats.
// A query would take the snapshot, so NOTIFY does it while the client could still choose an isolation level.
func (s *Session) signNotifications(stmts []effects.Statement) {
	if s.class.db.analyzer.Builtin() {
		return
	}
	w, pid := s.w, strconv.AppendUint(nil, uint64(s.key.PID), 10)
	lone := !w.inBlock() && w.Script.Active() && len(w.Script.Query().Statements) == 1 && !effects.AnyOf(stmts, effects.Unparsed)
	if w.signed = signedOn; w.snapshotTaken || lone || effects.TakesSnapshot(&stmts[0]) {
		s.run(sqlSign, exchange.Support, pid)
	} else {
		s.run(s.r.control(fmt.Appendf(nil, `NOTIFY "%s", '%s'`, probe.SenderChannel, pid)), exchange.Support)
	}
}

// endNotifications comes before the commit.
func (s *Session) endNotifications() {
	if s.w.signed == unsigned {
		return
	}
	if s.w.leavesDeferred() && s.w.holdings.unsure&control.NoNotification != 0 {
		s.w.signed = signedOn // the commit's own triggers may notify
		return
	}
	if s.w.flags&effects.Deferred != 0 && !s.w.leavesDeferred() {
		s.run(sqlFireDeferred, exchange.Closing)
	}
	if record := s.copiesRecord(); record != nil {
		s.run(sqlSignOffWithRecord, exchange.Closing, record)
	} else {
		s.run(sqlSignOff, exchange.Closing)
	}
	s.w.signed = signedOffWithin
	s.w.holdings.unsure |= control.NoNotification // a claim must find each commit that its hub may have heard of
}

// endNotificationsAfter follows a commit that could not have that last, before another session has the backend.
// It gives no xid, since nothing waits for the standbys to have its own commit.
func (s *Session) endNotificationsAfter() {
	if w := s.w; w.signed == signedOn && (!w.commit.Failed() || w.commit.ByItself()) {
		s.run(sqlSignOffAfter, exchange.Epilogue)
	}
}

// sender is the transaction whose notifications a hub is receiving.
type sender struct{ backend, session uint32 }

// signedOff returns the xid of the transaction whose notifications this one ends, or zero.
func signedOff(msg []byte) uint32 {
	body := wire.Body(msg)
	if body.Int32(); string(body.String()) != probe.SenderChannel {
		return 0
	}
	_, digits, _ := bytes.Cut(body.String(), []byte(probe.SignOffPrefix))
	xid, _ := strconv.ParseUint(string(digits), 10, 64)
	return uint32(xid)
}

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
