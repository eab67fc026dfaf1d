package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/wire"
)

// runsAhead reports whether the request that ends at this place in the input need not be waited for. See replayqueue.Ahead.
func (w *work) runsAhead(end int) bool {
	return end < w.answeredTo && w.journal.Verifying() && w.HasBlock() && w.Status() == wire.InBlock && !w.hadError && !w.sets.Unreported()
}

// runAhead takes the message that has just been sent for the end of the client's request.
func (w *work) runAhead(b *Backend) {
	b.queue.At(b.queue.Len() - 1).readAs(exchange.RequestEnded)
	w.ahead.Sent()
}

// requestEnded takes the end of that message's replies.
func (w *work) requestEnded(status byte) {
	w.ahead.Answered()
	w.out.Ready(status)
}
