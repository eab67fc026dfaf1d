package client

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"time"

	"holdfast/internal/shared/control"
)

const (
	// A round costs the primary a query, so in a storm many logins share one. The next begins no sooner than spacingPerLogin after it
	// for each login that shared it, up to mostSpacing. A client that logs in again and again, alone, does not wait.
	spacingPerLogin, mostSpacing = 250 * time.Microsecond, 2 * time.Millisecond
	// roundPatience is how long a round may take before its stream is given up.
	roundPatience = time.Second
)

// DialRoles opens the connection of a RoleStream to the primary, as a *tls.Conn over dial's connection.
func (c *Client) DialRoles(ctx context.Context, dial control.DialFunc) (net.Conn, error) {
	addr, _ := c.primary()
	if addr == "" {
		return nil, errNoPrimary
	}
	conn, err := control.OpenStream(ctx, dial, c.tls, addr, control.PathRoleStream)
	if err != nil {
		return nil, err
	}
	return conn, nil
}

// RoleStream looks roles up from an event loop, at the cost of one send and one
// read a round. Each answer was read after its question was asked, so nothing is
// ever cached. Unlike Client.Role it does not retry. The zero value has no connection.
type RoleStream struct {
	link          roleLink
	in            []byte
	waiting, sent round
	began         time.Duration // when the latest round did
	spacing       time.Duration // from then to the next
}

// roleLink is a connection whose methods neither block nor call back. Closed follows Abort.
type roleLink interface {
	Write(p []byte)
	Abort()
}

// round is some distinct logins, with those who wait for each.
type round struct {
	logins  []control.Login
	answers map[control.Login][]func(*control.Role)
	askers  int
}

// Connected hands the stream a connection from DialRoles, whose events go to Receive and Closed.
func (s *RoleStream) Connected(link roleLink) { s.link = link }

// Up reports whether there is a connection.
func (s *RoleStream) Up() bool { return s.link != nil }

// Ask has answer called once: with the role, which it must not change, or with nil if the stream cannot tell.
func (s *RoleStream) Ask(login control.Login, answer func(*control.Role)) {
	if s.link == nil {
		answer(nil)
		return
	}
	login, r := login.Plain(), &s.waiting
	if r.answers == nil {
		r.answers = map[control.Login][]func(*control.Role){}
	}
	if r.answers[login] == nil {
		r.logins = append(r.logins, login)
	}
	r.answers[login] = append(r.answers[login], answer)
	r.askers++
}

// Turn begins a round if one is due, and returns how long the stream can do without another call.
func (s *RoleStream) Turn(now time.Duration) time.Duration {
	switch age := now - s.began; {
	case len(s.sent.logins) > 0 && age >= roundPatience:
		s.Drop()
	case len(s.sent.logins) > 0:
		return roundPatience - age
	case len(s.waiting.logins) > 0 && age < s.spacing:
		return s.spacing - age
	case len(s.waiting.logins) > 0:
		s.sent, s.waiting, s.began = s.waiting, s.sent, now
		s.spacing = min(time.Duration(s.sent.askers-1)*spacingPerLogin, mostSpacing)
		line, _ := json.Marshal(s.sent.logins) // strings cannot fail
		s.link.Write(append(line, '\n'))
	}
	return roundPatience
}

// Receive takes input.
func (s *RoleStream) Receive(p []byte) {
	if s.in = append(s.in, p...); !bytes.HasSuffix(p, []byte{'\n'}) {
		return
	}
	var roles []control.Role
	if json.Unmarshal(s.in, &roles) != nil || len(roles) != len(s.sent.logins) {
		s.Drop()
		return
	}
	s.in = s.in[:0]
	s.sent.end(roles)
}

// Drained does nothing, since only one round is sent at a time.
func (s *RoleStream) Drained() {}

// Drop ends the connection, if there is one.
func (s *RoleStream) Drop() {
	if s.link != nil {
		s.link.Abort()
	}
}

// Closed says that the connection has ended.
func (s *RoleStream) Closed() {
	s.link, s.in = nil, nil
	s.sent.end(nil)
	s.waiting.end(nil)
}

// end gives each login its role, or nil if there are none, and empties the round.
func (r *round) end(roles []control.Role) {
	for i, login := range r.logins {
		var role *control.Role
		if roles != nil {
			role = &roles[i]
		}
		for _, answer := range r.answers[login] {
			answer(role)
		}
	}
	r.logins, r.askers = r.logins[:0], 0
	clear(r.answers)
}
