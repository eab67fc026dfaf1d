package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// keepsDefaults ends a session whose statements could read a default that is not its own.
func (s *Session) keepsDefaults(stmts []effects.Statement, bind []byte) bool {
	if s.backend.login.Exact() {
		return true
	}
	name := s.backend.login.Unlike(s.outline(), stmts, bind)
	if name != "" {
		s.fail(failure.StateLost(replay.SessionSettings, login.LostDefault(name)))
	}
	return name == ""
}

// shareIsolation makes the backend's default isolation level the one by which its class's requests are routed.
// A standby's configuration may give another, which does not count.
func (b *Backend) shareIsolation() {
	if c := b.class; !b.replica {
		c.snapshotDefault = b.snapshotDefault
	}
}
