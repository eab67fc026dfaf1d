package relay

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit"
)

// keptClient is one whose session can be checkpointed, and then taken over within the same relay.
type keptClient struct {
	simpleClient
	touched bool
	memory  []byte
	slot    *checkpoint.Slot

	cluster   string // in the last note of its login
	onArrival func() // sees a session that has been taken over, before it goes on
}

// keptLink is its link.
type keptLink struct {
	*pipe
	c *keptClient
}

func (l keptLink) Touch() { l.c.touched = true }

func (l keptLink) Keep() *checkpoint.Slot {
	l.c.slot = l.c.w.relay.keeping.arena.NewSlot()
	return l.c.slot
}

var keptMemory = make([]byte, 12<<20)

// keep is for one client at a time.
func (c simpleClient) keep() *keptClient {
	kept := &keptClient{simpleClient: c, memory: keptMemory, onArrival: func() {}}
	c.w.relay.KeepIn(checkpoint.NewArena(kept.memory, func([]byte) {}), func(l Login) []byte { kept.cluster = l.Cluster; return nil })
	c.s.client = outbox.To(keptLink{c.link, kept})
	c.s.startKeeping()
	return kept
}

func (c *keptClient) checkpoint() { c.slot.Commit(c.s.Checkpoint(nil)) }

// inherit ends the session without a word to its client, and carries on from its last checkpoint.
func (c *keptClient) inherit(meanwhile ...func(*takeover.Inherited)) simpleClient {
	t, old := c.w.t, c.s
	c.w.relay.keeping.arena.EndTurn()
	source, err := checkpoint.NewSource(c.memory)
	testkit.Must(t, err)
	saved, err := source.Read(c.slot.Cell())
	testkit.Must(t, err)
	analyzer := old.class.db.Analyzer()
	in, farewell, _ := takeover.Inherit(saved.Record, saved, session.NewRestorer(analyzer), func(uint32) (Login, error) { return Login{Who: old.class.Identity, Cluster: c.cluster}, nil })
	b := old.backend
	if old.close(); b != nil {
		b.retire()
	}
	for _, happen := range meanwhile {
		happen(in)
	}
	if c.link.Write(farewell); in != nil {
		attach := func(s *Session) (Link, error) {
			c.s = s
			return keptLink{c.link, c}, nil
		}
		testkit.Must(t, c.w.relay.TakeOver(in, analyzer, attach, func() { c.onArrival(); c.checkpoint() }))
	}
	return c.simpleClient
}

// crashOn has the process die while it works on a request that it has not sent, so many times in a row.
func (c *keptClient) crashOn(request []byte, times int) {
	c.w.relay.Pause("")
	c.s.Receive(request)
	for c.checkpoint(); times > 0; times-- {
		c.slot.SetRunning(true)
		c.inherit()
	}
	c.w.relay.Resume("")
}

func TestARequestThatHasCrashedTwoWorkersIsRefused(t *testing.T) {
	for _, request := range [][]byte{simpleQuery(insertRow), runs(insertRow)} {
		w := newSimulation(t, 1, 2)
		c := w.newClient().keep()
		for range 2 {
			c.crashOn(request, 1)
			w.want("after one crash", c.answer(), "")
		}
		c.crashOn(request, 2)
		w.want("after two", c.answer(), "XX000")
		w.want("the next request", c.query(insertRow), "")
		w.want("rows", fmt.Sprint(slices.Collect(maps.Values(w.rows))), "[3]")
	}
}

func TestASessionThatCrashesEveryWorkerIsEnded(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient().keep()
	c.crashOn(slices.Repeat(simpleQuery(insertRow), 10), 2*takeover.MaxCrashes+1)
	var last []byte
	for msg := range wire.Messages(c.link.out) {
		last = msg
	}
	w.want("the last message", wire.ParseError(last).Severity+string(wire.Field(last, 'C')), "FATALXX000")
}

// The process dies at the end of any turn, also while the primary fails and the transaction is judged or replayed.
func TestEveryRequestHasOneTrueAnswerWheneverTheProcessDies(t *testing.T) {
	transactions := [][][]byte{
		{simpleQuery(insertRow)},
		{runs(insertRow)},
		{simpleQuery("begin"), simpleQuery(insertRow), simpleQuery(readTenant), simpleQuery("commit")},
		{runs("begin"), runs(readTenant), runs(insertRow), runs("commit")},
		{simpleQuery("begin;" + insertRow), runs(lockRow), simpleQuery("commit")},
		{slices.Concat(extendedRun("begin"), extendedRun(insertRow), runs("commit"))},
	}
	endings := map[string]int{}
	for seed := range uint64(300) {
		w := newSimulation(t, seed, 3)
		c := w.newClient().keep()
		turn := func() {
			switch w.turn(0.5); {
			case w.down && w.random.IntN(10) == 0:
				w.promote()
			case !w.down && w.random.IntN(150) == 0:
				w.crash()
			}
			if c.checkpoint(); w.random.IntN(40) == 0 {
				c.inherit()
			}
			w.relay.keeping.arena.EndTurn()
		}
		ask := func(request []byte) (code string) {
			for range w.random.IntN(20) {
				if turn(); len(c.link.out) > 0 {
					t.Fatalf("seed %d: %q came unasked", seed, c.link.out)
				}
			}
			c.s.Receive(request)
			for range 100000 {
				turn()
				for msg := c.link.next(); msg != nil; msg = c.link.next() {
					switch msg[0] {
					case wire.ReadyForQuery:
						return code
					case wire.ErrorResponse:
						code = string(wire.Field(msg, 'C'))
					}
				}
			}
			t.Fatalf("seed %d: %q has no answer, after %q", seed, request, code)
			return code
		}
		rows := func() (n int) {
			for _, count := range w.rows {
				n += count
			}
			return n
		}
		for range 8 {
			before, code := rows(), ""
			for _, request := range transactions[w.random.IntN(len(transactions))] {
				if code = ask(request); code != "" {
					ask(simpleQuery("rollback"))
					break
				}
			}
			endings[code]++
			if want, allowed := map[string]int{"": 1, failure.CodeOutcomeUnknown: 1, failure.CodeSerialization: 0}[code]; !allowed || rows()-before != want {
				t.Fatalf("seed %d: the client got %q, and there are %d more rows", seed, code, rows()-before)
			}
		}
	}
	if len(endings) != 3 {
		t.Errorf("the endings were %v", endings)
	}
}

// A worker that has yet to learn the server's version leaves a text in PostgreSQL 18's grammar whole.
func TestASuccessorThatSplitsAQueryOtherwiseNeitherSkipsNorRepeats(t *testing.T) {
	const update = "update t set v = 1 returning with (new as n) n.v"
	analyzer := func(server int) *effects.Analyzer {
		a, err := effects.NewAnalyzer(bytes.Replace(testCatalog, []byte(`"UTF8":true`), fmt.Appendf(nil, `"Server":%d,"UTF8":true`, server), 1))
		testkit.Must(t, err)
		return a
	}
	for _, test := range []struct {
		text             string
		successor, kills int
		want             string
	}{
		{"begin;" + update, 18, 1, ""},
		{"begin;" + update, 0, 1, failure.CodeSerialization},
		{"begin;" + update, 0, 2, failure.CodeSerialization},
		{"begin; commit;" + update, 0, 1, failure.CodeSerialization},
	} {
		w := newSimulation(t, 1, 2)
		c := w.newClient().keep()
		db := c.s.class.db
		db.StandIn(analyzer(18))
		w.relay.Pause("")
		c.s.Receive(simpleQuery(test.text))
		w.want("before the crash", c.answer(), noAnswer)
		c.checkpoint()
		db.StandIn(analyzer(test.successor))
		for range test.kills {
			c.inherit()
			c.checkpoint()
		}
		w.relay.Resume("")
		w.want(fmt.Sprintf("%+v", test), c.answer(), test.want)
	}

	// The other way round, what has run as a whole must not run again in pieces.
	done := script.Resumed(wire.AppendText(nil, wire.Query, "begin;"+update), 1, 1, false)
	if done.Analyzed(nil, analyzer(18).Analyze(done.Text(), effects.Lexing{})); len(done.Query().Statements) != 2 || done.Unfinished() {
		t.Errorf("it goes on at statement %d of %d", done.Next(), len(done.Query().Statements))
	}
}
