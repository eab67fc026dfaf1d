package relay

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

const insertRow = "insert into t values (1)"

// crowd is clients of one user who all send the same statement.
type crowd struct {
	w       *simulation
	request []byte
	members []*member
	// perTurn is how many statements are sent each turn, as far as members are free.
	perTurn, owed float64
	outcome
}

type member struct {
	session *Session
	link    *pipe
	waiting bool
	since   time.Duration
	refused bool
}

// outcome is what a crowd has been answered.
type outcome struct {
	served, refused               int
	longestServed, longestRefused time.Duration
}

// newCrowd logs the clients in. They send nothing until perTurn is set.
func (w *simulation) newCrowd(user, text string, clients int) *crowd {
	c := &crowd{w: w, request: encode(&pgproto3.Query{String: text})}
	for range clients {
		m := &member{session: w.relay.NewSession(&Client{}), link: &pipe{}, waiting: true, since: w.now}
		m.session.Start(m.link, Identity{User: user, Database: "d"})
		c.members = append(c.members, m)
	}
	for deadline := w.now + 5*time.Second; c.served < clients; w.play(time.Millisecond, c) {
		if w.now > deadline {
			w.t.Fatalf("%d of %d clients have logged in", c.served, clients)
		}
	}
	c.outcome = outcome{}
	return c
}

// play runs the simulation and the crowds for some time.
func (w *simulation) play(d time.Duration, crowds ...*crowd) {
	for end := w.now + d; w.now < end; w.turn(0.8) {
		for _, c := range crowds {
			c.step()
		}
	}
}

func (c *crowd) step() {
	c.owed = min(c.owed, 1) + c.perTurn
	for _, m := range c.members {
		for msg := m.link.next(); msg != nil; msg = m.link.next() {
			c.take(m, msg)
		}
		if !m.waiting && c.owed >= 1 {
			c.owed--
			m.waiting, m.since = true, c.w.now
			m.session.Receive(c.request)
		}
	}
}

func (c *crowd) take(m *member, msg []byte) {
	switch took := c.w.now - m.since; {
	case msg[0] == wire.ErrorResponse:
		if m.refused = true; string(wire.Field(msg, 'C')) != failure.CodeTooMany {
			c.w.t.Fatalf("a client got %q", msg)
		}
	case msg[0] != wire.ReadyForQuery:
	case m.refused:
		m.waiting, m.refused, c.refused, c.longestRefused = false, false, c.refused+1, max(c.longestRefused, took)
	default:
		m.waiting, c.served, c.longestServed = false, c.served+1, max(c.longestServed, took)
	}
}

// openOn returns the server connections of a node that the relay has not given up.
func (w *simulation) openOn(node string) (servers []*server) {
	for _, s := range w.servers {
		if s.node == node && !s.eof && !s.dead {
			servers = append(servers, s)
		}
	}
	return servers
}
