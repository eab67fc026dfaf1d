package relay

import (
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// ALTER SYSTEM writes a file and no log, so the barrier behind it proves nothing.
// Its acknowledgement waits until the agents have passed the change on.

var errNotCarried = failure.Explained(failure.Because(replay.NotOnStandby, failure.New(failure.CodeOutcomeUnknown, "ALTER SYSTEM is not known to have reached the standbys")),
	"It has run on the primary, but a failover may undo it, or may have.", "Run it again.")

var errSpoilsSettings = failure.Explained(failure.New("42602", "ALTER SYSTEM cannot store a setting whose name has a dollar sign or more than one dot"),
	"The statement did not run. The server could not read its settings file any more.", "Choose another name, or use ALTER DATABASE ... SET.")

// permitUse is how long a permit is counted on. The agent's lasts longer, so that the statement has time to run.
const permitUse = 2 * time.Second

// permitExecute is permitAlterSystem for a portal, which may have been bound long before.
func (s *Session) permitExecute(stmts []effects.Statement) bool {
	if s.w.alteredIn == 0 {
		return true
	}
	needs, hidden, _ := s.needsOf(stmts)
	return (needs|hidden)&effects.AltersSystem == 0 || s.permitAlterSystem()
}

// permitAlterSystem reports whether the statement may be sent, and else parks the session. A server with no gate makes the frontier wary.
func (s *Session) permitAlterSystem() bool {
	r, w := s.r, s.w
	if r.now < w.permitted || !r.frontier.Latest.Wary {
		return true
	}
	if !s.caughtUp() {
		return false
	}
	waiting := s.park(forTask)
	r.world.Permit(func() {
		if r.now = r.world.Now(); waiting.valid() {
			w.permitted = r.now + permitUse
			s.wake()
		}
	})
	return false
}

// carriedSettings reports whether the transaction may be acknowledged, and else parks the session.
func (s *Session) carriedSettings() bool {
	r, w := s.r, s.w
	if w.alteredIn == 0 {
		return true
	}

	waiting := s.park(forTask)
	r.world.Carry(w.alteredIn, s.timing().Left(), func(carried bool) {
		if r.now = r.world.Now(); !waiting.valid() {
			return
		}
		if w.alteredIn = 0; carried {
			s.acknowledge()
			return
		}
		s.freeze()
		s.failFrozen(errNotCarried)
	})
	return false
}
