package proxy

import (
	"errors"
	"slices"
	"time"

	"holdfast/internal/proxy/handover"
	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
)

const (
	// inTransit is how many sessions may be on their way to a worker's loop. Nobody
	// serves those, so in an upgrade the others stay where they are until there is room.
	inTransit = 32
	// transitPoll is how soon a worker looks whether its successor has made room.
	transitPoll = time.Millisecond
)

// departures passes sessions to the successor, through the keeper. All but finish is for the loop.
type departures struct {
	p         *Proxy
	successor *handover.Successor
	underWay  []departure
	passed    int
}

type departure struct {
	netloop.Passage
	at time.Time
}

func startDepartures(p *Proxy, successor *handover.Successor) *departures {
	d := &departures{p: p, successor: successor}
	p.loop.Post(func() {
		p.departures = d
		p.relay.BeginMoving()
	})
	return d
}

// turn runs after the relay's, and returns how long the loop may sleep.
func (d *departures) turn() time.Duration {
	// One whose client has left meanwhile may never be taken.
	d.underWay = slices.DeleteFunc(d.underWay, func(left departure) bool {
		over := left.Taken() || time.Since(left.at) > time.Second
		if over {
			left.Forget()
		}
		return over
	})
	if d.p.relay.Move(inTransit-len(d.underWay), d.free, d.pass); len(d.underWay) > 0 {
		return transitPoll
	}
	return time.Hour
}

// free returns a link for the session that can leave the process. A TLS connection that
// cannot stays here, and the session gets a socket that carries its plain text.
func (d *departures) free(link relay.Link, s *relay.Session) (relay.Link, error) {
	p, conn := d.p, link.(*netloop.Conn)
	if !conn.Bound() {
		return conn, nil
	}
	if p.sessions.Load()+2*p.spliced.Load()+2*inTransit >= int64(p.current.Load().sockets) {
		return nil, errors.New("too many open files")
	}
	near, far, err := handover.SocketPair()
	if err != nil {
		return nil, err
	}
	plain, err := netloop.FileConn(far)
	var inner *netloop.Conn
	if err == nil {
		inner, err = p.loop.Adopt(plain, s)
	}
	if err != nil {
		near.Close()
		return nil, err
	}
	if err := conn.Splice(near, func() { p.spliced.Add(-1) }); err != nil {
		inner.Abort() // which ends the session
		conn.Abort()
		return nil, err
	}
	p.spliced.Add(1)
	return inner, nil
}

func (d *departures) pass(link relay.Link) bool {
	passage, passed := link.(*netloop.Conn).Pass()
	if passed {
		d.underWay = append(d.underWay, departure{passage, time.Now()})
		d.passed++
	}
	return passed
}

// finish tells the successor that it has them all, and returns their number.
func (d *departures) finish() int {
	p := d.p
	p.await(func() bool { return onLoop(p, func() int { return len(d.underWay) }) == 0 }, callTimeout)
	d.successor.Close()
	return onLoop(p, func() int {
		p.departures = nil
		return d.passed
	})
}
