package replay

// MaxAttempts is how often one transaction is run again. A statement that
// crashes its server must not take every standby with it.
const MaxAttempts = 3

// Commit is how far a transaction's commit is known to have come.
type Commit uint8

// The stages of a commit.
const (
	Uncommitted Commit = iota // never sent, or proven not to have happened
	InDoubt                   // sent behind a marker
	Unprovable                // in doubt, and no verdict came in time
	Committed                 // and held by the quorum
)

// Facts is what is known of a transaction whose backend is gone.
type Facts struct {
	Commit     Commit
	ReplyKnown bool   // the proxy has all the replies that precede the commit
	Unjudged   bool   // it may have acted in a way that no marker covers
	StateLost  bool   // the session had state that only that backend held
	Barred     string // why it may not be replayed; empty if it may
	Attempts   int    // replays so far
}

// Action is what to do about an interrupted transaction.
type Action uint8

// The actions.
const (
	Resolve       Action = iota // get a verdict on the commit, then decide again
	Acknowledge                 // tell the client that it committed
	ReportUnknown               // 08007: it may have taken effect
	ReportNoReply               // 08007: it committed, but its reply is lost
	EndSession                  // FATAL 08006; nothing of the transaction remains
	Abort                       // 40001
	Replay
)

// Decide chooses the action. Replay, Abort and EndSession all lead to a second
// run, by the proxy or by the application, so each needs proof that the first
// left nothing behind.
func Decide(f Facts) Action {
	switch {
	case f.Commit == InDoubt:
		return Resolve
	case f.Commit == Committed && f.ReplyKnown:
		return Acknowledge
	case f.Commit == Committed:
		return ReportNoReply
	case f.Commit == Unprovable, f.Unjudged:
		return ReportUnknown
	case f.StateLost:
		return EndSession
	case f.Barred != "", f.Attempts >= MaxAttempts:
		return Abort
	}
	return Replay
}
