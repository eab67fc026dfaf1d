package relay

import (
	"holdfast/internal/proxy/relay/altersystem"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/shared/effects"
)

// permitExecute is permitAlterSystem for a portal, which may have been bound long before.
func (s *Session) permitExecute(stmts []effects.Statement) bool {
	if s.w.alters.Uncarried() == 0 {
		return true
	}
	needs, hidden, _ := s.needsOf(stmts)
	return (needs|hidden)&effects.AltersSystem == 0 || s.permitAlterSystem()
}

// permitAlterSystem reports whether the statement may be sent, and else parks the session. A server with no gate makes the frontier wary.
func (s *Session) permitAlterSystem() bool {
	r, w := s.r, s.w
	if w.alters.Permitted(r.now) || !r.frontier.Latest.Wary {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	waiting := s.park(flow.ForTask)
	r.world.Permit(func() {
		if r.tick(); waiting.valid() {
			w.alters.Permit(r.now)
			s.wake()
		}
	})
	return false
}

// carriedSettings reports whether the transaction may be acknowledged, and else parks the session.
func (s *Session) carriedSettings() bool {
	r, w := s.r, s.w
	if w.alters.Uncarried() == 0 {
		return true
	}

	waiting := s.park(flow.ForTask)
	r.world.Carry(w.alters.Uncarried(), s.timing().Left(), func(carried bool) {
		if r.tick(); !waiting.valid() {
			return
		}
		if w.alters.Settle(); carried {
			s.acknowledge()
			return
		}
		s.freeze()
		s.failFrozen(altersystem.ErrNotCarried)
	})
	return false
}
