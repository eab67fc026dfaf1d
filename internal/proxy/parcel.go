package proxy

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

// parcel is a session as a proxy of handover.Format 1 sends it, beside its socket.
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
	Unheard                 *dialogue.Unheard
	Unsent                  []byte // output that the client has yet to be sent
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
		Login: relay.Login{Who: relay.Identity{User: p.User, Database: p.Database, Profile: p.Profile, Outset: p.Outset, Credentials: w}, SnapshotDefault: p.SnapshotDefault},
		Key:   control.CancelKey{PID: p.PID, Secret: p.Secret}, Address: p.Address, Age: p.Age,
		State: restorer.Restore(&p.State), Unheard: p.Unheard,
	}
}

// receiveParcels returns when the predecessor has no more to send.
func (a *arrivals) receiveParcels() {
	p, from, restorer := a.p, a.p.process.Predecessor, session.NewRestorer(a.blank)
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
			err = a.admitParcel(next.unpack(restorer), next.Unsent, files[0])
		}
		a.logLoss(next.Address, err)
	}
}

func (a *arrivals) admitParcel(m relay.Moving, unsent []byte, socket *os.File) error {
	p := a.p
	conn, err := netloop.FileConn(socket)
	if err != nil {
		return err
	}
	a.room <- struct{}{}
	p.arriving.Add(1)
	p.loop.Post(func() {
		a.logLoss(m.Address, p.relay.Arrive(m, a.blank, func(s *relay.Session) (relay.Link, error) {
			link, err := p.loop.Adopt(conn, s)
			if err == nil {
				link.Write(unsent)
				p.sessions.Add(1)
			}
			return link, err
		}))
		p.arriving.Add(-1)
		<-a.room
	})
	return nil
}
