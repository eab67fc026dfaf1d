package relay

import (
	"cmp"
	"slices"
	"strings"
	"unsafe"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// A proxy keeps within one bound on its memory. Large messages and journals, which come
// fast, each have a part of it, and are counted before they are taken in. For all else the
// proxy goes by what the collector finds alive, so nothing can grow unnoticed.

// largeMessage is the size from which a message needs room of its own, and is never copied whole.
const largeMessage = 1 << 20

// A reply that cannot be streamed is in memory as it comes, as it is held, and on its way to the client.
const copiesOfReply = 3

// memory is the state of that.
type memory struct {
	large int  // bytes promised to large messages
	freed int  // bytes of the sessions that the last collection has ended
	tight bool // logins are refused

	rowHolders []*Session // that may have large rows, which a slow client can keep long after its backend
}

func (r *Relay) largeLimit() int { return r.cfg.MaxMemory / 4 }

func (r *Relay) journalCaps() replay.Caps {
	return replay.Caps{Each: r.cfg.MaxJournal, All: min(r.cfg.MaxJournals, r.cfg.MaxMemory/8)}
}

// reserve promises room to a large message in place of an earlier one, if there is that much.
func (r *Relay) reserve(promised *int, size int) bool {
	if size > 0 && r.large-*promised+size > r.largeLimit() {
		return false
	}
	r.large, *promised = r.large-*promised+size, size
	return true
}

// roomForMessage makes the input long enough for the large message at the cursor.
func (s *Session) roomForMessage(size int) bool {
	w := s.w
	if w.Pos()+size <= cap(w.journal.In) {
		return true
	}
	if !s.r.reserve(&w.reserved, size) {
		return false
	}
	const following = 2 * highWater // what may come before the client is paused
	w.journal.In = append(untouched(w.Pos()+size+following), w.journal.In...)
	return true
}

// untouched returns an empty buffer with that much room. To clear 250 MiB, as make does, stops the loop for 150 ms.
func untouched(room int) []byte {
	var b strings.Builder
	b.Grow(room)
	b.WriteByte(0)
	return unsafe.Slice(unsafe.StringData(b.String()), room)[:0]
}

// staysPut reports whether some input is large, and in memory that will never be used again.
func (s *Session) staysPut(input []byte) bool {
	return len(input) >= largeMessage && !s.w.journal.Borrowed()
}

// roomForReply is roomForMessage for one of the server's that must be held whole. Without
// room the connection is given up, and the transaction is not run again.
func (b *Backend) roomForReply(size int) bool {
	if b.r.reserve(&b.reserved, copiesOfReply*size) {
		return true
	}
	if s := b.served(); s != nil && s.w != nil {
		s.w.basis.OutOfMemory()
	}
	b.lose(nil)
	return false
}

// mostHeldWhole is the largest row that is held whole although a replay might complete it.
const mostHeldWhole = 16 << 20

// holdsWhole reports whether a row that could be passed on in parts waits for its end instead, since
// a client that has half a row cannot be sent an error. It takes only room that is to spare.
func (b *Backend) holdsWhole(size int) bool {
	r, s := b.r, b.queue.Front().s
	if s == nil || s.w.replica && !s.w.journal.Told() { // its client gets nothing before the end
		return false
	}
	barred := s.w.HasBlock() && s.w.basis.Bar(s.w.asRun()) != ""
	switch {
	case b.reserved > 0, barred && size < largeMessage:
		return true
	case r.tight, !barred && size > mostHeldWhole:
		return false
	}
	taken := r.large
	r.rowHolders = slices.DeleteFunc(r.rowHolders, func(holder *Session) bool {
		if holder.closed {
			return true
		}
		held := holder.client.Buffered()
		if holder.w != nil {
			held += holder.w.out.Size()
		}
		taken += held
		return holder == s || holder.backend == nil && held <= highWater
	})
	r.rowHolders = append(r.rowHolders, s)
	return taken+copiesOfReply*size <= r.largeLimit()/2
}

func (r *Relay) errNoMemory() *wire.Error {
	return failure.Explained(failure.Limit("the memory in bytes that its clients need", r.cfg.MaxMemory), "", "Raise proxy.limits.memory, or add proxies.")
}

// Collected takes the size of the heap that a collection has left, and ends sessions if that is too much.
func (r *Relay) Collected(live int) {
	// The collection may have begun before the last one's sessions were ended.
	r.now, live, r.freed = r.world.Now(), live-r.freed, 0
	tight := func() bool { return live-r.freed-r.large > r.cfg.MaxMemory*3/8 }
	over := func() bool { return live-r.freed > r.cfg.MaxMemory*5/8 }
	if tight() || over() {
		for _, h := range r.byWeight() {
			// Logins are not refused for the sake of a session that has far more than its share.
			if over() || tight() && h.bytes-h.large > r.cfg.MaxMemory/32 {
				r.freed += h.bytes
				r.log.Warn("ending a session for lack of memory", "address", h.s.address, "user", h.s.class.User, "bytes", h.bytes)
				h.s.dismiss(failure.WithSeverity(wire.SeverityFatal, r.errNoMemory()))
			}
		}
	}
	r.tight = tight()
}

type weighed struct {
	s            *Session
	bytes, large int // in all, and of those for a large message
}

// byWeight returns the clients' sessions, heaviest first, and of equals the newest.
func (r *Relay) byWeight() (all []weighed) {
	for _, s := range r.sessions {
		if s.hub == nil {
			h := weighed{s: s, bytes: s.weight()}
			if s.w != nil {
				h.large = s.w.reserved
			}
			all = append(all, h)
		}
	}
	slices.SortFunc(all, func(a, b weighed) int {
		return cmp.Or(b.bytes-a.bytes, cmp.Compare(b.s.since, a.s.since), cmp.Compare(b.s.key.PID, a.s.key.PID))
	})
	return all
}

// ShortOfMemory reports whether the last collection has left so much that logins are refused.
func (r *Relay) ShortOfMemory() bool { return r.tight }

// shed frees what a closed session holds. Backends go on pointing to their last users.
func (s *Session) shed() {
	if s.w != nil {
		s.deactivate()
	}
	s.statements, s.sequences = session.Statements{}, nil
	s.replaceSettings(session.Settings{})
}

// weight estimates the memory that the session holds.
func (s *Session) weight() int {
	const fixed, entry = 8 << 10, 96
	n := fixed + s.client.Buffered() + s.statements.Size() + len(s.sequences)*entry
	for name, value := range s.settings.All() {
		n += entry + len(name) + len(value)
	}
	channels, queued := s.listening.Size()
	n += queued + 4*entry*channels
	if w := s.w; w != nil {
		n += max(w.journal.Size(), w.reserved) + w.out.Size() + w.portals.size() + entry*(w.delta.Len()+w.flight.Pending())
	}
	return n
}
