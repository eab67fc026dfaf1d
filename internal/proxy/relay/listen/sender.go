package listen

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"strconv"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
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

// Signature is how far a transaction has got with those two.
type Signature uint8

const (
	unsigned Signature = iota
	signedOn
	signedOffWithin
)

// Sign sends the first. A query would take the snapshot, so NOTIFY does it while the client could still choose an isolation level.
func (s *Signature) Sign(to exchange.Sender, pid uint32, mayQuery bool) {
	if *s = signedOn; mayQuery {
		to.Run(sqlSign, exchange.Support, strconv.AppendUint(nil, uint64(pid), 10))
	} else {
		to.Run(to.Command(fmt.Appendf(nil, `NOTIFY "%s", '%d'`, probe.SenderChannel, pid)), exchange.Support)
	}
}

// Begun reports whether the transaction has been signed.
func (s *Signature) Begun() bool { return *s != unsigned }

// SignOff sends the last, ahead of the commit. record is that of the transaction's Copies, or nil.
func (s *Signature) SignOff(to exchange.Sender, record []byte) {
	if *s = signedOffWithin; record != nil {
		to.Run(sqlSignOffWithRecord, exchange.Closing, record)
	} else {
		to.Run(sqlSignOff, exchange.Closing)
	}
}

// PutOff says that the last must follow the commit, whose own triggers may notify.
func (s *Signature) PutOff() { *s = signedOn }

// SignOffAfter follows a commit that could not have the last within it, before another session has the backend.
// It gives no xid, since nothing waits for the standbys to have its own commit.
func (s *Signature) SignOffAfter(to exchange.Sender, commit *replay.Commit) {
	if *s == signedOn && (!commit.Failed() || commit.ByItself()) {
		to.Run(sqlSignOffAfter, exchange.Epilogue)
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

// Named is a notification that has come to a session's own backend, as the client is to get it. It is nil if it is the proxy's own.
func Named(msg []byte, backend, session uint32) []byte { return (&sender{backend, session}).named(msg) }
