package relay

import (
	"strconv"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/login"
)

// tuneKeepalive gives the client's socket the session's settings for it. The server's own socket leads only to the proxy.
func (s *Session) tuneKeepalive() {
	if s.settings.Len() == 0 && len(s.class.Outset.Defaults) == 0 && !s.class.logins.Private() {
		s.client.Tune(outbox.Keepalive{})
		return
	}
	value := func(name string) string {
		value, has := s.settings.Get(name)
		if !has {
			value, _ = s.class.logins.Value(name)
		}
		return value
	}
	seconds := func(value string) time.Duration {
		if value != "" && value[len(value)-1] <= '9' {
			value += "s"
		}
		return login.ParseTimeout(value).Round(time.Second)
	}
	k := outbox.Keepalive{
		Idle: seconds(value("tcp_keepalives_idle")), Interval: seconds(value("tcp_keepalives_interval")),
		Unacknowledged: login.ParseTimeout(value("tcp_user_timeout")),
	}
	if count := value("tcp_keepalives_count"); count != "" {
		k.Count, _ = strconv.Atoi(count) // the server has checked it
	}
	s.client.Tune(k)
}
