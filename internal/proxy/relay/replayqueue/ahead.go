package replayqueue

import "holdfast/internal/shared/effects"

// The whole fleet waits for a replay, and all its requests are known. So it does not
// wait for each one's reply before it sends the next, unless the first run had an error,
// after which the server skips messages. Nothing commits before every reply has matched.
//
// A Close stands in for each Sync. If the prelude or the BEGIN fails, the server
// then skips all of the requests, where after a Sync each would commit on its own.

// Ahead counts the requests in flight that a replay has not waited for.
type Ahead struct{ requests int }

// Sent notes another.
func (a *Ahead) Sent() { a.requests++ }

// Answered notes the end of the first one's replies.
func (a *Ahead) Answered() { a.requests-- }

// Any reports whether there is one.
func (a *Ahead) Any() bool { return a.requests > 0 }

// LeavesBlockAsItIs reports whether a piece of a Query may be one, since it needs nothing of the proxy once it has run.
func LeavesBlockAsItIs(st *effects.Statement) bool {
	return st.Flags&(effects.CopyIn|effects.Unparsed) == 0 &&
		(st.Kind == effects.Plain || st.Kind == effects.Savepoint || st.Kind == effects.Release)
}
