package relay

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// pipe is one end of a connection as the relay sees it.
type pipe struct {
	out          []byte // written by the relay
	paused       bool
	eof, aborted bool
	watch        func([]byte) // sees each write, if set
	record       func([]byte) // the same, for the digest
}

func (p *pipe) Write(b []byte) {
	if p.watch != nil {
		p.watch(b)
	}
	if p.record != nil {
		p.record(b)
	}
	if !p.eof {
		p.out = append(p.out, b...)
	}
}
func (p *pipe) Lend(b []byte) { p.Write(b) }
func (p *pipe) Buffered() int { return 0 }
func (p *pipe) Pause()        { p.paused = true }
func (p *pipe) Resume()       { p.paused = false }
func (p *pipe) CloseWrite()   { p.eof = true }
func (p *pipe) Close()        { p.eof = true }
func (p *pipe) Abort()        { p.eof, p.aborted = true, true }

// next takes one whole message, or returns nil.
func (p *pipe) next() []byte {
	n := wire.Size(p.out)
	if n <= 0 || n > len(p.out) {
		return nil
	}
	msg := bytes.Clone(p.out[:n])
	p.out = p.out[n:]
	return msg
}

// server models a PostgreSQL backend: the protocol's rules for transactions,
// errors and flushing, one table of inserted texts, and settings.
type server struct {
	pipe
	world   *simulation
	backend *Backend
	id      control.Backend
	node    string
	standby bool
	dead    bool // it runs nothing more
	closed  bool // the relay has been told

	effort

	kept, flushed []byte // replies
	status        byte
	skipping      bool
	timedOut      bool // after its last look for interrupts, so that the next message fails
	statements    map[string]string
	portals       map[string]bound
	rows          []string // inserted by the open transaction
	token         string
	xid           uint64
	logged, async bool // by the open transaction's marker
	settings      map[string]string
	changed       map[string]string // by the open transaction
	local         map[string]string // until its end
}

type bound struct {
	text string
	args [][]byte
}

func (s *server) say(msg pgproto3.BackendMessage) { s.kept, _ = msg.Encode(s.kept) }

func (s *server) flush() {
	if !s.dead {
		s.flushed, s.kept = append(s.flushed, s.kept...), nil
	}
}

// terminate is pg_terminate_backend. The replies that it has kept go out ahead of the FATAL.
func (s *server) terminate() {
	s.kept = failure.Shutdown.Append(s.kept)
	s.flush()
	s.dead = true
}

// step handles one message, and reports whether there was one.
func (s *server) step() bool {
	if s.waitsForRow() || s.takesTime() {
		return false
	}
	msg := s.next()
	if msg == nil || s.dead {
		s.dead = s.dead || s.eof
		return false
	}
	body := wire.Body(msg)
	switch kind := msg[0]; {
	case kind == wire.Terminate:
		s.dead = true
	case kind == wire.Sync:
		s.skipping = false
		s.ready()
	case s.skipping:
	case s.timedOut:
		s.timedOut, s.skipping = false, true
		s.fail(failure.CodeCanceled)
	case kind == wire.Flush:
		s.flush()
	case kind == wire.Query, kind == wire.FunctionCall:
		for text := range strings.SplitSeq(string(body.String()), ";") {
			if !s.execute(bound{text: text}) {
				break
			}
		}
		s.ready()
	default:
		s.skipping = !s.extended(kind, &body)
	}
	return true
}

// runUntil handles messages ahead of the simulation, and stops at a chosen one.
func (s *server) runUntil(there func() bool) {
	for !there() {
		if !s.step() {
			s.world.t.Fatal("the backend has run out of messages")
		}
	}
}

// waitsForRow reports whether the next message is a Query for the one row that
// can be locked, while another backend has it.
func (s *server) waitsForRow() bool {
	holder := s.world.rowHolder
	next := func(text string) bool { return bytes.HasPrefix(s.out, encode(&pgproto3.Query{String: text})) }
	return holder != nil && holder != s && !holder.dead && !s.eof && (next(lockRow) || next(awaitLock))
}

func (s *server) extended(kind byte, body *wire.Reader) bool {
	switch kind {
	case wire.Parse:
		name := string(body.String())
		s.statements[name] = string(body.String())
		s.say(&pgproto3.ParseComplete{})
	case wire.Bind:
		var m pgproto3.Bind
		if m.Decode(body.Rest) != nil {
			return s.fail("08P01")
		}
		text, ok := s.statements[m.PreparedStatement]
		if !ok {
			return s.fail("26000")
		}
		s.portals[m.DestinationPortal] = bound{text, m.Parameters}
		s.say(&pgproto3.BindComplete{})
	case wire.Describe:
		if body.Byte() == 'S' {
			if _, ok := s.statements[string(body.String())]; !ok {
				return s.fail("26000")
			}
			s.say(&pgproto3.ParameterDescription{})
		}
		s.say(&pgproto3.NoData{})
	case wire.Execute:
		portal, ok := s.portals[string(body.String())]
		return ok && s.execute(portal) || !ok && s.fail("34000")
	case wire.Close:
		if body.Byte() == 'S' {
			delete(s.statements, string(body.String()))
		}
		s.say(&pgproto3.CloseComplete{})
	}
	return true
}

func (s *server) fail(code string) bool { return s.failWith(code, "refused") }

func (s *server) failWith(code, message string) bool {
	s.say(&pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: code, Message: message})
	s.flush()
	if s.status == wire.Idle {
		s.end(false)
	} else {
		s.status = wire.Failed
	}
	return false
}

func (s *server) end(commit bool) {
	if commit {
		for _, row := range s.rows {
			s.world.rows[row]++
			s.world.checkUninterrupted(row)
		}
		for name, value := range s.changed {
			s.settings[name] = value
		}
		s.world.markers[s.token] = true
		cutShort := s.token != "" && !s.async && s.world.random.Float64() < s.world.commitTrouble
		if s.logCommit(cutShort); cutShort {
			s.say(&pgproto3.NoticeResponse{Severity: "WARNING", Code: failure.CodeWarning, Routine: "SyncRepWaitForLSN"})
		}
		if len(s.rows) > 0 && s.world.random.Float64() < s.world.crashAtCommit {
			s.world.crash()
		}
	}
	if s.world.rowHolder == s {
		s.world.rowHolder = nil
	}
	s.rows, s.token, s.changed, s.status = nil, "", map[string]string{}, wire.Idle
	s.logged, s.async, s.xid = false, false, 0
	clear(s.local)
}

func (s *server) ready() {
	if s.status == wire.Idle && !s.failsAtCommit() {
		s.end(true)
	}
	s.say(&pgproto3.ReadyForQuery{TxStatus: s.status})
	s.flush()
}

func (s *server) setting(name string) []byte {
	if value, ok := s.local[name]; ok {
		return []byte(value)
	}
	if value, ok := s.changed[name]; ok {
		return []byte(value)
	}
	return []byte(s.settings[name])
}

func (s *server) execute(p bound) bool {
	text := strings.TrimSpace(p.text)
	verb, _, _ := strings.Cut(strings.ToUpper(text), " ")
	row := func(value []byte) { s.say(&pgproto3.DataRow{Values: [][]byte{value}}) }
	if s.world.ahead[s.node] && !s.eof && !s.closed { // what was sent before the epoch is never read
		s.world.t.Errorf("a standby that is ahead of the fork was sent %q", text)
	}
	switch {
	case strings.HasPrefix(text, "rollback to"):
		s.status = wire.InBlock
	case text == strings.TrimSpace(longMistake):
		s.say(&pgproto3.ErrorResponse{Severity: "ERROR", SeverityUnlocalized: "ERROR", Code: "42601", Position: 1})
		s.status = wire.Failed
		return false
	case verb == "COMMIT" && s.failsAtCommit():
		return false
	case verb == "COMMIT" && s.overruns(s.world.stalls):
		return s.failWith(failure.CodeCanceled, overrun)
	case verb == "COMMIT", verb == "ROLLBACK":
		s.timedOut = len(s.rows) > 0 && s.world.lateTimeouts
		s.end(verb == "COMMIT" && s.status != wire.Failed)
	case s.status == wire.Failed:
		return s.fail("25P02")
	case verb == "BEGIN":
		s.status = wire.InBlock
	case strings.Contains(text, "1/0"):
		return s.fail("22012")
	case strings.Contains(text, probe.SequenceSetting) && strings.HasSuffix(text, "as lost"):
		return s.failWith("22P02", session.Lost)
	case text == readTenant && s.world.slowReads > 0:
		s.world.slowReads--
		return s.fail(failure.CodeCanceled)
	case verb == "INSERT" && s.standby:
		s.world.t.Errorf("a standby was sent %q", text)
	case text == probe.LimitTime && s.world.ownTimeout:
	case text == probe.LimitTime:
		s.local["statement_timeout"] = "100"
		row(nil)
	case probe.FactsIn(text)&(probe.XID|probe.XIDIfAssigned) != 0:
		if probe.FactsIn(text)&probe.Isolation != 0 {
			s.say(&pgproto3.DataRow{Values: [][]byte{[]byte("read committed"), s.assignXID()}})
		} else {
			row(s.assignXID())
		}
	case text == probe.SchemaCheck:
		row([]byte{0})
	case text == probe.LiftLimit:
		delete(s.local, "statement_timeout")
	case verb == "INSERT" && s.overruns(s.world.overruns):
		return s.failWith(failure.CodeCanceled, overrun)
	case verb == "INSERT" && s.world.ownTimeout:
		s.world.timeouts++
		return s.fail(failure.CodeCanceled)
	case verb == "INSERT":
		s.rows = append(s.rows, text)
		s.world.noteWrite(text)
	case text == copyRows:
		s.say(&pgproto3.CopyInResponse{})
		s.flush()
		return true
	case text == lockRow:
		s.world.rowHolder = s
	case verb == "PREPARE":
		s.statements[strings.Fields(text)[1]] = text
	case verb == "SET":
		var name, value string
		_, _ = fmt.Sscanf(text, "set %s = %s", &name, &value)
		s.changed[name] = value
	case s.mark(p):
		if len(p.args) > 0 && s.world.random.Float64() < s.world.commitTrouble {
			return s.fail(failure.CodeCanceled) // as statement_timeout may
		}
	case s.tell(text):
		return text != tellByError
	case strings.HasPrefix(text, probe.Set(1, true)) && s.world.slowSets > 0:
		s.world.slowSets--
		return s.fail(failure.CodeCanceled)
	case strings.HasPrefix(text, probe.Set(1, true)):
		for i := 1; i < len(p.args); i += 2 {
			into := s.changed
			if p.args[0][0] != 0 {
				into = s.local
			}
			into[string(p.args[i])] = string(p.args[i+1])
		}
	case text == string(setbatch.SQLGet(1).Text):
		row(s.setting(string(p.args[0])))
	case text == readTenant:
		row(s.setting("app.tenant"))
	case text == readWarns:
		s.say(&pgproto3.NoticeResponse{Severity: "WARNING", Code: failure.CodeWarning})
	case text == readClock:
		row([]byte(s.world.now.String()))
	case text == probe.Position && s.world.probesRefused:
		return s.fail("42501")
	case text == probe.Position:
		s.say(s.world.position())
	case text == probe.Notifying:
		s.say(&pgproto3.DataRow{Values: [][]byte{[]byte("1"), []byte("f")}})
	case text == readCount:
		row(fmt.Append(nil, s.commitsShown()))
	case text == readCounts:
		for range 3 {
			row(fmt.Appendf(nil, "%0*d", pacing.HoldBack*2/3, s.commitsShown()))
		}
	case text == readMany:
		for range 3 {
			row(bytes.Repeat([]byte{'x'}, pacing.HoldBack*2/3))
		}
	}
	s.say(&pgproto3.CommandComplete{CommandTag: []byte(verb)})
	return true
}

// overruns reports, with that chance, that the statement passes the time limit of a stack, if it has one.
func (s *server) overruns(chance float64) bool {
	return s.local["statement_timeout"] != "" && s.world.random.Float64() < chance
}

// lockRow keeps other backends' lockRow waiting until its transaction ends.
const lockRow = "update t set n = 1"

// awaitLock waits for that row's holder too.
const awaitLock = "select pg_advisory_lock(1)"

// copyRows asks for data, and takes none.
const copyRows = "copy t from stdin"

// overrun is an error that no client may see.
const overrun = "past the time limit of a stack"

// longMistake is a syntax error that overflows a journal.
var longMistake = "insrt" + strings.Repeat(" ", 1<<12)

// The reads that the model answers.
const (
	readTenant = "select current_setting('app.tenant')"
	readClock  = "select clock_timestamp()" // which no replay can match
	readCount  = "select count(*) from t"
	readCounts = "select n from t" // readCount, in rows too large to hold
	readWarns  = "select pi()"
	readMany   = "select * from t"
)
