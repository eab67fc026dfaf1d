package relay

import (
	"strconv"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

// pipeliner sends reads without waiting for the earlier ones.
type pipeliner struct {
	*reader
	floors   []control.LSN // for each request that is open, what was acknowledged when it was sent
	seen     control.LSN
	answered bool // the oldest has had its tag or an error
	prepares bool // the oldest is only a Parse
}

func (p *pipeliner) take(w *simulation, mayBeCancelled bool) {
	for msg := p.link.next(); msg != nil; msg = p.link.next() {
		switch body := wire.Body(msg); {
		case msg[0] == wire.DataRow:
			body.Uint16()
			n, _ := strconv.ParseUint(string(body.Value()), 10, 64)
			if least := max(p.seen, p.floors[0]); control.LSN(n) < least || control.LSN(n) > w.safe {
				w.t.Fatalf("a read showed %d commits, and not %d to %d", n, least, w.safe)
			}
			p.seen = control.LSN(n)
		case msg[0] == wire.ErrorResponse && (!mayBeCancelled || string(wire.Field(msg, 'C')) != failure.CodeCanceled):
			w.t.Fatalf("a read got %q", msg)
		case msg[0] == wire.ErrorResponse, msg[0] == wire.CommandComplete, msg[0] == wire.ParseComplete && p.prepares:
			p.answered = true
		case msg[0] == wire.ReadyForQuery:
			if !p.answered || len(p.floors) == 0 {
				w.t.Fatal("a request has ended without an answer")
			}
			p.floors, p.answered, p.prepares = p.floors[1:], false, false
		}
	}
}

func TestEachReadOfATrainHasOneFreshAnswer(t *testing.T) {
	trains := 0
	for seed := range uint64(*seeded.Schedules) / 4 {
		w := newSimulation(t, seed, 3+int(seed%4))
		pick := func(choices ...int) int { return choices[w.random.IntN(len(choices))] }
		w.relay.cfg.StackDepth, w.writeRate = 8, float64(pick(1, 20, 1000))/1000
		w.quorumDelay, w.standbyDelay = pick(1, 4), pick(1, 4, 30)
		var clients []*pipeliner
		for _, r := range newReadLoad(w, pick(1, 4)).readers {
			clients = append(clients, &pipeliner{reader: r, floors: []control.LSN{0}, answered: true}) // the greeting
		}
		const busy, all = 600, 20000
		faulty, open := seed%2 == 1, 1
		for turn := 0; turn < busy || open > 0; turn++ {
			if turn == all {
				t.Fatalf("seed %d: %d reads have no answer", seed, open)
			}
			w.turn(0.9)
			open = 0
			for _, p := range clients {
				if p.take(w, faulty); turn < busy && len(p.floors) < 12 && w.random.IntN(4) == 0 {
					text := []string{readCount, readCounts}[w.random.IntN(100)/99]
					p.floors = append(p.floors, w.safe)
					p.session.Receive(encode(&pgproto3.Parse{Query: text}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}))
				}
				if s := p.session; s.w != nil && s.w.train.Joined() > 0 {
					switch trains++; {
					case !faulty || w.random.IntN(20) > 0:
					case s.backend == nil || w.random.IntN(2) == 0:
						w.relay.Cancel(s.key)
					default:
						s.backend.lose(nil)
					}
				}
				open += len(p.floors)
			}
		}
		w.checkAtRest()
	}
	if *seeded.Schedules >= 20 && trains == 0 {
		t.Error("no train was formed")
	}
}

// A Parse that waits for a replica has asked what it must see. If the proxy then answers it, that is too old for the read behind it.
func TestAReadDoesNotInheritTheTicketOfTheRequestBefore(t *testing.T) {
	answeredEarly := 0
	for seed := range uint64(40) {
		w := newSimulation(t, seed, 3)
		w.writeRate, w.quorumDelay, w.standbyDelay = 1, 1, 30
		p := &pipeliner{reader: newReadLoad(w, 1).readers[0], floors: []control.LSN{0}, answered: true}
		send := func(msgs ...pgproto3.FrontendMessage) {
			p.floors = append(p.floors, w.safe)
			p.session.Receive(encode(msgs...))
		}
		finish := func() {
			for turn := 0; len(p.floors) > 0; turn++ {
				if turn == 20000 {
					t.Fatalf("seed %d: a read has no answer", seed)
				}
				w.turn(0.9)
				p.take(w, false)
			}
		}
		finish()
		for round := range 12 {
			p.prepares = true
			send(&pgproto3.Parse{Name: strconv.Itoa(round), Query: readCount}, &pgproto3.Sync{})
			for range w.random.IntN(12) {
				w.turn(0.9)
			}
			send(&pgproto3.Parse{Query: readCount}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{})
			if s := p.session; s.w != nil && !s.w.started && s.w.proof.Ticket() != 0 && s.w.wait == flow.ForFresh {
				answeredEarly, s.w.stalled = answeredEarly+1, true
				s.wake()
			}
			finish()
		}
	}
	if answeredEarly == 0 {
		t.Error("no Parse was waiting")
	}
}
