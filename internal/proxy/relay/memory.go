package relay

import (
	"cmp"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// reserve promises room to a large message in place of an earlier one, if there is that much.
func (r *Relay) reserve(promised *int, size int) bool {
	return r.memory.Reserve(promised, size, r.cfg.MaxMemory)
}

// roomForMessage makes the input long enough for the large message at the cursor.
func (r *Relay) roomForMessage(w *work, size int) bool {
	if w.Pos()+size <= cap(w.journal.In) {
		return true
	}
	if !r.reserve(&w.reserved, size) {
		return false
	}
	const following = 2 * highWater // what may come before the client is paused
	w.journal.MoveTo(memory.Untouched(w.Pos() + size + following))
	return true
}

// roomForReply is roomForMessage for one of the server's that must be held whole. Without
// room the connection is given up, and the transaction is not run again.
func (b *Backend) roomForReply(size int) bool {
	if b.r.reserve(&b.reserved, memory.CopiesOfReply*size) {
		return true
	}
	if s := b.served(); s != nil && s.w != nil {
		s.w.basis.OutOfMemory()
	}
	b.lose(nil)
	return false
}

// holdsWhole reports whether a row that could be passed on in parts waits for its end instead.
func (b *Backend) holdsWhole(size int) bool {
	r, s := b.r, b.queue.Front().s
	if s == nil || s.w.replica && !s.w.journal.Told() { // its client gets nothing before the end
		return false
	}
	row := memory.Row{Size: size, Reserved: b.reserved > 0, Barred: s.w.HasBlock() && s.w.basis.Bar(s.w.asRun()) != ""}
	return r.memory.HoldsWhole(s, row, r.cfg.MaxMemory, func(holder *Session) (held int, done bool) {
		if holder.closed {
			return 0, true
		}
		if held = holder.client.Buffered(); holder.w != nil {
			held += holder.w.out.Size()
		}
		return held, holder.backend == nil && held <= highWater
	})
}

// Collected takes the size of the heap that a collection has left, and ends sessions if that is too much.
func (r *Relay) Collected(live int) {
	r.tick()
	r.memory.Collected(live, r.cfg.MaxMemory, r.weighClients, func(s *Session, bytes int) {
		r.log.Warn("ending a session for lack of memory", "address", s.address, "user", s.class.User, "bytes", bytes)
		s.dismiss(failure.WithSeverity(wire.SeverityFatal, memory.Exhausted(r.cfg.MaxMemory)))
	})
}

func (r *Relay) weighClients() (all []memory.Weight[*Session]) {
	for _, s := range r.sessions {
		if s.hub == nil {
			h := memory.Weight[*Session]{Session: s, Bytes: s.weight(), Since: s.since, PID: s.key.PID}
			if s.w != nil {
				h.Large = s.w.reserved
			}
			all = append(all, h)
		}
	}
	return all
}

// ShortOfMemory reports whether the last collection has left so much that logins are refused.
func (r *Relay) ShortOfMemory() bool { return r.memory.Tight() }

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
	channels, queued := s.listening.Size()
	bytes, entries := s.client.Buffered()+s.statements.Size()+queued, len(s.sequences)
	if w := s.w; w != nil {
		bytes += max(w.journal.Size(), w.reserved) + w.out.Size() + w.portals.Size()
		entries += w.delta.Len() + w.flight.Pending()
	}
	return memory.Estimate(bytes, entries, channels, &s.settings)
}

// skipOversized replaces the next message, of n bytes, with one that will be
// refused, and returns that. If no request can be failed for it, it ends the session.
func (s *Session) skipOversized(n int, why *wire.Error) []byte {
	w := s.w
	rest := w.unread()
	standIn := frontend.StandIn(rest[0])
	if standIn == nil || w.flight.Copying() {
		s.end(why)
		return nil
	}
	arrived := min(n, len(rest))
	s.toDrop, w.oversized = n-arrived, why
	w.journal.Replace(w.Pos(), arrived, standIn)
	return standIn
}

// whyOversized allows for a client that sends such a type itself.
func (w *work) whyOversized(most int) *wire.Error {
	return cmp.Or(w.oversized, limits.Oversized(most))
}

// staysPut reports whether some input is large, and in memory that will never be used again.
func (w *work) staysPut(input []byte) bool {
	return len(input) >= memory.LargeMessage && !w.journal.Borrowed()
}
