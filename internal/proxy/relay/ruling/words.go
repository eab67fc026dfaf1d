package ruling

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// ErrStatementsLost follows an 08007, whose client may take all of its request to have run.
var ErrStatementsLost = failure.StateLost(replay.SessionSettings, "the prepared statements that its last request may have changed")

// Failure is what a client gets for a transaction that has been given up.
type Failure struct {
	Error *wire.Error
	Ends  bool        // its session, at once
	Doom  *wire.Error // or else does after this request, if it is set
}

// Fail takes why it was, and how the present request words that. greeted is false during a login, and torn if the client has part of a message.
func Fail(e, worded *wire.Error, greeted, torn bool) (f Failure) {
	if f.Error = e; e.Severity == wire.SeverityFatal && worded != e {
		f.Doom, f.Error = e, worded
	}
	if !greeted && f.Error.Code == failure.CodeSerialization {
		f.Error = failure.NoPrimary // a login has no transaction to run again
	}
	f.Ends = !greeted || torn || f.Error.Severity == wire.SeverityFatal
	return f
}

// RewindBar says why a transaction cannot run again from its start, if it cannot.
func RewindBar(j *replay.Journal, b *replay.Basis) *wire.Error {
	if j.Dropped() {
		return failure.NotReplayed(replay.JournalFull)
	}
	if cause := b.LockRefusal(); cause != "" {
		return failure.NotReplayed(cause)
	}
	return nil
}
