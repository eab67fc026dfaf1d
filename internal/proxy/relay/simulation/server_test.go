package simulation

import (
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// routine is code that waits, and runs only when the world resumes it.
type routine struct {
	resume func() (func() bool, bool)
	stop   func()
	yield  func(func() bool) bool
	until  func() bool
	done   bool
}

type stopped struct{}

func (r *routine) start(body func()) {
	r.until = func() bool { return true }
	r.resume, r.stop = iter.Pull(func(yield func(func() bool) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (stopped{}) {
				panic(cause)
			}
		}()
		r.yield = yield
		body()
	})
}

func (r *routine) await(until func() bool) {
	if !r.yield(until) {
		panic(stopped{})
	}
}

// step reports whether the routine could run.
func (r *routine) step() bool {
	if r.done || !r.until() {
		return false
	}
	var more bool
	r.until, more = r.resume()
	r.done = !more
	return true
}

// server models a PostgreSQL backend. This file has its protocol.
type server struct {
	*link
	routine
	scope
	node  *node
	proxy *proxy
	pid   uint32
	user  string
	dead  bool

	kept       []byte // replies that it has not flushed
	reported   map[string]string
	statements map[string]string
	portals    map[string]portal
	news       []string // notifications that wait for it to be idle

	status        byte
	skipping      bool // to the next Sync
	running       bool // it is not waiting for a message
	sentToStandby bool // its input was, and so stays read-only; a promotion ends such queries
	cancelled     bool
	failsIn       int // messages, for a reason of its own
	work

	checkedAt   int    // see heardOfChange
	failedCheck string // the name under which one last failed
}

type portal struct {
	text string
	args [][]byte
}

func (s *server) parameters() map[string]string {
	name, _ := s.setting("application_name")
	standby := map[bool]string{true: "off", false: "on"}[s.node == s.w.primary]
	return map[string]string{"application_name": name, "in_hot_standby": standby, "client_encoding": "UTF8"}
}

func (s *server) say(msg pgproto3.BackendMessage) { s.kept, _ = msg.Encode(s.kept) }

// flush blocks while the relay does not read.
func (s *server) flush() {
	const window = 128 << 10
	s.send(s.kept)
	if s.kept = s.kept[:0]; len(s.in) > window {
		s.await(func() bool { return len(s.in) <= window || s.hungUp })
	}
}

// receive returns the next message. Without one, the backend ends.
func (s *server) receive() []byte {
	for {
		s.await(func() bool {
			s.running = s.ready()
			s.sentToStandby = s.node != s.w.primary || s.sentToStandby && len(s.out) > 0
			s.cancelled = s.cancelled && s.running
			return s.running || s.ended() || s.idle() && len(s.news) > 0
		})
		switch {
		case s.ready() && s.out[0] != wire.Terminate:
			return s.next()
		case s.ready(), s.ended():
			s.exit()
			panic(stopped{})
		}
		s.sendNews()
	}
}

func (s *server) idle() bool { return s.status == wire.Idle && !s.active }

func (s *server) sendNews() {
	for _, n := range s.news {
		s.say(&pgproto3.NotificationResponse{PID: 1, Channel: channelOf(n), Payload: n})
	}
	s.news = nil
	s.flush()
}

// exit is an orderly end.
func (s *server) exit() {
	s.abort()
	s.dead, s.hungUp, s.eof, s.out = true, true, true, nil
}

// terminate is pg_terminate_backend.
func (s *server) terminate() {
	s.trace("is terminated")
	s.die()
	s.say(&pgproto3.ErrorResponse{Severity: "FATAL", SeverityUnlocalized: "FATAL", Code: "57P01", Message: "by the server"})
	s.send(s.kept)
	s.exit()
	s.w.terminated = true
}

// vanish ends the backend, and the relay does not hear of it for a while.
func (s *server) vanish(until time.Duration) {
	s.trace("vanishes")
	s.die()
	s.abort()
	s.stall(until)
	s.w.when(func() bool { return s.w.now >= until }, func() { s.hungUp = true })
}

// die leaves the log as it is.
func (s *server) die() {
	s.stop()
	s.dead, s.done = true, true
}

func (s *server) serve() {
	for {
		msg := s.receive()
		switch body := wire.Body(msg); {
		case msg[0] == wire.Sync:
			s.skipping = false
			s.endImplicit()
			s.readyForQuery()
		case s.skipping, msg[0] == wire.CopyData, msg[0] == wire.CopyDone, msg[0] == wire.CopyFail:
		case msg[0] == wire.Flush:
			s.flush()
		case msg[0] == wire.Query:
			s.query(string(body.String()))
		default:
			s.active = true
			s.skipping = !s.extended(msg[0], &body)
		}
	}
}

func (s *server) query(text string) {
	delete(s.statements, "")
	texts := slices.DeleteFunc(strings.Split(text, ";"), func(text string) bool { return strings.TrimSpace(text) == "" })
	for i, text := range texts {
		tag, ok := s.execute(portal{text: text})
		if !ok {
			break
		}
		if i == len(texts)-1 {
			s.endImplicit()
		}
		s.complete(tag)
	}
	s.readyForQuery()
}

func (s *server) complete(tag string) {
	if tag == "" {
		s.say(&pgproto3.EmptyQueryResponse{})
	} else {
		s.say(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	}
}

func (s *server) readyForQuery() {
	if s.status == wire.Idle {
		s.sendNews()
	}
	now := s.parameters()
	for _, name := range []string{"application_name", "in_hot_standby"} {
		if now[name] != s.reported[name] {
			s.trace("reports " + now[name])
			s.say(&pgproto3.ParameterStatus{Name: name, Value: now[name]})
		}
	}
	s.reported = now
	s.sentToStandby = s.node != s.w.primary || s.sentToStandby && len(s.out) > 0 // more may come before the flush is over
	s.say(&pgproto3.ReadyForQuery{TxStatus: s.status})
	s.flush()
}

func (s *server) extended(kind byte, body *wire.Reader) bool {
	if s.failsIn--; s.failsIn == 0 && kind != wire.Close {
		return s.fail(outOfMemory)
	}
	switch kind {
	case wire.Parse:
		name, text := string(body.String()), string(body.String())
		if _, taken := s.statements[name]; !s.allows(text) || taken && name != "" && !s.fail("42P05") {
			return false
		}
		s.statements[name] = text
		s.lockTable(text)
		s.say(&pgproto3.ParseComplete{})
	case wire.Bind:
		var m pgproto3.Bind
		if m.Decode(body.Rest) != nil {
			s.w.failf("a malformed Bind")
		}
		text, known := s.statements[m.PreparedStatement]
		_, taken := s.portals[m.DestinationPortal]
		if !known && !s.fail("26000") || !s.allows(text) || taken && m.DestinationPortal != "" && !s.fail("42P03") {
			return false
		}
		s.portals[m.DestinationPortal] = portal{text, m.Parameters}
		s.say(&pgproto3.BindComplete{})
	case wire.Describe:
		if body.Byte() == 'S' {
			if _, known := s.statements[string(body.String())]; !known {
				return s.fail("26000")
			}
			s.say(&pgproto3.ParameterDescription{})
		}
		s.say(&pgproto3.NoData{})
	case wire.Execute:
		name := string(body.String())
		if name == "c" && s.cursor != 0 { // it has more rows than the proxy keeps
			s.say(&pgproto3.PortalSuspended{})
			return true
		}
		p, ok := s.portals[name]
		if !ok {
			return s.fail("34000")
		}
		tag, ok := s.execute(p)
		if ok {
			s.complete(tag)
		}
		return ok
	case wire.Close:
		if body.Byte() == 'S' {
			delete(s.statements, string(body.String()))
		} else {
			delete(s.portals, string(body.String()))
		}
		s.say(&pgproto3.CloseComplete{})
	default:
		s.w.failf("a server was sent the message %c", kind)
	}
	return true
}

// allows fails a statement that cannot follow an error.
func (s *server) allows(text string) bool {
	what := shape(strings.ToLower(strings.TrimSpace(text)))
	return s.status != wire.Failed || slices.Contains([]shape{commit, rollback, rollbackTo, ""}, what) || s.fail("25P02")
}

// fail returns false. The transaction gives up its locks at once, as far back as its last savepoint.
func (s *server) fail(code string) bool {
	s.trace("fails with " + code)
	s.say(&pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: "by the server"})
	switch {
	case s.status == wire.Idle:
		s.abort()
	case len(s.savepoints) > 0:
		s.backToSavepoint()
		s.status = wire.Failed
	default:
		s.abort()
		s.status = wire.Failed
	}
	s.flush()
	return false
}

// wait is for something that a statement needs. A cancel or a timeout fails the statement.
func (s *server) wait(over func() bool) bool {
	began := s.w.now
	interrupted := func() bool {
		return s.cancelled || s.local["statement_timeout"] == "100" && s.w.now-began >= 100*time.Millisecond
	}
	if !over() {
		s.await(func() bool { return over() || interrupted() })
	}
	if interrupted() {
		s.cancelled = false
		return s.fail("57014")
	}
	return true
}

func (s *server) stall(until time.Duration) {
	s.stallsTo, s.w.serverStallsTo = until, max(s.w.serverStallsTo, until)
}

func (s *server) trace(what string) { s.w.trace("%s %s", s.transcript.Name, what) }

func (w *world) server(b control.Backend) *server {
	for _, s := range w.servers {
		if s.pid == b.PID && !s.dead {
			return s
		}
	}
	return nil
}
