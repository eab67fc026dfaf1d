package takeover

import (
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// Login is what the sessions of a class have in common.
type Login struct {
	Who             login.Identity
	SnapshotDefault bool
	Cluster         string // its name
}

// Moving is a session on its way to another relay.
type Moving struct {
	Login
	Key        control.CancelKey
	Address    string
	Encryption standin.Encryption
	Age        time.Duration
	State      *session.State
	Unheard    *dialogue.Unheard
}

// Inherited is a session as another process has left it.
type Inherited struct {
	Login
	*Remains
}

// Inherit reads what a session's Checkpoint has appended, and needs no relay. See Read.
func Inherit(record []byte, saved *checkpoint.Saved, restorer *session.Restorer, loginIn func(cell uint32) (Login, error)) (in *Inherited, farewell []byte, err error) {
	in = &Inherited{}
	in.Remains, farewell, err = Read(record, saved, restorer, func(cell uint32) (err error) {
		in.Login, err = loginIn(cell)
		return err
	})
	if err != nil {
		return nil, farewell, err
	}
	return in, nil, nil
}

// AsMoving is the part that any session brings to another process.
func (in *Inherited) AsMoving(now time.Time) Moving {
	return Moving{Login: in.Login, Key: in.Key, Address: in.Address, Encryption: in.Encryption, Age: now.Sub(in.Born), State: in.State, Unheard: in.Unheard}
}
