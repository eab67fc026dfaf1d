package login

import (
	"math"
	"strconv"
	"strings"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
)

// IdleTimeout is zero for a value that the server would refuse.
func IdleTimeout(settings *session.Settings) time.Duration {
	value, _ := settings.Get(control.IdleSessionTimeout)
	if limit := ParseTimeout(value); limit > 0 && limit <= math.MaxInt32*time.Millisecond {
		return limit
	}
	return 0
}

// Timeout returns a session's value of one of those in control.Outset.Timeouts.
func (c *Class) Timeout(settings *session.Settings, name string) time.Duration {
	value, has := settings.Get(name)
	if !has {
		if value, has = c.Value(name); !has {
			value = c.latest.Timeouts[name]
		}
	}
	return ParseTimeout(value)
}

// ParseTimeout reads a setting whose base unit is milliseconds, or returns zero.
func ParseTimeout(value string) time.Duration {
	if value == "" {
		return 0
	}
	value = strings.TrimSpace(value)
	if n, err := strconv.ParseInt(value, 0, 32); err == nil {
		return time.Duration(n) * time.Millisecond
	}
	number := strings.TrimRight(value, "dhimnsu")
	n, _ := strconv.ParseFloat(strings.TrimSpace(number), 64)
	return time.Duration(n * float64(timeUnits[value[len(number):]])).Round(time.Millisecond)
}

var timeUnits = map[string]time.Duration{
	"": time.Millisecond, "us": time.Microsecond, "ms": time.Millisecond, "s": time.Second, "min": time.Minute, "h": time.Hour, "d": 24 * time.Hour,
}

// Keepalive returns a session's settings for its client's socket. The server's own socket leads only to the proxy.
func (c *Class) Keepalive(settings *session.Settings) outbox.Keepalive {
	if settings.Len() == 0 && len(c.outset.Defaults) == 0 && !c.Private() {
		return outbox.Keepalive{}
	}
	value := func(name string) string { return c.Standing(settings, name) }
	seconds := func(value string) time.Duration {
		if value != "" && value[len(value)-1] <= '9' {
			value += "s"
		}
		return ParseTimeout(value).Round(time.Second)
	}
	k := outbox.Keepalive{
		Idle: seconds(value("tcp_keepalives_idle")), Interval: seconds(value("tcp_keepalives_interval")),
		Unacknowledged: ParseTimeout(value("tcp_user_timeout")),
	}
	if count := value("tcp_keepalives_count"); count != "" {
		k.Count, _ = strconv.Atoi(count) // the server has checked it
	}
	return k
}
