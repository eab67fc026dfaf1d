package relay

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The read has all its replies but those of its stack's check. Ahead of these comes a report for a session that has left the stack.
func TestAReadIsNotToldTheParameterOfOneThatHasLeftItsStack(t *testing.T) {
	w := newSimulation(t, 1, 1)
	c := w.newClient()
	w.want("a first read", c.query(readCount), "")
	s, b := c.s, w.relay.backends[0]
	s.activate()
	s.backend, b.users = b, []*Session{s}
	read := &effects.Query{}
	s.w.started, s.w.seat, s.w.backendStatus = true, placing.AmongReads, wire.Idle
	s.w.plan.Survey(nil, &placing.Request{Simple: []byte{wire.Query}, First: read, Query: read, AtStart: true, MayBeRead: true}, &s.w.avoid, &s.w.train)
	s.w.flight.Drain()
	b.sendAlone(syncMessage, expect{role: exchange.Client})
	s.send(syncMessage, exchange.Optional)

	report, _ := (&pgproto3.ParameterStatus{Name: "application_name", Value: "another's"}).Encode(nil)
	b.Receive(wire.AppendReady(report, wire.Idle))
	s.noteEnd()
	w.want("that it has something to be told", s.w.params != nil, false)
}
