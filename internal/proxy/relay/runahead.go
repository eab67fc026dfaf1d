package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The whole fleet waits for a replay, and all its requests are known. So it does not
// wait for each one's reply before it sends the next, unless the first run had an error,
// after which the server skips messages. Nothing commits before every reply has matched.
//
// A Close stands in for each Sync. If the prelude or the BEGIN fails, the server
// then skips all of the requests, where after a Sync each would commit on its own.

// runsAhead reports whether the request that ends at this place in the input need not be waited for.
func (w *work) runsAhead(end int) bool {
	return end < w.answeredTo && w.journal.Verifying() && w.HasBlock() && w.Status() == wire.InBlock && !w.hadError && !w.sets.Unreported()
}

// runAhead takes the message that has just been sent for the end of the client's request.
func (s *Session) runAhead() {
	queue := &s.backend.queue
	queue.At(queue.Len() - 1).reads = exchange.RequestEnded
	s.w.ahead++
}

// requestEnded takes the end of that message's replies.
func (w *work) requestEnded(status byte) {
	w.ahead--
	w.out.Ready(status)
}

// leavesBlockAsItIs reports whether a piece of a Query needs nothing of the proxy once it has run.
func leavesBlockAsItIs(st *effects.Statement) bool {
	return st.Flags&(effects.CopyIn|effects.Unparsed) == 0 &&
		(st.Kind == effects.Plain || st.Kind == effects.Savepoint || st.Kind == effects.Release)
}
