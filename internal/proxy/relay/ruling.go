package relay

import (
	"cmp"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/wire"
)

// findings is what a recovery knows of an interrupted transaction besides its commit's state.
// After the loss of a backend they come from the session's work, and after a worker's death from its checkpoint.
type findings struct {
	replyKnown bool
	cancelled  bool
	goesOn     bool        // its request has more statements, which an error skips
	attempts   int         // to run it again, so far
	lost       *wire.Error // names session state that is gone
	bar        *wire.Error // says why it cannot run again
}

// rule is the decision of both recoveries. failure is nil if the transaction is to be acknowledged, or to run again.
func (f findings) rule(c *replay.Commit) (action replay.Action, told *wire.Error) {
	action = c.Decide(replay.Facts{ReplyKnown: f.replyKnown, StateLost: f.lost != nil, Barred: f.bar != nil, Attempts: f.attempts})
	switch {
	case action == replay.Acknowledge:
	case action == replay.ReportNoReply && f.goesOn:
		told = failure.PartlyDone(failure.ReplyLost)
	case action == replay.ReportNoReply:
		told = failure.ReplyLost
	case action == replay.ReportUnknown && (c.Covered() || c.Token != 0 && c.Phase() == replay.Unknown):
		told = failure.CommitUnknown
	case action == replay.ReportUnknown:
		told = failure.EffectUnknown
	case action == replay.EndSession:
		told = f.lost
	case f.cancelled:
		told = failure.Canceled
	case action == replay.Abort:
		told = cmp.Or(f.bar, failure.NotReplayed(replay.TooManyAttempts))
	}
	return action, told
}

// requestGoesOn is for a frozen attempt. A request whose Sync has yet to come may.
func (w *work) requestGoesOn() bool {
	if w.live.Script.Active() {
		return w.live.Script.Unfinished()
	}
	for msg := range wire.Messages(w.journal.In[min(w.live.Pos(), len(w.journal.In)):]) {
		if kind := msg[0]; kind == wire.Sync || kind == wire.Execute || kind == wire.Query || kind == wire.FunctionCall {
			return kind != wire.Sync
		}
	}
	return true
}
