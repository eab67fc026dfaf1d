// Package session speaks PostgreSQL's protocol to one client of the built-in
// database, and keeps its transaction state, statements and portals.
package session

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/settings"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

const (
	maxMessage = 1 << 30
	// bufferSize is how much output gathers before it is sent unasked, as in PostgreSQL.
	bufferSize = 8 << 10
)

// Session is one client's connection. Run owns it; the other exported methods
// may be called from anywhere.
type Session struct {
	Key     control.CancelKey
	Started time.Time

	client  *login.Client
	sql     *query.Context
	in      *bufio.Reader
	message bytes.Buffer
	out     []byte

	phase      phase
	severalRun bool // the statements of one Query are running as one transaction
	executed   bool // a statement has run in this transaction
	savepoints []savepoint
	skipping   bool // an extended message has failed, and Sync has not come
	statements map[string]*statement
	portals    map[string]*portal
	parsed     map[string][]*pg.RawStmt
	deadline   bool // an idle timeout is running

	reported        map[string]string
	reportedChanges int
	reportedPrimary bool
	application     atomic.Pointer[string]
	state           atomic.Uint32 // the last ReadyForQuery's status, or 0 while a request runs
}

// New makes the session of a client that has been authenticated.
func New(client *login.Client, key control.CancelKey, db *store.Store, host query.Host) *Session {
	s := &Session{
		Key: key, Started: time.Now(), client: client, in: bufio.NewReaderSize(client.Conn, 2*bufferSize),
		statements: map[string]*statement{}, portals: map[string]*portal{}, parsed: map[string][]*pg.RawStmt{}, reported: map[string]string{},
	}
	_, port, _ := net.SplitHostPort(client.Conn.LocalAddr().String())
	txn, given := db.Attach(key.PID), map[string]string{"session_authorization": client.User, "port": port}
	s.sql = &query.Context{
		Host: host, Store: db, Txn: txn, Settings: settings.New(db, txn, given, func() bool { return len(s.savepoints) > 0 }),
		User: client.User, Database: client.Database, Notify: s.notify,
	}
	s.application.Store(new(""))
	return s
}

// Cancel interrupts the running statement, unless it is committing.
func (s *Session) Cancel() {
	s.sql.Txn.Interrupt(sqlerr.New("57014", "canceling statement due to user request"))
}

// Terminate makes Run return. A commit that has been logged first waits for its quorum.
func (s *Session) Terminate() {
	const farewell = 100 * time.Millisecond
	s.sql.Txn.Interrupt(fatal("57P01", "terminating connection due to administrator command"))
	s.client.Conn.SetReadDeadline(time.Now())
	s.client.Conn.SetWriteDeadline(time.Now().Add(farewell))
}

// Activity describes the session for pg_stat_activity.
func (s *Session) Activity() query.Activity {
	states := map[uint32]string{0: "active", wire.Idle: "idle", wire.InBlock: "idle in transaction", wire.Failed: "idle in transaction (aborted)"}
	return query.Activity{PID: s.Key.PID, User: s.client.User, Database: s.client.Database, Application: *s.application.Load(), State: states[s.state.Load()], Started: s.Started}
}

func fatal(code, message string) *wire.Error {
	return &wire.Error{Severity: wire.SeverityFatal, Code: code, Message: message}
}

// errLeft ends a session whose client has gone, or has said that it is going.
var errLeft = fatal("08006", "connection to client lost")

// Run serves the client until either side ends the session. It rolls back what is open.
func (s *Session) Run() {
	defer s.sql.Txn.Detach()
	err := sqlerr.Catch(s.greet)
	for err == nil {
		var kind byte
		err = sqlerr.Catch(func() {
			for {
				message := s.read()
				kind = message[0]
				s.handle(message)
			}
		})
		if failure := err; failure.Severity != wire.SeverityFatal {
			err = sqlerr.Catch(func() { s.fail(failure, kind) })
		}
	}
	if err != errLeft {
		_, _ = s.client.Conn.Write((&wire.Error{Severity: wire.SeverityFatal, Code: err.Code, Message: err.Message}).Append(s.out))
	}
}

func (s *Session) greet() {
	for _, setting := range s.client.Settings {
		s.sql.Settings.Start(setting.Name, setting.Value)
	}
	s.report()
	start := len(s.out)
	s.out = binary.BigEndian.AppendUint64(wire.Begin(s.out, wire.BackendKeyData), uint64(s.Key.PID)<<32|uint64(s.Key.Secret))
	s.out = wire.End(s.out, start)
	s.ready()
}

// fail reports the error of a message, and fails or ends the transaction.
func (s *Session) fail(err *wire.Error, kind byte) {
	s.abort()
	s.out = err.Append(s.out)
	if kind == wire.Query || kind == wire.Sync || kind == wire.FunctionCall {
		s.ready()
		return
	}
	s.skipping = true
	s.flush()
}

func (s *Session) handle(message []byte) {
	kind, body := message[0], wire.Body(message)
	if kind == wire.Terminate {
		panic(errLeft)
	} else if !strings.Contains("QPBDECHSFdcf", string(rune(kind))) {
		panic(fatal("08P01", "invalid frontend message type"))
	} else if s.skipping && kind != wire.Sync {
		return
	}
	s.state.Store(0)
	s.sql.Txn.ForgetInterrupt() // a cancel that finds no statement does nothing
	s.sql.Txn.CheckInterrupt()
	switch kind {
	case wire.Query:
		s.query(&body)
	case wire.Parse:
		s.parse(&body)
	case wire.Bind:
		s.bind(&body)
	case wire.Describe:
		s.describe(&body)
	case wire.Execute:
		s.execute(&body)
	case wire.Close:
		s.close(&body)
	case wire.Flush:
		s.flush()
	case wire.Sync:
		s.skipping = false
		s.commitImplicit()
		s.ready()
	case wire.FunctionCall:
		panic(sqlerr.Unsupported("the function call message"))
	}
}

// read returns the next whole message, which is lent until the following call.
func (s *Session) read() []byte {
	header, err := s.in.Peek(wire.HeaderSize)
	s.checkRead(err)
	if s.deadline {
		s.setDeadline(0)
	}
	size := wire.Size(header)
	if size < 0 || size > maxMessage {
		panic(fatal("08P01", "invalid message length"))
	}
	if size <= s.in.Size() {
		message, err := s.in.Peek(size)
		s.checkRead(err)
		_, _ = s.in.Discard(size)
		return message
	}
	s.message = bytes.Buffer{}
	_, err = io.CopyN(&s.message, s.in, int64(size))
	s.checkRead(err)
	return s.message.Bytes()
}

func (s *Session) checkRead(err error) {
	if err == nil {
		return
	}
	s.sql.Txn.ForgetInterrupt()
	s.sql.Txn.CheckInterrupt()
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		panic(errLeft)
	} else if s.phase == idle {
		panic(fatal("57P05", "terminating connection due to idle-session timeout"))
	}
	panic(fatal("25P03", "terminating connection due to idle-in-transaction timeout"))
}

func (s *Session) setDeadline(after time.Duration) {
	var at time.Time
	if s.deadline = after > 0; s.deadline {
		at = time.Now().Add(after)
	}
	s.client.Conn.SetReadDeadline(at)
	s.sql.Txn.ForgetInterrupt()
	s.sql.Txn.CheckInterrupt() // in case this has overwritten the deadline of Terminate
}

func (s *Session) flush() {
	if len(s.out) == 0 {
		return
	}
	if _, err := s.client.Conn.Write(s.out); err != nil {
		panic(errLeft)
	}
	if s.out = s.out[:0]; cap(s.out) > 8*bufferSize {
		s.out = nil
	}
}

// send adds a message that has no body.
func (s *Session) send(kind byte) { s.out = wire.Begin(s.out, kind) }

func (s *Session) notify(severity, code, message string) {
	rank := func(level string) int { return slices.Index(settings.MessageLevels, strings.ToLower(level)) }
	if rank(severity) >= rank(s.sql.Settings.MinMessages) {
		start := len(s.out)
		s.out = (&wire.Error{Severity: severity, Code: code, Message: message}).Append(s.out)
		s.out[start] = wire.NoticeResponse
		s.flush()
	}
}

// report sends the reported settings that have changed.
func (s *Session) report() {
	changes, primary := s.sql.Settings.Changes, s.sql.Store.Writable()
	if changes == s.reportedChanges && primary == s.reportedPrimary {
		return
	}
	s.reportedChanges, s.reportedPrimary = changes, primary
	for _, name := range settings.Reported {
		text := s.sql.Settings.Get(name)
		if last, ok := s.reported[name]; !ok || last != text {
			s.reported[name], s.out = text, wire.AppendText(s.out, wire.ParameterStatus, name, text)
			s.application.Store(new(s.reported["application_name"]))
		}
	}
}

func (s *Session) ready() {
	s.report()
	status, timeout := byte(wire.InBlock), s.sql.Settings.IdleInTransactionTimeout
	switch s.phase {
	case idle:
		status, timeout = wire.Idle, s.sql.Settings.IdleTimeout
	case failed:
		status = wire.Failed
	}
	s.state.Store(uint32(status))
	s.out = wire.AppendReady(s.out, status)
	if s.flush(); timeout > 0 {
		s.setDeadline(timeout)
	}
}

// copyIn reads the data of a COPY from the client's messages.
type copyIn struct {
	session *Session
	rest    []byte
	done    bool
}

func (s *Session) openCopy(inBinary bool, columns int) io.Reader {
	var format uint16
	if inBinary {
		format = 1
	}
	start := len(s.out)
	s.out = binary.BigEndian.AppendUint16(append(wire.Begin(s.out, wire.CopyInResponse), byte(format)), uint16(columns))
	for range columns {
		s.out = binary.BigEndian.AppendUint16(s.out, format)
	}
	s.out = wire.End(s.out, start)
	s.flush()
	return &copyIn{session: s}
}

func (c *copyIn) Read(p []byte) (int, error) {
	for len(c.rest) == 0 {
		if c.done {
			return 0, io.EOF
		}
		message := c.session.read()
		switch body := wire.Body(message); message[0] {
		case wire.CopyData:
			c.rest = body.Rest
		case wire.CopyDone:
			c.done = true
		case wire.CopyFail:
			sqlerr.Raise("57014", "COPY from stdin failed: %s", body.String())
		case wire.Flush, wire.Sync:
		default:
			c.session.out = sqlerr.New("08P01", "unexpected message type 0x%02X during COPY from stdin", message[0]).Append(c.session.out)
			panic(fatal("08P01", "terminating connection because protocol synchronization was lost"))
		}
	}
	n := copy(p, c.rest)
	c.rest = c.rest[n:]
	return n, nil
}
