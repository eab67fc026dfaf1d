package proxy

import (
	"bytes"
	"encoding/gob"
	"errors"
	"net"
	"syscall"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/keeper"
	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

// arrivals takes in the sessions of a worker that has died, or is being upgraded.
type arrivals struct {
	p     *Proxy
	blank *effects.Analyzer // of a catalog with nothing in it
	room  chan struct{}

	// For the offers of one arena.
	restorer *session.Restorer
	logins   map[uint32]relay.Login
}

func newArrivals(p *Proxy) (*arrivals, error) {
	blank, err := effects.NewAnalyzer(effects.BuildCatalog(nil, nil, nil))
	return &arrivals{p: p, blank: blank, room: make(chan struct{}, 4*inTransit)}, err
}

// savedLogin is a relay.Login in a checkpoint. Its fields are part of checkpoint.Format.
type savedLogin struct {
	User, Database, Profile string
	Outset                  control.Outset
	Credentials             login.PortableCredentials
	Pass                    string
	SnapshotDefault         bool
	Cluster, Alias          string
}

// encodeGob is for values that it can encode. Unlike JSON, it leaves strings as the bytes that they are.
func encodeGob(value any) []byte {
	var data bytes.Buffer
	if err := gob.NewEncoder(&data).Encode(value); err != nil {
		panic(err)
	}
	return data.Bytes()
}

func encodeLogin(l relay.Login) []byte {
	w := warrantOf(l.Who)
	return encodeGob(savedLogin{l.Who.User, l.Who.Database, l.Who.Profile, l.Who.Outset, w.Portable(), w.pass.Load().text, l.SnapshotDefault, l.Cluster, l.Who.Alias})
}

func (a *arrivals) login(from *checkpoint.Source, cell uint32) (relay.Login, error) {
	if l, known := a.logins[cell]; known {
		return l, nil
	}
	var saved savedLogin
	data, err := from.Note(cell)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(data)).Decode(&saved)
	}
	if err != nil {
		return relay.Login{}, err
	}
	who := relay.Identity{User: saved.User, Database: saved.Database, Alias: saved.Alias, Profile: saved.Profile, Outset: saved.Outset}
	who.Credentials = newWarrant(saved.Credentials.Credentials(), saved.Pass, time.Time{})
	a.logins[cell] = relay.Login{Who: who, SnapshotDefault: saved.SnapshotDefault, Cluster: saved.Cluster}
	return a.logins[cell], nil
}

// release has an arena unmapped once the loop has taken all that has come from it.
func (a *arrivals) release(unmap func()) {
	a.restorer, a.logins = nil, nil
	a.p.loop.Post(unmap)
}

// take does off the loop all that it can.
func (a *arrivals) take(o keeper.Offer) {
	p := a.p
	if a.restorer == nil {
		a.restorer, a.logins = session.NewRestorer(a.blank), map[uint32]relay.Login{}
	}
	var saved *checkpoint.Saved
	var conn *netloop.Inherited
	err := checkpoint.ErrDamaged
	if o.Arena != nil {
		saved, err = o.Arena.Read(o.Cell)
	}
	if err == nil {
		conn, err = netloop.Inherit(o.Socket, saved)
	}
	if err != nil {
		if !errors.Is(err, net.ErrClosed) { // its client has left
			a.logLoss(err)
		}
		_ = syscall.Close(o.Socket)
		p.keeper.Drop(o.Cookie)
		return
	}
	var in *takeover.Inherited
	var farewell []byte
	var fatal *wire.Error
	if len(conn.Progress) > 0 {
		in, farewell, err = takeover.Inherit(conn.Progress, saved, a.restorer, func(cell uint32) (relay.Login, error) { return a.login(o.Arena, cell) })
		if !errors.As(err, &fatal) {
			a.logLoss(err)
		}
	}
	a.room <- struct{}{}
	p.arriving.Add(1)
	p.loop.Post(func() {
		var err error
		if fatal != nil {
			p.relay.ReportFailure(fatal)
		}
		if in != nil {
			err = a.resume(conn, in)
		} else {
			err = p.loop.Dismiss(conn, farewell)
		}
		if err != nil {
			a.logLoss(err)
			p.keeper.Drop(o.Cookie)
		}
		p.arriving.Add(-1)
		<-a.room
	})
}

func (a *arrivals) resume(from *netloop.Inherited, in *takeover.Inherited) error {
	p := a.p
	p.admissions.arrivedAt = time.Now()
	in.InputCame(from.InputAt)
	if in.Encryption == "" { // the release before did not note it
		in.Encryption = standin.EncryptionBy(from.Secure())
	}
	var conn *netloop.Conn
	return p.relay.TakeOver(in, a.blank, func(s *relay.Session) (_ relay.Link, err error) {
		if conn, err = p.loop.Resume(from, s); err == nil {
			p.sessions.Add(1)
		}
		return conn, err
	}, func() { conn.CatchUp(from) })
}

func (a *arrivals) logLoss(err error) {
	if err != nil {
		a.p.log.Error("cannot take over a session", "error", err)
	}
}
