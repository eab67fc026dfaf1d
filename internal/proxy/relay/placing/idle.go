package placing

import (
	"bytes"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A program may drive many connections from one thread, and yet block in
// PQprepare, as pgbench does. If its other connections hold every backend in
// open transactions, none will come free. So a request that only prepares a
// statement is answered here once the pool has stopped moving. The server sees
// the text at its first use, and any error comes then.

// StalledAfter is how long no backend may have come free.
const StalledAfter = 2 * pool.Stall

// MayParseLater reports whether a Parse of the query, with that input behind it, is such a request.
func MayParseLater(q *effects.Query, behind []byte) bool {
	if len(q.Statements) != 1 || !bytes.HasPrefix(behind, syncMessage) {
		return false
	}
	st := &q.Statements[0]
	return st.Kind == effects.Plain && st.Flags&effects.Opaque == 0 && !st.ParseDraws
}

var syncMessage = wire.Begin(nil, wire.Sync)

// Stalled reports whether the line has stopped moving, for all or for that request.
func Stalled(line *pool.Line, req *pool.Request, now time.Duration) bool {
	return line.Stuck() && max(line.StillFor(now), req.StillFor(now)) > StalledAfter
}

// LeavesAfterPreparing reports whether a client that has only prepared a statement, and has been idle for so long since,
// gives up its backend. While others are queued it gets only a moment.
func LeavesAfterPreparing(idle, moment time.Duration, line *pool.Line) bool {
	const patience = 250 * time.Millisecond // for a Bind that is on its way
	return idle >= patience || idle >= moment && line.First() != nil
}

// A block that has only made settings has no snapshot, lock or xid. Pools leave their idle connections so. When backends
// are short it gives its own up, and is run again from its journal once its client sends more.

// MayShelve reports whether a block whose statements have those flags is one, and its client has been idle for long enough.
func MayShelve(flags effects.Flags, d *Displacement, idle time.Duration) bool {
	const patience, harmless = 2 * pool.Stall, effects.PrimaryOnly | effects.NeedsBlock | effects.ReadsAnySetting | effects.TransactionTime | effects.SeesTimeout
	return idle >= patience && flags&^harmless == 0 && !d.showsData
}
