package interruption

import (
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// Frozen is what the client knew when its attempt was thrown away.
type Frozen struct {
	live  dialogue.Place
	owed  bool // it awaits a reply to something that was sent
	known []session.Change
}

// Freeze takes where the client stands, whether it awaits a reply to something before that, and the changes to its statements of which it knows.
func Freeze(live dialogue.Place, owed bool, known []session.Change) Frozen {
	return Frozen{live, owed, known}
}

// Place returns the first of those.
func (f *Frozen) Place() *dialogue.Place { return &f.live }

// Owed returns the second.
func (f *Frozen) Owed() bool { return f.owed }

// Known returns the third.
func (f *Frozen) Known() []session.Change { return f.known }

// GiveUp moves the client to where it is to be answered, once the transaction will not go on.
func (f *Frozen) GiveUp(live dialogue.Place, owed bool) { f.live, f.owed = live, owed }

// Idle reports whether the client has had its answer to all of the input.
func (f *Frozen) Idle(in []byte) bool {
	return !f.owed && !f.live.Script.Active() && f.live.Pos() == len(in)
}

// GoesOn reports whether the request in that input has more statements. A request whose Sync has yet to come may.
func (f *Frozen) GoesOn(in []byte) bool {
	if f.live.Script.Active() {
		return f.live.Script.Unfinished()
	}
	for msg := range wire.Messages(in[min(f.live.Pos(), len(in)):]) {
		if kind := msg[0]; kind == wire.Sync || kind == wire.Execute || kind == wire.Query || kind == wire.FunctionCall {
			return kind != wire.Sync
		}
	}
	return true
}
