package relay

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"holdfast/internal/proxy/relay/tally"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// simulation is a World in which a seed decides the order of all events.
type simulation struct {
	signalsLate error // what AwaitSignals gives

	t      testing.TB
	random *rand.Rand
	relay  *Relay
	now    time.Duration
	view   control.View
	down   bool // there is no primary

	longOutage    time.Duration // until when there can be none
	commitTrouble float64       // how likely a marker is to fail, or a wait for standbys to be cut short
	slowReads     int           // how many more of readTenant pass the session's timeout
	crashAtCommit float64       // how likely the primary is to die between a commit and its reply

	topology

	tasks   []func() bool // each returns false while it has to wait
	servers []*server
	feed    *Feed
	asked   *pipe
	opened  uint32

	replication
	slowness
	commitMode
	catalogModel
	replayGate

	fleetHold
	electorate

	rows      map[string]int // how often each was committed
	markers   map[string]bool
	rowHolder *server

	recorder *seeded.Recorder // nil unless a digest is wanted

	panicsMeant uint64
	errorLog    bytes.Buffer
}

// usersCode is the flag by which a catalog tells a user's function from a built-in one.
const usersCode = 1 << 31

var testCatalog = effects.BuildCatalog([]effects.Table{{Name: "t"}}, nil, []effects.Function{{Name: "f", Flags: usersCode}})

func newSimulation(t testing.TB, seed uint64, share int) *simulation {
	w := &simulation{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), now: time.Hour, replication: newReplication(seed), rows: map[string]int{}, markers: map[string]bool{},
		view: control.View{Epoch: 1, Primary: "a", Share: share, Nodes: []control.Node{{Name: "a"}, {Name: "b"}}},
	}
	w.relay = New(Config{
		FullPath: seeded.FullPath(t), ReplicaReads: true, ReplicaWait: 10 * time.Millisecond, StackDepth: 4, Hold: 10 * time.Second, QueueTimeout: 10 * time.Second,
		MaxClients: 1000, MaxMessage: 1 << 20, MaxSettings: 16, MaxStatements: 16, BackendStatements: 12, MaxJournal: 1 << 12, MaxJournals: 1 << 20, MaxMemory: 1 << 30,
	}, w, slog.New(slog.NewTextHandler(&w.errorLog, &slog.HandlerOptions{Level: slog.LevelError})))
	w.relay.SetView(w.view)
	return w
}

func (w *simulation) later(f func()) { w.tasks = append(w.tasks, func() bool { f(); return true }) }

func (w *simulation) Now() time.Duration { return w.now }

func (w *simulation) Clock() time.Time { return time.Unix(0, 0).Add(w.now) }

func (w *simulation) WaitingForTables(_ string, _ []uint32, done func(int)) {
	w.later(func() { done(0) })
}

func (w *simulation) LockWaits(_ string, done func([]control.LockWait)) {
	w.later(func() { done(nil) })
}

func (w *simulation) AwaitSignals(_ control.Backend, done func(error)) {
	w.later(func() { done(w.signalsLate) })
}

func (w *simulation) Carry(uint64, time.Duration, func(bool)) {}

func (w *simulation) Permit(func()) {}

func (w *simulation) Load(string, control.LoadRequest, func(control.Load, error)) {}

func (w *simulation) Tally([]tally.Standby, control.TallyRequest, func(string, []error)) {}

func (w *simulation) Report(control.Usage) {}

func (w *simulation) Dial(b *Backend, node control.Node, _ Identity) func() {
	w.logIn(node.Name, func() {
		if w.down && !w.announced && node.Name == w.view.Primary {
			b.DialFailed(errors.New("refused"))
			return
		}
		s, greeting := w.newServer(b, node.Name)
		w.servers = append(w.servers, s)
		b.Connected(&s.pipe, greeting)
	})
	return func() {}
}

func (w *simulation) newServer(b *Backend, node string) (*server, Greeting) {
	w.opened++
	s := &server{
		world: w, backend: b, node: node, standby: node != w.view.Primary, status: wire.Idle, id: control.Backend{PID: w.opened},
		statements: map[string]string{}, portals: map[string]bound{}, settings: map[string]string{}, changed: map[string]string{}, local: map[string]string{},
	}
	s.record = w.record("server")
	return s, Greeting{
		PID: s.id.PID, Isolation: "read committed",
		Parameters: map[string]string{"in_hot_standby": map[bool]string{true: "on", false: "off"}[s.standby], "client_encoding": "UTF8"},
	}
}

func (w *simulation) DialFrontier(f *Feed, _ control.View) {
	w.later(func() {
		link := &pipe{}
		if f.Connected(link); !link.aborted { // a dial of an older epoch can finish last
			w.feed, w.asked, w.answers = f, link, nil
		}
	})
}

func warmAnalyzer(w *simulation) *effects.Analyzer {
	a, err := effects.NewAnalyzer(testCatalog)
	if err != nil {
		w.t.Fatal(err)
	}
	// Whether a miss is parsed at once depends on the real clock, and a seed must not.
	for _, text := range []string{
		readTenant, readClock, readCount, readCounts, readMany, "select 1/0", "set app.tenant = 1", "insert into t values (1)",
		readLong, lockRow, "begin", "begin read only", "commit", "rollback",
		tellByRow, tellByError, tellByNotice, tellByTag, tellAtCommit, tellAtLength,
	} {
		a.Analyze([]byte(text), effects.Lexing{Encoding: "UTF8"})
	}
	return a
}

func (w *simulation) Analyze(a *effects.Analyzer, text []byte, lexing effects.Lexing, done func(*effects.Query)) {
	w.later(func() { done(a.Analyze(text, lexing)) })
}

func (w *simulation) ComputeLater(work, done func()) { work(); done() }

func (w *simulation) Compute(work func(), done func(bool)) {
	w.later(func() { work(); done(true) })
}

func (w *simulation) Resolve(d control.Doubt, within time.Duration, done func(control.Verdict, error)) {
	deadline := w.now + within
	w.tasks = append(w.tasks, func() bool {
		switch {
		case !w.down:
			for _, s := range w.servers {
				s.dead = s.dead || s.id.PID == d.Backend.PID && !d.Finished
			}
			w.barrier()
			done(control.Verdict{Committed: d.Token != "" && w.markers[d.Token], Epoch: w.view.Epoch, KeptLocks: w.keptLocks(d)}, nil)
		case w.now >= deadline:
			done(control.Verdict{}, errors.New("no primary"))
		default:
			return false
		}
		return true
	})
}

// Census and Signal are never answered: the simulated clients ask about no session.
func (w *simulation) Census(control.Question, func(*control.Census, error)) {}
func (w *simulation) Signal([]control.Signal, func(error))                  {}

func (w *simulation) Cancel(b control.Backend, done func(error)) {
	w.later(func() {
		if w.failedSignals > 0 {
			w.failedSignals--
			done(errAgentDown)
			return
		}
		w.interrupt(b.PID)
		done(nil)
	})
}

// cut breaks a connection. The server may still run what had reached it.
func (w *simulation) cut(s *server) {
	s.out = s.out[:w.random.IntN(len(s.out)+1)]
	s.eof, s.closed = true, true
	s.backend.Closed()
}

// crash ends the primary, losing what its connections had not delivered.
func (w *simulation) crash() {
	w.noteCrash()
	w.down, w.announced = true, false
	for _, s := range w.servers {
		if !s.standby {
			s.dead, s.flushed = true, s.flushed[:w.random.IntN(len(s.flushed)+1)]
		}
	}
}

// announce tells the relay of the next epoch, whose primary takes logins but has no lease yet.
func (w *simulation) announce() {
	w.announced, w.view.Epoch, w.view.Primary = true, w.view.Epoch+1, w.elect()
	w.loseTail()
	w.forkAtSafe()
	w.relay.SetView(w.view)
}

// promote opens the next epoch.
func (w *simulation) promote() {
	if !w.announced {
		w.announce()
	}
	w.closeGate()
	w.down, w.announced = false, false
}

// turn lets each thing that could happen do so with the given probability.
func (w *simulation) turn(chance float64) {
	happens := func() bool { return w.random.Float64() < chance }
	w.now += 200 * time.Microsecond
	w.replicate()
	w.steerMode()
	w.rejoin()
	tasks := w.tasks
	w.tasks = nil
	for _, task := range tasks {
		if !happens() || !task() {
			w.tasks = append(w.tasks, task)
		}
	}
	for _, s := range w.servers {
		for happens() && s.step() { //nolint:revive // the work is in the condition
		}
		if n := len(s.flushed); n > 0 && !s.paused && !s.closed && !s.aborted && happens() {
			if !happens() {
				n = 1 + w.random.IntN(n)
			}
			part := s.flushed[:n]
			s.flushed = s.flushed[n:]
			s.backend.Receive(part)
		}
		if (s.aborted || s.dead && len(s.flushed) == 0) && !s.closed && happens() {
			s.closed = true
			s.backend.Closed()
		}
	}
	w.servers = slices.DeleteFunc(w.servers, func(s *server) bool { return s.dead && s.closed })
	w.serveFrontier(happens)
	w.relay.Turn()
	if w.relay.counters.Panics > w.panicsMeant {
		w.t.Fatalf("a rule has panicked: %s", &w.errorLog)
	}
	if held := len(w.relay.backends); held > w.view.Share {
		w.t.Fatalf("%d backends on a share of %d", held, w.view.Share)
	}
}

func (w *simulation) record(kind string) func([]byte) {
	if w.recorder == nil {
		return nil
	}
	transcript := w.recorder.Record(kind)
	return func(p []byte) { transcript.Add(w.now, p) }
}

func (w *simulation) connect() (*Session, *pipe) { return w.connectAs("u") }

func (w *simulation) connectAs(user string) (*Session, *pipe) {
	s, link := w.relay.NewSession(&Client{}), &pipe{watch: w.checkShown, record: w.record("client")}
	s.Start(link, Identity{User: user, Database: "d"})
	return s, link
}

// checkAtRest closes every session and fails if anything is left behind.
func (w *simulation) checkAtRest() {
	r := w.relay
	for _, s := range r.sessions {
		s.Closed()
	}
	for range 20 {
		w.turn(1)
		w.now += 400 * time.Millisecond
	}
	if left := []int{len(r.active), len(r.backends), r.journals.Bytes, r.pinned, r.sched.Wanted(), r.memory.Promised(), len(r.hubs)}; slices.Max(left) != 0 || slices.Min(left) != 0 {
		w.t.Fatalf("left at rest: %v", left)
	}
}
