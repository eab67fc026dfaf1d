package takeover

import (
	"cmp"
	"strings"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

const (
	// MaxCrashes is how many processes a request may end before it is refused.
	MaxCrashes     = 2
	lostCheckpoint = "what the proxy's last worker had kept of it is damaged"
)

var errCrashes = failure.Explained(failure.New("XX000", "the request is refused, since the proxy has crashed twice while it worked on it"),
	"It took no effect. The proxy's log has the details.", "")

// Head is what a record has of the session itself, besides its values.
type Head struct {
	Inherited uint8 // a bit for each setting that it has from its class
	Seen      control.LSN
	Primary   string // on whose history it has seen that
	Unheard   *dialogue.Unheard
}

// Remains is a session as another process has left it.
type Remains struct {
	Head
	Key        control.CancelKey
	Address    string
	Encryption standin.Encryption
	Born       time.Time
	State      *session.State
	Standing   *session.Parameters
	Untold     []session.Change
	Input      []byte
	StillFor   time.Duration // its worker had done nothing
	InputAt    time.Time     // see InputCame
	Progress
}

// Read reads what Kept.Append has appended. It can take as long as parsing all of the session's
// statements, and login is given the cell of its class's note. If the session cannot go on, farewell is what its client can still be sent.
func Read(record []byte, saved *checkpoint.Saved, restorer *session.Restorer, login func(cell uint32) error) (in *Remains, farewell []byte, err error) {
	in = &Remains{}
	r := checkpoint.NewReader(record)
	cell := uint32(r.Uint())
	in.Key = control.CancelKey{PID: uint32(r.Uint()), Secret: uint32(r.Uint())}
	address, encryption, _ := strings.Cut(r.Text(), addressEnd)
	in.Address, in.Encryption = address, standin.Encryption(encryption)
	in.Born, in.Inherited = time.UnixMicro(int64(r.Uint())), uint8(r.Uint())
	if in.Seen = control.LSN(r.Uint()); in.Seen != 0 {
		in.Primary = r.Text()
	}
	in.Unheard = readUnheard(r)
	if in.read(r); r.Err() != nil {
		return nil, nil, r.Err()
	}
	if !in.Active {
		in.Active, in.Restarts, in.Start.Status, in.Live.Status = true, true, wire.Idle, wire.Idle
	}
	if in.StillFor = saved.StillFor(); saved.Running {
		in.Crashes++
	}
	if in.Ran && in.Restarts {
		in.Reruns = min(in.Reruns, replay.MaxAttempts) + 1
	}
	switch {
	case in.Torn:
		return nil, nil, failure.StateLost(replay.WorkerDied, "the rest of a message that it was being sent")
	case in.Cut:
		return in.giveUp(failure.StateLost(replay.WorkerDied, "a request or statements that were too large to be kept"))
	case in.Crashes > 2*MaxCrashes:
		return in.giveUp(failure.WithSeverity(wire.SeverityFatal, errCrashes))
	}
	values, valuesErr := restorer.Load(saved, in.Statements)
	loginErr := login(cell)
	if in.Input, err = saved.Tape(checkpoint.Input); cmp.Or(err, valuesErr, loginErr) != nil || len(in.Input) != in.InputNeeded() {
		return in.giveUp(failure.StateLost(replay.WorkerDied, lostCheckpoint))
	}
	in.State, in.Standing, in.Untold = values.State, values.Standing, values.Untold
	return in, nil, nil
}

// InputCame tells when the input came that the checkpoint does not have.
func (in *Remains) InputCame(at time.Time) {
	if in.InputAt = at; in.Began.IsZero() {
		in.Began = at
	}
}

// giveUp says first that a commit is in doubt. Some drivers run a statement again after a FATAL alone.
func (in *Remains) giveUp(fatal *wire.Error) (_ *Remains, farewell []byte, err error) {
	if in.MayCommit() || in.PartlyDone {
		farewell = wire.AppendReady(failure.CommitUnknown.Append(nil), wire.Idle)
	}
	return nil, fatal.Append(farewell), fatal
}
