package relay

import (
	"strconv"
	"strings"
	"time"

	"holdfast/internal/wire"
)

// doomDelay is how long a doomed session may stay idle. A FATAL that comes with
// the previous reply reaches libpq's users as a notice, and not as an error.
const doomDelay = 250 * time.Millisecond

var errIdleTimeout = newError("57P05", "terminating connection due to idle-session timeout")

// expiry is the end of a session, unless it has work before then.
type expiry struct {
	at    time.Duration
	cause *wire.Error
}

// becameIdle runs when the session has nothing to do and is outside a transaction.
func (s *Session) becameIdle() {
	r := s.r
	s.notify()
	if r.movable != nil {
		r.movable[s] = struct{}{}
	}
	switch {
	case s.midRequest || s.hub != nil:
	case r.closing:
		s.end(errShutdown)
	case s.doom != nil:
		r.expiring[s] = expiry{r.now + doomDelay, s.doom}
	case s.settings.Len() > 0 && s.eagerSettings().idleTimeout > 0:
		r.expiring[s] = expiry{r.now + s.eager.idleTimeout, errIdleTimeout}
	}
}

func (r *Relay) expire() {
	for s, e := range r.expiring {
		if r.now >= e.at {
			s.end(e.cause)
		}
	}
}

// parseTimeout reads a setting whose base unit is milliseconds, or returns zero.
func parseTimeout(value string) time.Duration {
	unit := strings.TrimSpace(strings.TrimLeft(value, "0123456789"))
	n, _ := strconv.Atoi(strings.TrimSpace(strings.TrimSuffix(value, unit)))
	return time.Duration(n) * timeUnits[unit]
}

var timeUnits = map[string]time.Duration{
	"": time.Millisecond, "ms": time.Millisecond, "s": time.Second, "min": time.Minute, "h": time.Hour, "d": 24 * time.Hour,
}
