package relay

import (
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/shared/effects"
)

// A driver may tidy its session after a write has committed, and raise an error of that request as the write's own.
// The application would take "nothing took effect" at its word. So such a request can do without a server.

// deallocatesAlone reports whether a statement is a DEALLOCATE that is all of its transaction, as psycopg's is when
// its cache is full. It is asked at the statement's Parse, Bind or Execute, and looks on to the Sync.
func (w *work) deallocatesAlone(kind effects.Kind) bool {
	return (kind == effects.Deallocate || kind == effects.DeallocateAll) && !w.started && !w.HasBlock() && frontend.IsLastBeforeSync(w.unread())
}
