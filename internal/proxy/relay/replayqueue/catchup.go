package replayqueue

import (
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/wire"
)

// CatchUp is when a replay had matched all that its client saw. The zero value is of one that has not.
type CatchUp struct{ ticket route.Ticket }

// Matched follows the last match of a replay.
func (c *CatchUp) Matched(b *replay.Basis, f *route.Frontier) {
	if c.Behind(b) {
		c.ticket = f.Ticket()
	}
}

// Behind reports whether a replay that is regaining its locks has yet to come so far.
func (c *CatchUp) Behind(b *replay.Basis) bool { return b.Locks() == replay.Regaining && c.ticket == 0 }

// SkipsCatalog reports whether a request of such a replay, which has had its replies, need not wait for the catalog. status is its backend's.
//
// A new primary can take far longer to read its catalog than a replay takes, and the fleet waits for the replays' locks.
// So a replay waits for the catalog only after its last statement, and by then it no longer counts as behind.
// One whose replies differ still does, since it may run again and keep more generated values.
func (c *CatchUp) SkipsCatalog(j *replay.Journal, replies []byte, status byte, f *route.Frontier) bool {
	const ready = wire.HeaderSize + 1     // which the proxy is yet to add
	left := j.Unverified() - len(replies) // of what its client has had
	if (left == ready || left <= 0) && j.WouldVerify(wire.AppendReady(slices.Clip(replies), status)) {
		c.ticket = f.Ticket()
	}
	return left > ready
}

// Over notes that the replay has been settled, or is thrown away.
func (c *CatchUp) Over() { c.ticket = 0 }
