package relay

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// application is a client that knows what each answer entitles it to believe.
type application struct {
	w       *simulation
	session *Session
	link    *pipe

	plan         []string // the statements left of its transaction
	statement    string   // that awaits an answer
	since        time.Duration
	problem      string // the SQLSTATE in the answer so far
	tag, row     string
	size         int
	acknowledged control.LSN // when the statement was sent

	tenant, nextTenant string
	inserted           []string
	refused            bool // its open transaction has had an error of the proxy's
	prepared           bool // it has "tenant"
}

// verdicts is what applications have been told of their rows, by SQLSTATE; "" is success.
type verdicts map[string]string

func encode(messages ...pgproto3.FrontendMessage) (p []byte) {
	for _, m := range messages {
		p, _ = m.Encode(p)
	}
	return p
}

func (a *application) draw(told verdicts) []string {
	random := a.w.random
	insert := func() string {
		row := fmt.Sprintf("insert into t values (%d)", len(told))
		told[row] = "not sent"
		return row
	}
	if a.w.flood && random.IntN(8) > 0 {
		return []string{insert()}
	}
	statement := func() string {
		if a.w.lease != 0 && random.IntN(4) == 0 {
			return tellers[random.IntN(len(tellers))]
		}
		switch n := random.IntN(12); n {
		case 0:
			return fmt.Sprintf("set app.tenant = %d", random.Int32())
		case 1, 2, 3:
			return insert()
		case 5, 6, 7:
			return readCount
		case 4:
			return []string{readClock, readMany, "select 1/0"}[random.IntN(3)]
		}
		return readTenant
	}
	switch random.IntN(6) {
	case 0:
		return []string{"begin", statement(), statement(), statement(), "commit"}
	case 1:
		return []string{[]string{"begin", "begin read only"}[random.IntN(2)], readTenant, readTenant, []string{"commit", "rollback"}[random.IntN(2)]}
	}
	return []string{statement()}
}

func (a *application) send(text string) {
	a.statement, a.since, a.problem, a.tag, a.row, a.size = text, a.w.now, "", "", "", 0
	a.acknowledged = a.w.safe
	var request []byte
	switch how := a.w.random.IntN(3); {
	case how == 0:
		request = encode(&pgproto3.Query{String: text})
	case how == 1 && text == readTenant && a.prepared:
		request = encode(&pgproto3.Bind{PreparedStatement: "tenant"}, &pgproto3.Execute{}, &pgproto3.Sync{})
	case how == 1 && text == readTenant:
		request = encode(&pgproto3.Parse{Name: "tenant", Query: text}, &pgproto3.Bind{PreparedStatement: "tenant"}, &pgproto3.Execute{}, &pgproto3.Sync{})
		a.statement = "prepare"
	default:
		request = encode(&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{})
	}
	cut := len(request)
	if a.w.random.IntN(8) == 0 {
		cut = 1 + a.w.random.IntN(cut-1)
	}
	a.session.Receive(request[:cut])
	if cut < len(request) {
		a.session.Receive(request[cut:])
	}
}

func (a *application) read(told verdicts) {
	for msg := a.link.next(); msg != nil; msg = a.link.next() {
		body := wire.Body(msg)
		switch msg[0] {
		case wire.ParseComplete:
			a.prepared = a.prepared || a.statement == "prepare"
		case wire.ErrorResponse:
			a.problem = string(wire.Field(msg, 'C'))
		case wire.CommandComplete:
			a.tag = string(body.String())
		case wire.DataRow:
			body.Uint16()
			a.row = string(body.Value())
			a.size += len(a.row)
		case wire.ReadyForQuery:
			a.answered(body.Byte(), told)
		}
	}
}

func (a *application) answered(status byte, told verdicts) {
	t, text := a.w.t, a.statement
	a.statement = ""
	switch a.problem {
	case "", failure.CodeSerialization, failure.CodeOutcomeUnknown, failure.CodeNoPrimary, failure.CodeTooMany, failure.CodeCanceled, failure.CodeFailedBlock, "22012":
	default:
		t.Fatalf("%q got %s", text, a.problem)
	}
	switch {
	case strings.HasPrefix(text, "insert"):
		if a.inserted = append(a.inserted, text); status == wire.InBlock {
			a.w.noteTold(text)
		}
	case a.problem != "":
	case text == "":
		t.Fatal("an answer to nothing")
	case strings.HasPrefix(text, "set"):
		a.nextTenant = strings.TrimPrefix(text, "set app.tenant = ")
	case (text == readTenant || text == "prepare") && a.row != a.nextTenant:
		t.Fatalf("read the tenant %q in place of %q", a.row, a.nextTenant)
	case text == readCount:
		if n, _ := strconv.ParseUint(a.row, 10, 64); control.LSN(n) < a.acknowledged || control.LSN(n) > a.w.safe {
			t.Fatalf("read %d commits; %d were acknowledged before, and %d are safe", n, a.acknowledged, a.w.safe)
		}
	case text == readMany && a.size != pacing.HoldBack*2/3*3:
		t.Fatalf("got %d bytes of a result", a.size)
	}
	if inBlock := len(a.plan) > 0; inBlock != (status != wire.Idle) && (text != "commit" && text != "rollback" || a.problem == "") {
		t.Fatalf("status %c after %q (%s), with %q to come", status, text, a.problem, a.plan)
	}
	if status != wire.Idle {
		a.refused = a.refused || slices.Contains([]string{failure.CodeSerialization, failure.CodeOutcomeUnknown, failure.CodeNoPrimary, failure.CodeTooMany}, a.problem)
		if len(a.plan) == 0 {
			a.plan = []string{"rollback"}
		}
		return
	}
	verdict := a.problem
	if verdict == "" && a.tag == "ROLLBACK" {
		verdict = "rolled back"
	}
	if a.refused && text == "commit" && a.problem == "" {
		t.Fatal("a COMMIT had no error, although the proxy had failed its transaction")
	}
	a.refused = false
	for _, row := range a.inserted {
		told[row] = verdict
	}
	if a.inserted = nil; verdict == "" {
		a.tenant = a.nextTenant
	}
	a.nextTenant = a.tenant
}

// act reads what has come, and sends the next statement if it may.
func (a *application) act(told verdicts, more bool) {
	w := a.w
	if a.link != nil {
		a.read(told)
	}
	if a.link == nil || a.link.eof {
		for _, row := range append(a.inserted, a.statement) {
			if _, isRow := told[row]; isRow {
				told[row] = a.problem + " and closed"
			}
		}
		*a = application{w: w, statement: "log in", since: w.now}
		a.session, a.link = w.connect()
	}
	switch {
	case a.statement != "":
		if w.now-a.since > w.relay.cfg.Hold {
			x := a.session.w
			w.t.Fatalf("%q has no answer after %v: it is %s, and has counted %v", a.statement, w.now-a.since, x.wait.State(), x.clock.Waited())
		}
	case len(a.plan) == 0 && more:
		a.plan = a.draw(told)
	case len(a.plan) > 0:
		text := a.plan[0]
		a.plan = a.plan[1:]
		a.send(text)
	}
}

func (w *simulation) disturb(apps []*application) {
	a := apps[w.random.IntN(len(apps))]
	switch n := w.random.IntN(1000); {
	case w.down && w.now < w.longOutage:
		w.now += 200 * time.Millisecond
	case w.down && n < 40:
		w.promote()
	case w.down && n < 48:
		w.longOutage = w.now + 11*time.Second
	case w.down && !w.announced && n < 100:
		w.announce()
	case n < 4, w.announced && n < 56:
		w.crash()
	case n < 30 && len(w.servers) > 0:
		if s := w.servers[w.random.IntN(len(w.servers))]; !s.closed {
			w.cut(s)
		}
	case n < 40:
		w.relay.Cancel(a.session.key)
	case n < 43:
		a.link.eof, a.problem = true, "left"
		a.link.out = nil
		a.session.Closed()
	case n < 46:
		w.now += 20 * time.Millisecond
	case w.lease == 0:
	case n < 50:
		w.wantAsync = n != 46
	case n < 52:
		w.deafUntil = w.now + 2*w.lease
	}
}

// TestPromisesHoldInEverySchedule checks P1 to P7 on the rules alone, while
// connections break at any byte and primaries die at any step.
func TestPromisesHoldInEverySchedule(t *testing.T) { simulate(t, false, nil) }

// The agent turns the mode on and off, leases lapse, and a primary that dies loses what the quorum lacks.
func TestPromisesHoldWhileCommitsSkipTheStandbys(t *testing.T) { simulate(t, true, nil) }

// simulate calls eachTurn, if there is one, before the relay has its turn.
func simulate(t *testing.T, async bool, eachTurn func([]*application)) {
	wanted := []string{"rescued", "replayed late", "diverged", "stacked", "followed", "doubt committed", "doubt aborted", "told " + failure.CodeOutcomeUnknown, "told " + failure.CodeNoPrimary}
	if async {
		wanted = append(wanted, "undone", "overran")
	}
	seeded.Each(t, *seeded.Schedules, wanted, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w, told := newSimulation(t, seed, 1+int(seed%6)), verdicts{}
		w.recorder = &seeded.Recorder{}
		w.writeRate = []float64{0.001, 0.004, 0.1}[w.random.IntN(3)]
		if seed%7 < 3 {
			w.addFollowers(1 + int(seed%2))
		}
		w.gateLimit = []time.Duration{2 * time.Millisecond, time.Second}[seed/2%2]
		w.commitTrouble, w.lateTimeouts = []float64{0, 0.1}[w.random.IntN(2)], seed%3 == 1
		if async {
			w.wantAsync, w.lease, w.quorumDelay = seed%4 != 0, 40*time.Millisecond, []int{2, 8, 30}[w.random.IntN(3)]
			w.window = []control.LSN{10, 100}[w.random.IntN(2)]
			if w.flood, w.overruns, w.stalls = w.random.IntN(2) == 0, 0.05, 0.05; w.flood {
				w.relay.cfg.BackendStatements = 32
			}
		}
		apps := make([]*application, 8)
		for i := range apps {
			apps[i] = &application{w: w}
		}
		const turns = 1500
		for turn := range 2 * turns {
			for _, a := range apps {
				if a.link == nil || w.random.IntN(3) == 0 {
					a.act(told, turn < turns)
				}
			}
			// Some schedules are left calm for long enough that reads go ahead of the frontier.
			if w.crashAtCommit = 0; turn < turns && seed%5 != 4 {
				w.crashAtCommit = 0.05
				w.disturb(apps)
			} else if w.down {
				w.promote()
			}
			if eachTurn != nil {
				eachTurn(apps)
			}
			w.turn(0.8)
		}
		for _, a := range apps {
			if a.statement != "" {
				t.Fatalf("%q has no answer: %+v", a.statement, w.relay.DescribeClients())
			}
		}
		w.checkAtRest()
		for row, verdict := range told {
			seen["told "+cmp.Or(verdict, "success")]++
			open := verdict == failure.CodeOutcomeUnknown || verdict == "left and closed"
			if n := w.rows[row]; n > 1 || !open && (n == 1) != (verdict == "") {
				t.Errorf("%q was committed %d times, and its client was told %q", row, n, verdict)
			}
		}
		w.count(seen)
		return w.recorder.Digest()
	})
}

// count adds what the relay has counted.
func (w *simulation) count(seen seeded.Totals) {
	c := w.relay.counters
	for what, n := range map[string]uint64{
		"rescued": c.Rescued, "replayed late": c.LateReplays, "diverged": c.Diverged, "doubt committed": c.DoubtCommitted, "doubt aborted": c.DoubtAborted,
		"stacked": c.Stacked, "stacked writes": c.StackedWrites, "overran": c.OverranWrites, "followed": c.Followed,
		"async": c.AsyncCommits, "undone": uint64(w.undone), "on replicas": c.ReplicaReads, "too early": c.TooEarly,
	} {
		seen[what] += int(n)
	}
}

// FuzzClientBytes checks that no input crashes the relay, stops it, or leaves
// anything behind for the next client.
func FuzzClientBytes(f *testing.F) {
	run := func(name, text string) []byte {
		return encode(&pgproto3.Parse{Name: name, Query: text}, &pgproto3.Bind{PreparedStatement: name},
			&pgproto3.Describe{ObjectType: 'S', Name: name}, &pgproto3.Execute{})
	}
	sync := encode(&pgproto3.Sync{})
	for _, text := range []string{
		readTenant, "begin; insert into t values (1); savepoint a; set app.tenant = 1; rollback to a; commit and chain",
		"prepare p as select lastval(); execute p; deallocate p", "listen a; unlisten *; discard all", "reset all; select 1/0",
		"begin", "commit", "copy t from stdin", "select set_config($1, 'x', false)", "", "selec", "create temp table x ()",
	} {
		f.Add(uint64(len(text)), encode(&pgproto3.Query{String: text}, &pgproto3.Query{String: readTenant}))
		f.Add(uint64(len(text)), append(append(run("s", text), run("", "begin")...), sync...))
	}
	f.Add(uint64(1), encode(&pgproto3.FunctionCall{Function: 952}, &pgproto3.Close{ObjectType: 'P'}, &pgproto3.Flush{}, &pgproto3.CopyDone{}))
	f.Fuzz(func(t *testing.T, seed uint64, input []byte) {
		w := newSimulation(t, seed, 3)
		s, _ := w.connect()
		for turn := range 150 {
			if n := min(len(input), w.random.IntN(64)); n > 0 {
				s.Receive(input[:n])
				input = input[n:]
			}
			if turn%16 == int(seed%32) && len(w.servers) > 0 && !w.servers[0].closed {
				w.cut(w.servers[0])
			}
			w.turn(0.9)
		}
		w.checkAtRest()
	})
}
