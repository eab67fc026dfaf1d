package replay

// MaxAttempts is how often one transaction is run again. A statement that
// crashes its server must not take every standby with it.
const MaxAttempts = 3

// Facts is what else is known of a transaction whose backend is gone.
type Facts struct {
	ReplyKnown bool // the proxy has all the replies that precede the commit
	StateLost  bool // the session had state that only that backend held
	Barred     bool // something that it did rules out a replay
	Attempts   int  // replays so far
}

// Action is what to do about an interrupted transaction.
type Action uint8

// The actions.
const (
	ReportUnknown Action = iota // 08007: it may have taken effect
	ReportNoReply               // 08007: it committed, but its reply is lost
	Acknowledge                 // tell the client that it committed
	EndSession                  // FATAL 08006; nothing of the transaction remains
	Abort                       // 40001
	Replay
)

// Decide chooses the action. Each but ReportUnknown needs a proof.
func (c *Commit) Decide(f Facts) Action {
	switch {
	case c.phase == Proven && f.ReplyKnown:
		return Acknowledge
	case c.phase == Proven:
		return ReportNoReply
	case c.LeftNothing() && f.StateLost:
		return EndSession
	case c.LeftNothing() && (f.Barred || f.Attempts >= MaxAttempts):
		return Abort
	case c.LeftNothing():
		return Replay
	}
	return ReportUnknown
}
