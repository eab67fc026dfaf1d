package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// treadmill drives many sessions through one request each, over and over,
// against servers that allocate nothing.
type treadmill struct {
	*simulation
	sessions []*Session
	links    []*treadLink
	request  []byte
	replies  [256][]byte // by the type of message that they answer
	answer   control.Frontier
	buffer   []byte
	touched  []*treadLink
	record   []byte
	saved    int // checkpoints
}

// treadLink is kept as the event loop would keep it.
type treadLink struct {
	*pipe
	m       *treadmill
	s       *Session
	slot    *checkpoint.Slot
	touched bool
}

func (l *treadLink) Keep() *checkpoint.Slot {
	l.slot = l.m.relay.keeping.arena.NewSlot()
	return l.slot
}

func (l *treadLink) Touch() {
	if !l.touched {
		l.touched, l.m.touched = true, append(l.m.touched, l)
	}
}

func (l *treadLink) Write(p []byte) {
	l.pipe.Write(p)
	l.Touch()
}

func (m *treadmill) checkpoint() {
	for _, l := range m.touched {
		m.record, l.touched = l.slot.Commit(l.s.Checkpoint(m.record[:0])), false
	}
	m.saved, m.touched = m.saved+len(m.touched), m.touched[:0]
	m.relay.keeping.arena.EndTurn()
}

const pointRead = "select * from t where id = 7"

var hotRequests = map[string][]byte{
	"simple":   encode(&pgproto3.Query{String: pointRead}),
	"prepared": encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Describe{ObjectType: 'P'}, &pgproto3.Execute{}, &pgproto3.Sync{}),
	"extended": encode(&pgproto3.Parse{Query: pointRead}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}),
	"write":    encode(&pgproto3.Bind{PreparedStatement: "w"}, &pgproto3.Execute{}, &pgproto3.Sync{}),
}

func newTreadmill(t testing.TB, sessions int, request []byte) *treadmill {
	m := &treadmill{simulation: newSimulation(t, 1, 32), request: request}
	m.relay.cfg.StackDepth = 16
	for range sessions {
		s, link := m.connect()
		s.Receive(encode(&pgproto3.Parse{Name: "s", Query: pointRead}, &pgproto3.Parse{Name: "w", Query: "insert into t values (1)"}, &pgproto3.Sync{}))
		m.sessions, m.links = append(m.sessions, s), append(m.links, &treadLink{pipe: link, m: m, s: s})
	}
	for range 3 {
		for _, s := range m.sessions {
			s.Receive(request)
		}
		for len(m.relay.active) > 0 {
			m.turn(1)
		}
	}
	m.relay.KeepIn(checkpoint.NewArena(make([]byte, 12<<20), func([]byte) {}), func(Login) []byte { return nil })
	for _, l := range m.links {
		l.s.client = outbox.To(l)
		l.s.startKeeping()
	}
	done := wire.AppendText(nil, wire.CommandComplete, "SELECT 0")
	m.replies = [256][]byte{
		wire.Query: wire.AppendReady(done, wire.Idle), wire.Sync: wire.AppendReady(nil, wire.Idle), wire.Execute: done[:len(done):len(done)],
		wire.Parse: wire.Begin(nil, wire.ParseComplete), wire.Bind: wire.Begin(nil, wire.BindComplete),
		wire.Close: wire.Begin(nil, wire.CloseComplete), wire.Describe: append(frontend.DescribeNoParameters[:7:7], wire.Begin(nil, wire.NoData)...),
	}
	m.answer = m.relay.frontier.Latest
	m.round()
	return m
}

func (m *treadmill) round() {
	for i, s := range m.sessions {
		m.links[i].out = m.links[i].out[:0]
		m.links[i].Touch()
		s.Receive(m.request)
	}
	defer m.checkpoint()
	for len(m.relay.active) > 0 {
		m.now += 200 * time.Microsecond
		m.relay.Turn()
		m.checkpoint()
		for _, s := range m.servers {
			if len(s.out) == 0 {
				continue
			}
			m.buffer = m.buffer[:0]
			for rest := s.out; len(rest) > 0; rest = rest[wire.Size(rest):] {
				m.buffer = append(m.buffer, m.replies[rest[0]]...)
			}
			s.out = s.out[:0]
			s.backend.Receive(m.buffer)
		}
		for len(m.asked.out) > 0 {
			m.asked.out = m.asked.out[:len(m.asked.out)-len(control.AppendFrontierRequest(m.buffer[:0], control.FrontierRequest{}))]
			m.buffer = control.AppendFrontier(m.buffer[:0], &m.answer)
			m.feed.Receive(m.buffer)
		}
	}
}

// An unnamed statement is not among these: the session has to keep a copy of its text.
func TestHotPathDoesNotAllocate(t *testing.T) {
	const sessions = 500
	for _, name := range []string{"simple", "prepared", "write"} {
		m := newTreadmill(t, sessions, hotRequests[name])
		if perRequest := testing.AllocsPerRun(20, m.round) / sessions; perRequest > 0.05 {
			t.Errorf("%s: %.2f allocations for each request", name, perRequest)
		}
		if got := m.links[0].out; len(got) == 0 || got[0] == wire.ErrorResponse {
			t.Errorf("%s: the answer was %q", name, got)
		}
	}
}

// BenchmarkRequest is the cost of the rules alone, without any system call.
func BenchmarkRequest(b *testing.B) {
	const sessions = 64
	for name, request := range hotRequests {
		b.Run(name, func(b *testing.B) {
			m := newTreadmill(b, sessions, request)
			for b.Loop() {
				m.round()
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*sessions), "ns/request")
			b.ReportMetric(float64(m.saved)/float64((b.N+1)*sessions), "checkpoints/request")
		})
	}
}

// BenchmarkRows is the cost of the rules for each row of a result.
func BenchmarkRows(b *testing.B) {
	const sessions, rows = 64, 100
	m := newTreadmill(b, sessions, hotRequests["prepared"])
	row, _ := (&pgproto3.DataRow{Values: [][]byte{make([]byte, 8), make([]byte, 96)}}).Encode(nil)
	m.replies[wire.Execute] = append(bytes.Repeat(row, rows), m.replies[wire.Execute]...)
	for b.Loop() {
		m.round()
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*sessions*rows), "ns/row")
}
