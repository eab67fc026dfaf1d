package relay

import "holdfast/internal/shared/wire"

// loginWarnings are those that a shared backend got at its login, as of a collation's version or a default that cannot be applied. Each client of its class would have.
type loginWarnings struct {
	messages []byte
	version  uint32 // of the database's row, which the remedy for a collation changes
}

func warningsIn(notices []byte, version uint32) loginWarnings {
	w := loginWarnings{version: version}
	for msg := range wire.Messages(notices) {
		if string(wire.Field(msg, 'V')) == wire.SeverityWarning {
			w.messages = append(w.messages, msg...)
		}
	}
	return w
}

func (w loginWarnings) tell(s *Session) {
	if len(w.messages) == 0 || w.version != s.class.logins.latest.Version {
		return
	}
	if level, _ := s.settings.Get("client_min_messages"); level != "error" {
		s.client.Announce(w.messages)
	}
}
