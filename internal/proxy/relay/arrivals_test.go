package relay

import (
	"bytes"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

func TestPipelinedRequestsWaitForAPrimaryTogether(t *testing.T) {
	for name, request := range map[string][]byte{
		"simple":   encode(&pgproto3.Query{String: insertRow}),
		"extended": encode(&pgproto3.Parse{Query: insertRow}, &pgproto3.Bind{}, &pgproto3.Execute{}, &pgproto3.Sync{}),
	} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 1)
			c, hold := w.newClient(), w.relay.cfg.Hold
			w.crash()
			w.play(time.Second)
			var sent []time.Duration // of the requests that have no answer
			send := func(count int) {
				for range count {
					sent = append(sent, w.now)
					c.s.Receive(request)
				}
			}
			send(200)
			for step := range 1250 {
				if step%35 == 0 {
					send(2)
				}
				w.play(20 * time.Millisecond)
				for msg := c.link.next(); msg != nil; msg = c.link.next() {
					if msg[0] != wire.ErrorResponse {
						continue
					}
					if code, waited := string(wire.Field(msg, 'C')), w.now-sent[0]; code != failure.CodeNoPrimary || waited < hold*9/10 {
						t.Fatalf("%s after %v", code, waited)
					}
					sent = sent[1:]
				}
				if waited := w.now - sent[0]; waited > hold {
					t.Fatalf("no answer after %v", waited)
				}
			}
			w.promote()
			w.play(time.Second)
			served := 0
			for range sent {
				if c.answer() == "" {
					served++
				}
			}
			if served < len(sent)-2 { // the oldest two may run out of time meanwhile
				t.Errorf("the new primary served %d of %d", served, len(sent))
			}
		})
	}
}

// socket keeps the input that its session does not read.
type socket struct {
	*pipe
	held []byte
}

func (s *socket) Unread() bool { return !s.paused && len(s.held) > 0 }

func TestInputThatIsNotReadYetWaitsForAPrimaryToo(t *testing.T) {
	const count, readSize = 900, 64 << 10
	w := newSimulation(t, 1, 1)
	c, hold := w.newClient(), w.relay.cfg.Hold
	request := encode(&pgproto3.Query{String: insertRow + string(bytes.Repeat([]byte(" "), 1000))})
	link := &socket{c.link, bytes.Repeat(request, count)}
	c.s.client.Attach(link)
	w.crash()
	w.play(time.Second)
	refusals := func(d time.Duration) (n int) {
		for end := w.now + d; w.now < end; w.play(20 * time.Millisecond) {
			for link.Unread() {
				read := link.held[:min(len(link.held), readSize)]
				link.held = link.held[len(read):]
				c.s.Receive(read)
			}
			for msg := link.next(); msg != nil; msg = link.next() {
				if msg[0] == wire.ErrorResponse && string(wire.Field(msg, 'C')) == failure.CodeNoPrimary {
					n++
				}
			}
		}
		return n
	}
	for _, want := range []int{count, 1} { // a later request has its own time
		if early, late := refusals(hold*9/10), refusals(hold/10); early != 0 || late != want {
			t.Fatalf("%d requests were refused early and %d in time, want %d", early, late, want)
		}
		link.held = request
	}
}

func TestAPipelinedRequestKeepsItsWaitOverAShortBreak(t *testing.T) {
	for _, c := range []struct{ calm, want time.Duration }{{0, 3500 * time.Millisecond}, {4 * time.Second, 9500 * time.Millisecond}} {
		w := newSimulation(t, 1, 1)
		client := w.newClient()
		w.crash()
		w.play(time.Second)
		client.s.Receive(append(simpleQuery(insertRow), simpleQuery(insertRow)[:3]...)) // the second's turn comes once it is whole
		w.play(6 * time.Second)
		w.promote()
		w.play(100*time.Millisecond + c.calm)
		w.want("the first", client.answer(), "")
		client.s.Receive(simpleQuery(insertRow)[3:])
		w.crash()
		crashed, code := w.now, noAnswer
		for code == noAnswer && w.now-crashed < w.relay.cfg.Hold {
			code = client.answer()
		}
		if waited := w.now - crashed; code == "" || (waited-c.want).Abs() > 500*time.Millisecond {
			t.Errorf("after a break of %v the second got %q after %v, want an error after %v", c.calm, code, waited, c.want)
		}
	}
}

func TestPipelinedRequestsWaitTogetherAcrossWorkers(t *testing.T) {
	for _, request := range bothProtocols {
		for _, deathEvery := range []int{13, 170, 350} {
			w := newSimulation(t, 1, 1)
			c, hold := w.newClient().keep(), w.relay.cfg.Hold
			w.crash()
			w.play(time.Second)
			var sent []time.Duration // of the requests that have no answer
			for step := range 1250 {
				for i := 0; i < 3 && step%35 == 0; i++ {
					sent = append(sent, w.now)
					c.s.Receive(request)
				}
				if step%deathEvery == deathEvery-1 {
					c.checkpoint()
					c.inherit()
				}
				w.play(20 * time.Millisecond)
				for msg := c.link.next(); msg != nil; msg = c.link.next() {
					if msg[0] != wire.ErrorResponse {
						continue
					}
					if code, waited := string(wire.Field(msg, 'C')), w.now-sent[0]; code != failure.CodeNoPrimary || waited < hold*9/10 {
						t.Fatalf("with a death in %d steps: %s after %v", deathEvery, code, waited)
					}
					sent = sent[1:]
				}
				if waited := w.now - sent[0]; waited > hold {
					t.Fatalf("with a death in %d steps: no answer after %v", deathEvery, waited)
				}
			}
		}
	}
}
