package relay

import (
	"slices"
	"time"

	"holdfast/internal/effects"
)

// What the interrupted transactions had been answered, they held together on
// the old primary, so replays do not block each other. But a statement that was
// waiting for one of their locks could now take it first. If one thread drives
// both connections, neither would ever go on. So after a failover, replays get
// a head start on other transactions' writes.

const (
	// headStart is how long one replay, once it is running, holds others up.
	headStart = 100 * time.Millisecond
	// headStartWindow is how long all of them together do, from when the primary serves.
	headStartWindow = 300 * time.Millisecond
)

// yieldsToReplays reports whether statements must wait for the replays. Only in
// a block does a lock stay taken until the client's next move.
func (s *Session) yieldsToReplays(stmts []effects.Statement) bool {
	w := s.w
	return len(s.r.replays) > 0 && w.block && !w.digests.Verifying() &&
		slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&markable != 0 })
}

// behindClient reports whether the session may have to take locks that its client believes it holds.
func (s *Session) behindClient() bool {
	w := s.w
	return w != nil && !w.read && (w.digests.Verifying() || w.wait == forVerdict && !w.digests.Empty())
}

// tendReplays ends the head start of replays that have caught up or had their time.
func (r *Relay) tendReplays() {
	if len(r.replays) == 0 {
		return
	}
	r.replays = slices.DeleteFunc(r.replays, func(s *Session) bool { return !s.behindClient() || r.serving() && s.hadItsStart() })
	if len(r.replays) == 0 {
		r.openGate()
	}
}

func (s *Session) hadItsStart() bool {
	r, w := s.r, s.w
	switch {
	case r.now-r.servingSince > headStartWindow:
		return true
	case w.wait == forBackend:
		// Those who yield to it may be holding all the backends that there will be.
		return r.stillFor(s.class.pool(r.view.Primary)) > sweepEvery
	}
	return s.backend != nil && w.started && r.now-w.sentAt > headStart
}
