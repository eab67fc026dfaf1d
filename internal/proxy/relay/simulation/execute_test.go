package simulation

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/seed"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// work is a backend's open transaction.
type work struct {
	active               bool
	xid                  uint64
	logged               bool // so that its commit waits for the standbys
	barrier              bool
	guarded              bool // it is committing, and takes no signal
	async                bool
	signedOff, notifying bool
	locksTable           bool // it has parsed or run a read of t
	keptID               int  // of the statement that is running
}

func (s *server) assignXID() {
	if s.xid == 0 {
		s.xid = s.w.newXID()
	}
}

func (s *server) log(r record) control.LSN {
	if s.node != s.w.primary {
		s.w.failf("%s has written on a standby", s.transcript.Name)
	}
	s.assignXID()
	s.logged, r.xid = true, s.xid
	return s.w.append(r)
}

func (s *server) endImplicit() {
	if s.status == wire.Idle {
		s.commit()
	}
}

func (s *server) commit() {
	w := s.w
	if s.signedOff { // such commits take turns, under one lock
		s.await(func() bool {
			return !slices.ContainsFunc(w.servers, func(o *server) bool { return o != s && !o.dead && o.notifying })
		})
		s.notifying = true
	}
	if s.xid != 0 {
		t := w.logCommit(s.xid, s.writes, s.barrier)
		s.trace("logs its commit at " + t.at.String())
		if s.guarded = true; s.logged && !s.async {
			w.flushed = w.end()
			s.await(func() bool { return w.safe >= t.at })
		} else if s.logged {
			w.lastAsync = t.at
		}
		w.show(t)
		w.broadcast(t)
		s.signOff()
		w.justCommitted = true
	}
	s.finish(true)
}

func (s *server) abort() {
	if s.xid != 0 {
		s.w.append(record{kind: abortRecord, xid: s.xid})
	}
	s.finish(false)
}

func (s *server) finish(commits bool) {
	s.end(commits)
	s.status, s.work = wire.Idle, work{}
	clear(s.portals)
}

func (s *server) backToSavepoint() {
	wrote := len(s.writes)
	if s.apply(rollbackTo, 0); len(s.writes) < wrote {
		s.w.append(record{kind: abortRecord, xid: s.w.newXID()})
	}
}

func (w *world) broadcast(t *transaction) {
	for _, write := range t.writes {
		for _, s := range w.servers {
			if write.shape == notify && slices.Contains(s.saved.listens, "news") {
				s.news = append(s.news, strconv.Itoa(write.n))
			}
		}
	}
}

func (s *server) row(values ...[]byte) { s.say(&pgproto3.DataRow{Values: values}) }

// execute runs one statement, and returns its tag.
func (s *server) execute(p portal) (tag string, ok bool) {
	text := strings.TrimSpace(p.text)
	tag, _, _ = strings.Cut(strings.ToUpper(text[:min(len(text), 12)]), " ")
	s.active = true
	text, s.keptID = withoutKeptID(text)
	if !s.allows(text) || !s.wait(func() bool { return true }) {
		return "", false
	}
	if is, ok := s.checkSchema(text, p.args); is {
		return tag, ok
	}
	if text == probe.Lastval || text == probe.Currval || text == probe.CurrvalAndLastval {
		return "", s.fail("55000") // no client asks for them
	}
	if s.executeOwn(text, p.args) {
		return tag, true
	}
	what, n := shapeOf(strings.ToLower(text))
	if len(p.args) == 1 {
		n, _ = strconv.Atoi(string(p.args[0]))
	}
	switch {
	case strings.HasPrefix(string(what), string(begin)):
		s.status = wire.InBlock
	case what == commit && s.status != wire.Failed:
		s.commit()
	case what == commit, what == rollback:
		s.abort()
		return "ROLLBACK", true
	case (what == savepoint || what == rollbackTo || what == release) && s.status == wire.Idle:
		return "", s.fail("25P01")
	case (what == rollbackTo || what == release) && len(s.savepoints) == 0:
		return "", s.fail("3B001")
	case what == rollbackTo:
		s.backToSavepoint()
		s.status = wire.InBlock
	case what == discardAll && s.status != wire.Idle:
		return "", s.fail("25001")
	case !slices.Contains(shapes, what):
		s.w.failf("%s was sent a statement that executeOwn does not model: %s", s.transcript.Name, text)
	default:
		return tag, s.run(what, n)
	}
	return tag, true
}

// run is for the clients' statements.
func (s *server) run(what shape, n int) bool {
	w := s.w
	st := w.drawn[n]
	if n != 0 && st.by.user != s.user {
		w.failf("%v of %s has run as %s", st, st.by.user, s.user)
	}
	st.runs++
	s.lockTable(string(st.shape))
	switch what {
	case insertRow, insertAside, notify:
		return s.insert(st)
	case drawID:
		return s.insertNumbered(st)
	case lockRow, define:
		return s.lock(st) && s.insert(st)
	case derive:
		st.after = w.shownWriters("t")
		return s.insert(st)
	case deriveAside:
		st.after = w.shownWriters("u")
		return s.insert(st)
	case copyIn:
		return s.copyIn()
	case readRow:
		rows := w.shows(s.node, st.target)
		if s.wrote(st.target) {
			rows++
		}
		s.row([]byte(strconv.Itoa(rows) + s.unlocked(st)))
	case readSlowly:
		until := w.now + time.Duration(st.size)*time.Millisecond
		return s.wait(func() bool { st.by.excusedAt = w.now; return w.now >= until })
	case readMany, copyOut:
		return s.sendMany(st)
	case freeAdvisory:
		s.row([]byte{})
	case tryContested, freeContested:
		s.contend(st, what)
	case mistake:
		return s.fail("22012")
	case readState:
		s.row([]byte(s.describe(s.user)))
	case call:
		return s.call(st)
	case makeTemp:
		s.log(record{})
	case discardAll:
		clear(s.statements)
	}
	s.apply(what, n)
	return true
}

func (s *server) insert(st *statement) bool {
	if s.node != s.w.primary || s.sentToStandby {
		return s.fail("25006")
	}
	s.log(record{table: st.table()})
	s.write(st)
	return true
}

// lock waits until no other transaction has run a statement of that shape.
func (s *server) lock(st *statement) bool {
	w := s.w
	alike := func(w write) bool { return w.shape == st.shape }
	ok := s.wait(func() bool {
		taken := slices.ContainsFunc(w.servers, func(other *server) bool { return other != s && !other.dead && slices.ContainsFunc(other.writes, alike) })
		if taken {
			st.by.excusedAt = w.now
		}
		return !taken
	})
	st.after = w.latest(s.node, w.lockings)
	return ok
}

func (s *server) call(st *statement) bool {
	version := s.w.latest(s.node, s.w.definitions)
	for _, own := range s.writes {
		if own.shape == define {
			version = own.n
		}
	}
	switch s.w.behaviour(version) {
	case takesLock:
		s.apply(takeAdvisory, st.n)
		s.row([]byte("locked"))
	case writesRow:
		if !s.insert(st) {
			return false
		}
		s.row([]byte("wrote"))
	case readsTenant:
		tenant, _ := s.setting("app.tenant")
		s.row([]byte("tenant " + tenant))
	default:
		s.row([]byte("nothing"))
	}
	return true
}

func padded(start []byte, size int) []byte { return append(start, make([]byte, size)...) }

func (s *server) sendMany(st *statement) bool {
	if st.shape == copyOut {
		s.say(&pgproto3.CopyOutResponse{})
	}
	for i := range st.chunks {
		if data := padded(st.chunk(i), st.size); st.shape == copyOut {
			s.say(&pgproto3.CopyData{Data: data})
		} else {
			s.row(data)
		}
		if s.flush(); !s.wait(func() bool { return true }) {
			return false
		}
	}
	if st.shape == copyOut {
		s.say(&pgproto3.CopyDone{})
	}
	return true
}

func (s *server) copyIn() bool {
	s.say(&pgproto3.CopyInResponse{})
	s.flush()
	var st *statement
	for i := 0; ; {
		switch msg := s.receive(); msg[0] {
		case wire.Flush, wire.Sync:
		case wire.CopyData:
			number, _, _ := bytes.Cut(msg[wire.HeaderSize:], []byte(" "))
			if n, _ := strconv.Atoi(string(number)); st == nil {
				st = s.w.drawn[n]
			}
			if st == nil || !bytes.HasPrefix(msg[wire.HeaderSize:], st.chunk(i)) {
				s.w.failf("message %d of a COPY is %.20q", i, msg)
			}
			if st.chunks == hugeChunks && i == 0 {
				s.stall(s.w.now + 100*s.w.tick)
			}
			if i++; !s.wait(func() bool { return true }) {
				return false
			}
		case wire.CopyDone:
			if st == nil || i != st.chunks {
				s.w.failf("a COPY has ended after %d messages", i)
			}
			return s.insert(st)
		case wire.CopyFail:
			return s.fail(copyFailed)
		default:
			s.w.failf("%s was sent %q during a COPY", s.transcript.Name, msg)
		}
	}
}

const (
	copyFailed  = "22P04" // PostgreSQL's code is that of a cancel
	outOfMemory = "53200"
)

func asBool(b bool) []byte { return map[bool][]byte{true: {1}, false: {0}}[b] }

func asLSN(n control.LSN) []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

var (
	setPrefix, _, _ = strings.Cut(probe.Set(1, true), ",")
	getPrefix       = probe.Get(1)
	setCommand      = regexp.MustCompile(`^SET (SESSION|LOCAL) (".*") = E'(.*)'$`)
)

// executeOwn runs a statement of the proxy's own, and reports whether the text is one.
func (s *server) executeOwn(text string, args [][]byte) bool {
	switch text {
	case "", probe.LongCommit, probe.Interruptible, "SET CONSTRAINTS ALL IMMEDIATE", "DISCARD SEQUENCES", "DISCARD PLANS":
	case probe.Marker, probe.AsyncMarker:
		if s.xid != 0 {
			s.mark(args)
		}
	case probe.ForcedMarker, probe.ForcedAsyncMarker:
		s.mark(args)
	case probe.Barrier:
		s.log(record{})
		s.barrier, s.guarded, s.cancelled = true, true, false
		s.row()
	case probe.LoadTime:
		s.row(asLSN(1))
	case probe.LimitTime:
		s.assign("statement_timeout", new("100"), true)
		s.row(nil)
	case probe.LiftLimit:
		s.assign("statement_timeout", nil, true)
	case probe.Holdings, probe.BuiltinHoldings:
		s.row(asBool(s.temp != 0), asBool(len(s.advisory)+s.contested > 0), asBool(s.cursor != 0))
	case probe.HoldingsButLocks:
		s.row(asBool(s.temp != 0), asBool(false), asBool(s.cursor != 0))
	case probe.AllHoldings, probe.HoldingsSoFar:
		s.row(asBool(s.temp != 0), asBool(len(s.advisory)+s.contested > 0), asBool(s.cursor != 0), asBool(false), nil)
	case probe.Modules, probe.Channels:
		s.row(nil)
	case probe.Sow:
		value, _ := strconv.ParseFloat(string(args[0]), 64)
		s.generator = seed.Sown(value)
		s.row(nil)
	case probe.Sample:
		var row [][]byte
		for _, value := range s.generator.Sample() {
			row = append(row, binary.BigEndian.AppendUint64(nil, math.Float64bits(value)))
		}
		s.row(row...)
	case probe.Assigned:
		s.row(s.assigned(strings.Fields(string(args[0]))))
	case probe.Made:
		s.row(s.made(strings.Fields(string(args[0]))))
	case probe.Roles:
		s.row(someRole, someRole)
	case probe.TakeRole:
		s.assign(string(args[1]), new(string(args[2])), args[0][0] != 0)
		s.row(someRole, asBool(false))
	case probe.Copy:
		value, _ := s.setting(string(args[1]))
		s.assign(string(args[0]), &value, true)
		s.row([]byte(value))
	case "SHOW transaction_isolation":
		s.row([]byte("read committed"))
	case "DEALLOCATE ALL":
		clear(s.statements)
	case probe.Sign:
		s.row(nil)
	case probe.Disown:
		s.advisory, s.contested = nil, 0
	case probe.Position:
		s.row(asBool(s.node != s.w.primary), asLSN(s.node.received), asLSN(s.node.replayed))
	case `LISTEN "news"`:
		s.apply(listen, 0)
	case `UNLISTEN "news"`:
		s.apply(unlisten, 0)
	case `LISTEN "` + probe.SenderChannel + `"`:
	default:
		return s.tellFacts(probe.FactsIn(text)) || s.setOrGet(text, args) || s.executeForHoldings(text, args)
	}
	return true
}

// someRole is the OID of every role, since none is ever renamed.
var someRole = []byte{0, 0, 0, 10}

func (s *server) mark(args [][]byte) {
	at := s.log(record{kind: markerRecord, token: string(args[0])})
	s.guarded, s.cancelled = true, false
	s.async = len(args) == 2 && uint64(at) < binary.BigEndian.Uint64(args[1])
	s.row()
}

// assigned answers probe.Assigned. No setting comes from a file, so the hashes do not matter.
func (s *server) assigned(asked []string) (list []byte) {
	names := slices.AppendSeq(slices.AppendSeq(asked, maps.Keys(s.settings)), maps.Keys(s.local))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if value, has := s.setting(name); has {
			list = fmt.Appendf(list, "%x:%x:0 ", name, value)
		}
	}
	return list
}

// made answers probe.Made.
func (s *server) made(asked []string) (valued, empty []byte) {
	for _, name := range asked {
		if value, has := s.setting(name); value != "" {
			valued = append(valued, name+" "...)
		} else if has {
			empty = append(empty, name+" "...)
		}
	}
	return valued, empty
}

func (s *server) setOrGet(text string, args [][]byte) bool {
	switch command := setCommand.FindStringSubmatch(text); {
	case command != nil:
		s.assign(strings.ReplaceAll(command[2], `"`, ""), &command[3], command[1] == "LOCAL")
	case strings.HasPrefix(text, `NOTIFY "`+probe.SenderChannel+`"`):
	case strings.HasPrefix(text, setPrefix):
		for i := 1; i < len(args); i += 2 {
			var value *string
			if args[i+1] != nil {
				value = new(string(args[i+1]))
			}
			s.assign(string(args[i]), value, args[0][0] != 0)
		}
	case strings.HasPrefix(text, getPrefix):
		var values [][]byte
		for _, name := range args {
			value, _ := s.setting(string(name))
			values = append(values, append([]byte{}, value...))
		}
		s.row(values...)
	default:
		return false
	}
	return true
}
