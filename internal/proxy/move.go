package proxy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/handover"
	"holdfast/internal/login"
	"holdfast/internal/netloop"
	"holdfast/internal/relay"
	"holdfast/internal/session"
)

// inTransit is how many sessions may wait on each side of the channel. Nobody
// serves those, so the others stay where they are until there is room.
const inTransit = 16

// parcel is a session as it crosses to the successor, beside its socket. Its
// fields are part of handover.Format.
type parcel struct {
	User, Database, Profile string
	Outset                  control.Outset
	Credentials             login.PortableCredentials
	Pass                    string
	PID, Secret             uint32 // the cancel key
	Address                 string
	Age                     time.Duration
	SnapshotDefault         bool
	State                   session.Portable
	Unheard                 *relay.Unheard
	Unsent                  []byte // output that the client has yet to be sent
}

func pack(m relay.Moving, unsent []byte) *parcel {
	w := warrantOf(m.Who)
	return &parcel{
		User: m.Who.User, Database: m.Who.Database, Profile: m.Who.Profile, Outset: m.Who.Outset, Credentials: w.Portable(), Pass: w.pass.Load().text,
		PID: m.Key.PID, Secret: m.Key.Secret, Address: m.Address, Age: m.Age, SnapshotDefault: m.SnapshotDefault,
		State: m.State.Portable(), Unheard: m.Unheard, Unsent: unsent,
	}
}

// fillOutset gives a parcel that lacks an Outset the OIDs that lead its Profile, if its server has any.
func (p *parcel) fillOutset() {
	var role, database uint32
	var super bool
	if _, err := fmt.Sscanf(strings.ReplaceAll(p.Profile, "/", " "), "%d %t %d", &role, &super, &database); err == nil {
		p.Outset.RoleOID, p.Outset.DatabaseOID = role, database
	}
}

func (p *parcel) unpack(restorer *session.Restorer) relay.Moving {
	p.fillOutset()
	w := newWarrant(p.Credentials.Credentials(), p.Pass, time.Time{})
	return relay.Moving{
		Who: relay.Identity{User: p.User, Database: p.Database, Profile: p.Profile, Outset: p.Outset, Credentials: w},
		Key: control.CancelKey{PID: p.PID, Secret: p.Secret}, Address: p.Address, Age: p.Age, SnapshotDefault: p.SnapshotDefault,
		State: restorer.Restore(&p.State), Unheard: p.Unheard,
	}
}

// departures sends sessions to the successor.
type departures struct {
	p         *Proxy
	successor *handover.Successor
	queue     chan departure // only the loop adds to it
	sent      chan int       // gets the total
}

type departure struct {
	parcel *parcel
	socket *os.File
}

func startDepartures(p *Proxy, successor *handover.Successor) *departures {
	d := &departures{p: p, successor: successor, queue: make(chan departure, inTransit), sent: make(chan int, 1)}
	p.loop.Post(func() {
		p.departures = d
		p.relay.BeginMoving()
	})
	go d.send()
	return d
}

// turn runs on the loop, after the relay's.
func (d *departures) turn() { d.p.relay.Move(cap(d.queue)-len(d.queue), d.take) }

func (d *departures) take(link relay.Link, m relay.Moving) bool {
	conn := link.(*netloop.Conn)
	socket, unsent, err := conn.Detach()
	if errors.Is(err, netloop.ErrBound) {
		socket, err = d.splice(conn)
	}
	if err != nil {
		d.p.log.Debug("a session stays for now", "address", m.Address, "error", err)
		return false
	}
	d.queue <- departure{pack(m, unsent), socket}
	return true
}

// splice keeps a TLS connection in this process, and returns a socket that carries its plain text.
func (d *departures) splice(conn *netloop.Conn) (*os.File, error) {
	p := d.p
	if p.sessions.Load()+2*p.spliced.Load()+2*inTransit >= int64(p.current.Load().sockets) {
		return nil, errors.New("too many open files")
	}
	near, far, err := handover.SocketPair()
	if err != nil {
		return nil, err
	}
	if err := conn.Splice(near, func() { p.spliced.Add(-1) }); err != nil {
		far.Close()
		return nil, err
	}
	p.spliced.Add(1)
	return far, nil
}

func (d *departures) send() {
	sent := 0
	for next := range d.queue {
		if err := d.successor.Send(next.parcel, next.socket); err == nil {
			sent++
		} else if !d.p.draining.Load() {
			d.p.log.Error("the new process takes no more sessions", "error", err)
			go d.p.drain(false)
		}
		if next.socket.Close(); len(d.queue) == 0 {
			d.p.loop.Post(func() {}) // a turn, which fills the queue again
		}
	}
	d.successor.Close()
	d.sent <- sent
}

// finish closes the channel, and returns how many sessions have crossed it.
func (d *departures) finish() int {
	d.p.loop.Post(func() {
		d.p.departures = nil
		close(d.queue)
	})
	select {
	case sent := <-d.sent:
		return sent
	case <-d.p.life.Done():
		return 0
	}
}

// arrivals takes in the predecessor's sessions.
type arrivals struct {
	p        *Proxy
	blank    *effects.Analyzer // of a catalog with nothing in it
	restorer *session.Restorer
	room     chan struct{}
}

func newArrivals(p *Proxy) (*arrivals, error) {
	blank, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
	return &arrivals{p, blank, session.NewRestorer(blank), make(chan struct{}, inTransit)}, err
}

// receive returns when the predecessor has no more to send.
func (a *arrivals) receive() {
	p, from := a.p, a.p.process.Predecessor
	defer from.Close()
	for {
		next := new(parcel)
		files, err := from.Receive(next)
		switch {
		case errors.Is(err, io.EOF):
			return
		case err != nil:
			p.log.Error("cannot take more sessions from the old process", "error", err)
			return
		case len(files) == 0:
			err = errors.New("too many open files")
		default:
			err = a.admit(next, files[0])
		}
		a.logLoss(next, err)
	}
}

func (a *arrivals) admit(next *parcel, socket *os.File) error {
	p := a.p
	conn, err := netloop.FileConn(socket)
	if err != nil {
		return err
	}
	m := next.unpack(a.restorer)
	a.room <- struct{}{}
	p.arriving.Add(1)
	p.loop.Post(func() {
		a.logLoss(next, p.relay.Arrive(m, a.blank, func(s *relay.Session) (relay.Link, error) {
			link, err := p.loop.Adopt(conn, s)
			if err == nil {
				link.Write(next.Unsent)
				p.sessions.Add(1)
			}
			return link, err
		}))
		p.arriving.Add(-1)
		<-a.room
	})
	return nil
}

func (a *arrivals) logLoss(lost *parcel, err error) {
	if err != nil {
		a.p.log.Error("cannot take over a session", "address", lost.Address, "error", err)
	}
}
