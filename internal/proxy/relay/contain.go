package relay

import (
	"runtime/debug"

	"holdfast/internal/proxy/relay/failure"
)

// A panic means that some rule has met a state that it was not written for. Nearly all
// state belongs to one session and its backend, so those are given up and the rest go on.
// What breaks in the pools or the frontier still ends the process.

// guarded runs some of a session's rules.
func (s *Session) guarded(rules func()) {
	defer func() {
		if cause := recover(); cause != nil {
			s.r.logPanic(cause)
			s.endAfterPanic(s.backend)
		}
	}()
	rules()
}

// contain is deferred around the handling of a backend's replies.
func (b *Backend) contain() {
	if cause := recover(); cause != nil {
		b.r.logPanic(cause)
		if s := b.served(); s != nil {
			s.endAfterPanic(b)
		} else {
			b.lose(nil)
		}
	}
}

func (r *Relay) logPanic(cause any) {
	r.counters.Panics++
	r.log.Error("a session is ended by an internal error", "error", cause, "stack", string(debug.Stack()))
}

// endAfterPanic ends a session whose state cannot be trusted, and hangs up on its backend.
func (s *Session) endAfterPanic(b *Backend) {
	var others []*Session
	if b != nil {
		others = b.evacuate()
	}
	// Some drivers run a statement again after a FATAL alone.
	if w := s.w; !s.closed && s.told != nil && w != nil && w.clock.Began() != 0 && !w.plan.Read() {
		s.client.Interrupt(s.report(failure.CommitUnknown))
		s.request.TellDoubt()
	}
	s.end(failure.Broken)
	for _, other := range others {
		other.interrupted(b, nil)
	}
}
