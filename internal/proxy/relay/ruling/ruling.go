// Package ruling decides what becomes of an interrupted transaction, and what its client is told.
// The same rules serve after the loss of a backend and after a worker's death.
package ruling

import (
	"cmp"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// Findings is what a recovery knows of an interrupted transaction besides its commit's state.
// After the loss of a backend they come from the session's work, and after a worker's death from its checkpoint.
type Findings struct {
	ReplyKnown bool
	Cancelled  bool
	GoesOn     bool        // its request has more statements, which an error skips
	Attempts   int         // to run it again, so far
	Lost       *wire.Error // names session state that is gone
	Bar        *wire.Error // says why it cannot run again
}

// Rule is the decision of both recoveries. told is nil if the transaction is to be acknowledged, or to run again.
func (f Findings) Rule(c *replay.Commit) (action replay.Action, told *wire.Error) {
	action = c.Decide(replay.Facts{ReplyKnown: f.ReplyKnown, StateLost: f.Lost != nil, Barred: f.Bar != nil, Attempts: f.Attempts})
	switch {
	case action == replay.Acknowledge:
	case action == replay.ReportNoReply && f.GoesOn:
		told = failure.PartlyDone(failure.ReplyLost)
	case action == replay.ReportNoReply:
		told = failure.ReplyLost
	case action == replay.ReportUnknown && (c.Covered() || c.Token != 0 && c.Phase() == replay.Unknown):
		told = failure.CommitUnknown
	case action == replay.ReportUnknown:
		told = failure.EffectUnknown
	case action == replay.EndSession:
		told = f.Lost
	case f.Cancelled:
		told = failure.Canceled
	case action == replay.Abort:
		told = cmp.Or(f.Bar, failure.NotReplayed(replay.TooManyAttempts))
	}
	return action, told
}
