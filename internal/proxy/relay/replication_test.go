package relay

import (
	"cmp"
	"encoding/binary"
	"strconv"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// replication models other clients' commits, counted, on their way to the
// quorum and to a standby that need not be part of it.
type replication struct {
	flushed  control.LSN // by the primary
	safe     control.LSN // held by the quorum, and so acknowledged
	received control.LSN // by the standby's WAL receiver
	shown    control.LSN // by its queries
	replayed control.LSN // what it says that it shows, which comes later
	reported control.LSN // what the primary has heard of that

	woken control.LSN // if not zero, the primary shows only this much of what is safe

	restoring     bool // the standby replays from an archive, past received
	restarted     bool // it stands still, behind what was reported
	probesRefused bool
	writeRate     float64
	quorumDelay   int // in turns, on average
	standbyDelay  int
	answerDelay   time.Duration
	answers       []answerInFlight
}

type answerInFlight struct {
	due   time.Duration
	frame []byte
}

func newReplication(seed uint64) replication {
	l := replication{safe: 1, quorumDelay: 8, standbyDelay: []int{4, 200}[seed/6%2]}
	l.forkAtSafe()
	return l
}

// forkAtSafe loses what the quorum lacks.
func (l *replication) forkAtSafe() {
	l.flushed, l.received, l.shown, l.replayed, l.reported = l.safe, l.safe, l.safe, l.safe, l.safe
}

func (w *simulation) replicate() {
	if w.down || w.restarted {
		return
	}
	after := func(turns int) bool { return w.random.IntN(turns) == 0 }
	if w.random.Float64() < w.writeRate {
		w.flushed++
	}
	if after(w.quorumDelay) {
		w.safe = w.flushed
	}
	if after(w.standbyDelay) {
		if w.restoring {
			w.shown = w.flushed
		} else {
			w.received = w.flushed
		}
	}
	if after(2) {
		w.shown = max(w.shown, w.received)
	}
	if after(3) {
		w.replayed = w.shown
	}
	if after(4) {
		w.reported = w.replayed
	}
	if after(100) { // the receiver starts only once all else has been replayed
		if w.restoring = after(4); !w.restoring {
			w.replayed = w.shown
		}
	}
}

// position is the standby's answer to probe.Position.
func (l *replication) position() *pgproto3.DataRow {
	receiving := []byte{1}
	if l.restoring {
		receiving[0] = 0
	}
	encode := func(lsn control.LSN) []byte { return binary.BigEndian.AppendUint64(nil, uint64(lsn)) }
	return &pgproto3.DataRow{Values: [][]byte{receiving, encode(l.received), encode(l.replayed)}}
}

func (s *server) commitsShown() uint64 {
	if s.standby {
		return uint64(s.world.shown)
	}
	return uint64(max(cmp.Or(s.world.woken, s.world.safe), s.world.visible))
}

// serveFrontier is the primary's agent.
func (w *simulation) serveFrontier(happens func() bool) {
	if w.asked == nil || w.asked.eof {
		return
	}
	var asked control.FrontierRequest
	if size := control.ParseFrontierRequest(w.asked.out, &asked); size > 0 && !w.down && w.now >= w.deafUntil && happens() {
		w.asked.out = w.asked.out[size:]
		w.answers = append(w.answers, answerInFlight{w.now + w.answerDelay, control.AppendFrontier(nil, w.withMode(w.gated(asked, &control.Frontier{
			Epoch: w.view.Epoch, Fresh: w.flushed, Safe: w.safe, Visible: cmp.Or(w.woken, w.safe), Lease: 500 * time.Millisecond, Catalog: 1 + w.catalogBumps,
			Replicas: w.replicas(),
		})))})
	}
	for len(w.answers) > 0 && w.answers[0].due <= w.now {
		w.feed.Receive(w.answers[0].frame)
		w.answers = w.answers[1:]
	}
}

// reader asks how many commits there are, and checks each row as soon as it comes.
type reader struct {
	session      *Session
	link         *pipe
	waiting      bool
	since        time.Duration
	acknowledged control.LSN // when it asked
}

// readLoad is readers on a cluster that does not fail.
type readLoad struct {
	*simulation
	readers []*reader
	large   int // one read in so many has a large result; zero for none
	reads   int
	waited  time.Duration
}

func newReadLoad(w *simulation, readers int) *readLoad {
	l := &readLoad{simulation: w}
	for range readers {
		s, link := w.connect()
		l.readers = append(l.readers, &reader{session: s, link: link, waiting: true, since: w.now})
	}
	return l
}

// run returns the mean time of a read.
func (l *readLoad) run(turns int, chance float64) time.Duration {
	l.reads, l.waited = 0, 0
	for range turns {
		l.turn(chance)
		for _, r := range l.readers {
			if l.check(r); !r.waiting && l.random.IntN(6) == 0 {
				l.ask(r)
			}
		}
	}
	if l.reads == 0 {
		l.t.Fatal("no read was answered")
	}
	return l.waited / time.Duration(l.reads)
}

func (l *readLoad) ask(r *reader) {
	text := readCount
	if l.large > 0 && l.random.IntN(l.large) == 0 {
		text = readCounts
	}
	r.waiting, r.since, r.acknowledged = true, l.now, l.safe
	if l.random.IntN(2) == 0 {
		r.session.Receive(encode(&pgproto3.Query{String: text}))
	} else {
		r.session.Receive(encode(&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	}
}

func (l *readLoad) check(r *reader) {
	for msg := r.link.next(); msg != nil; msg = r.link.next() {
		switch body := wire.Body(msg); msg[0] {
		case wire.ErrorResponse:
			l.t.Fatalf("a read got %q", msg)
		case wire.DataRow:
			body.Uint16()
			switch n, _ := strconv.ParseUint(string(body.Value()), 10, 64); {
			case control.LSN(n) < r.acknowledged:
				l.t.Fatalf("stale: read %d commits, after %d were acknowledged", n, r.acknowledged)
			case control.LSN(n) > l.safe:
				l.t.Fatalf("unsafe: read %d commits, of which the quorum has %d", n, l.safe)
			}
		case wire.ReadyForQuery:
			r.waiting, l.reads, l.waited = false, l.reads+1, l.waited+l.now-r.since
		}
	}
	if r.waiting && l.now-r.since > time.Second {
		l.t.Fatalf("a read has no answer: %+v", l.relay.DescribeClients())
	}
}

// TestReplicaReadsAreFreshAndSafe checks P6 and P7 at every speed of the writes,
// the quorum, the standby and the frontier against one another.
func TestReplicaReadsAreFreshAndSafe(t *testing.T) {
	seeded.Each(t, *seeded.Schedules, []string{"on replicas", "too early"}, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
		w := newSimulation(t, seed, 2+int(seed%5))
		w.recorder = &seeded.Recorder{}
		pick := func(choices ...int) int { return choices[w.random.IntN(len(choices))] }
		w.writeRate = float64(pick(1, 20, 300, 1000)) / 1000
		w.quorumDelay, w.standbyDelay = pick(1, 4, 30), pick(1, 4, 30)
		w.answerDelay = time.Duration(pick(0, 1, 4)) * time.Millisecond
		w.probesRefused = seed%10 == 9
		l := newReadLoad(w, pick(1, 4, 16))
		l.large = pick(0, 0, 50)
		l.run(1500, float64(pick(6, 8, 10))/10)
		w.count(seen)
		if lost := w.relay.counters.BackendsLost; lost > 0 {
			t.Errorf("%d backends were lost", lost)
		}
		w.checkAtRest()
		return w.recorder.Digest()
	})
}

// The frontier is far away here, and the replica near, so the time of a read
// counts its trips to the primary. Time is simulated.
func TestReplicaReadTakesOneTripToThePrimary(t *testing.T) {
	const trip = 8 * time.Millisecond
	for _, writeRate := range []float64{0, 1} {
		w := newSimulation(t, 1, 8)
		w.writeRate, w.quorumDelay, w.standbyDelay, w.answerDelay = writeRate, 1, 1, trip
		l := newReadLoad(w, 8)
		l.run(4000, 1)
		before := w.relay.counters
		mean := l.run(4000, 1)
		again, onPrimary := w.relay.counters.TooEarly-before.TooEarly, w.relay.counters.PrimaryReads-before.PrimaryReads
		if counted := w.relay.counters.ReplicaReads - before.ReplicaReads + onPrimary; int(counted) != l.reads {
			t.Errorf("%d reads were answered, and %d counted", l.reads, counted)
		}
		if mean > trip*7/4 || int(again+onPrimary) > l.reads/10 {
			t.Errorf("%v writes a turn: %d reads took %v each; %d ran again and %d on the primary", writeRate, l.reads, mean, again, onPrimary)
		}
	}
}
