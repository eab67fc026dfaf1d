package relay

import (
	"bytes"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/wire"
)

// stackOf has each client send its read in one turn, and returns the replica's backend that they have all been sent to.
func stackOf(t *testing.T, texts ...string) (*simulation, []simpleClient, *server) {
	w := newSimulation(t, 1, 2)
	w.relay.cfg.StackDepth = len(texts)
	var clients []simpleClient
	for _, text := range texts {
		c := w.newClient()
		c.prepare(text)
		clients = append(clients, c)
	}
	for range 30 {
		for _, c := range clients {
			c.call() // until it is known to be short
		}
	}
	w.relay.lone = placing.Lone{} // or the primary would serve the first
	for _, c := range clients {
		c.s.Receive(encode(&pgproto3.Bind{PreparedStatement: "s"}, &pgproto3.Execute{}, &pgproto3.Sync{}))
	}
	for range 100 {
		w.relay.Turn()
		for _, s := range w.servers {
			if s.standby && len(s.backend.users) == len(texts) {
				return w, clients, s
			}
		}
		w.turn(1)
	}
	t.Fatal("the reads are not in one stack")
	return nil, nil, nil
}

// outlineOf gives an E for each Execute of a client's, and an S for each Sync that comes before the last of them.
func outlineOf(s *server, reads int) (outline string) {
	for msg := range wire.Messages(s.out) {
		if kind := msg[0]; kind == wire.Execute && reads > 0 {
			outline, reads = outline+"E", reads-1
		} else if kind == wire.Sync && reads > 0 {
			outline += "S"
		}
	}
	return outline
}

func TestStackedReadsShareASyncUnlessOneCouldTell(t *testing.T) {
	for middle, want := range map[string]string{readCount: "EEEE", "select now() from t": "EESESE"} {
		w, clients, s := stackOf(t, readCount, readCount, middle, readCount)
		w.want("what the server is sent with "+middle, outlineOf(s, 4), want)
		w.want("portals that are closed", bytes.Count(s.out, closeUnnamedPortal) >= 3, true)
		for _, c := range clients {
			w.want("the answer", c.answer(), "")
		}
	}
}

func TestAnErrorAmongReadsThatShareASyncRunsThemAllAgain(t *testing.T) {
	for before := range 3 * 3 { // a Bind, an Execute and a Close for each
		w, clients, s := stackOf(t, readCount, readCount, readCount)
		for range before {
			s.step()
		}
		s.timedOut = true
		for _, c := range clients {
			w.want("the answer", c.answer(), "")
			c.call()
		}
		w.want("the error has come", s.timedOut, false)
		w.checkAtRest()
	}
}

// The server has not said how far it has come, so the one in front need not be the one that is running.
func TestACancelAmongReadsThatShareASyncStopsOnlyItsOwn(t *testing.T) {
	for cancelled := range 3 {
		w, clients, s := stackOf(t, readCount, readCount, readCount)
		w.relay.Cancel(clients[cancelled].s.key)
		w.want("signals", s.backend.cancels, 0)
		for i, c := range clients {
			w.want("the answer", c.answer(), map[bool]string{true: failure.CodeCanceled}[i == cancelled])
		}
	}
}

func TestNoReadWaitsForASlowOneWhoseSyncItShares(t *testing.T) {
	w, _, s := stackOf(t, readCount, readCount, readCount)
	w.now += 2 * s.backend.Line.Patience()
	w.relay.Turn()
	w.want("reads that stay", len(s.backend.users), 0)
}
