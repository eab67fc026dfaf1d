// Package memory keeps a proxy within one bound on its memory. Large messages and journals, which come
// fast, each have a part of it, and are counted before they are taken in. For all else the
// proxy goes by what the collector finds alive, so nothing can grow unnoticed.
package memory

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unsafe"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/wire"
)

// LargeMessage is the size from which a message needs room of its own, and is never copied whole.
const LargeMessage = 1 << 20

// CopiesOfReply counts those of a reply that cannot be streamed: as it comes, as it is held, and on its way to the client.
const CopiesOfReply = 3

// MostHeldWhole is the largest row that is held whole although a replay might complete it.
const MostHeldWhole = 16 << 20

// Budget is a relay's. Its methods take the bound, which can change. S names a session.
type Budget[S comparable] struct {
	large int  // bytes promised to large messages
	freed int  // bytes of the sessions that the last collection has ended
	tight bool // logins are refused

	rowHolders []S // that may have large rows, which a slow client can keep long after its backend
}

func forLarge(bound int) int { return bound / 4 }

// ForJournals is the part of the bound that all journals together may take.
func ForJournals(bound int) int { return bound / 8 }

// Exhausted is the error of a client for whom there is no room.
func Exhausted(bound int) *wire.Error {
	return failure.Explained(failure.Limit("the memory in bytes that its clients need", bound), "", "Raise proxy.limits.memory, or add proxies.")
}

// Tight reports whether the last collection has left so much that logins are refused.
func (b *Budget[S]) Tight() bool { return b.tight }

// Promised returns the bytes that large messages have been promised.
func (b *Budget[S]) Promised() int { return b.large }

// Reserve promises room to a large message in place of an earlier one, if there is that much.
func (b *Budget[S]) Reserve(promised *int, size, bound int) bool {
	if size > 0 && b.large-*promised+size > forLarge(bound) {
		return false
	}
	b.large, *promised = b.large-*promised+size, size
	return true
}

// Row is one that could be passed on in parts.
type Row struct {
	Size     int
	Reserved bool // it has been promised room
	Barred   bool // no replay could complete it
}

// HoldsWhole reports whether a row for s waits for its end instead, since a client that has half a row cannot be sent an error.
// It takes only room that is to spare. holds tells what a session has on its way to its client, and whether it is done with large rows.
func (b *Budget[S]) HoldsWhole(s S, row Row, bound int, holds func(S) (bytes int, done bool)) bool {
	switch {
	case row.Reserved, row.Barred && row.Size < LargeMessage:
		return true
	case b.tight, !row.Barred && row.Size > MostHeldWhole:
		return false
	}
	taken := b.large
	b.rowHolders = slices.DeleteFunc(b.rowHolders, func(holder S) bool {
		bytes, done := holds(holder)
		taken += bytes
		return done || holder == s
	})
	b.rowHolders = append(b.rowHolders, s)
	return taken+CopiesOfReply*row.Size <= forLarge(bound)/2
}

// Weight is what a session holds.
type Weight[S any] struct {
	Session      S
	Bytes, Large int // in all, and of those for a large message
	Since        time.Duration
	PID          uint32
}

// Collected takes the size of the heap that a collection has left. If that is too much it has all sessions weighed, and
// names those that must end: the heaviest first, and of equals the newest. Each may free a promise before the next is chosen.
func (b *Budget[S]) Collected(live, bound int, weigh func() []Weight[S], end func(s S, bytes int)) {
	// The collection may have begun before the last one's sessions were ended.
	live, b.freed = live-b.freed, 0
	tight := func() bool { return live-b.freed-b.large > bound*3/8 }
	over := func() bool { return live-b.freed > bound*5/8 }
	if tight() || over() {
		all := weigh()
		slices.SortFunc(all, func(a, b Weight[S]) int {
			return cmp.Or(b.Bytes-a.Bytes, cmp.Compare(b.Since, a.Since), cmp.Compare(b.PID, a.PID))
		})
		for _, h := range all {
			// Logins are not refused for the sake of a session that has far more than its share.
			if over() || tight() && h.Bytes-h.Large > bound/32 {
				b.freed += h.Bytes
				end(h.Session, h.Bytes)
			}
		}
	}
	b.tight = tight()
}

// Untouched returns an empty buffer with that much room. To clear 250 MiB, as make does, stops the loop for 150 ms.
func Untouched(room int) []byte {
	var b strings.Builder
	b.Grow(room)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), room)[:0]
}
