package relay

import (
	"bytes"
	"errors"
	"time"

	"holdfast/internal/proxy/relay/failure"

	"github.com/jackc/pgx/v5/pgproto3"
)

// readLong takes longRead, unless it is cancelled.
const (
	readLong = "select sum(n) from t"
	longRead = time.Second
)

var longQuery = encode(&pgproto3.Query{String: readLong})

// slowness is the time that servers take.
type slowness struct {
	wakeDelay map[string]time.Duration // by node: until an idle backend gets a core
	longTime  time.Duration            // spent on readLong

	slowSets int // how many of the next changes of settings by the proxy time out

	failedSignals int // how many of the next calls for one fail
	signals       int // that have been sent
}

var errAgentDown = errors.New("the agent is down")

// effort is one server's part of that.
type effort struct {
	awake               bool
	wakesAt, longEndsAt time.Duration
}

// takesTime reports whether the server cannot finish its next message yet.
func (s *server) takesTime() bool {
	w := s.world
	if len(s.out) == 0 || s.dead {
		s.effort = effort{}
		return false
	}
	if !s.awake {
		s.awake, s.wakesAt = true, w.now+w.wakeDelay[s.node]
	}
	if w.now < s.wakesAt || !bytes.HasPrefix(s.out, longQuery) {
		return w.now < s.wakesAt
	}
	if s.longEndsAt == 0 {
		s.longEndsAt = w.now + longRead
	}
	if w.now < s.longEndsAt {
		return true
	}
	s.endLong()
	return false
}

func (s *server) endLong() {
	s.world.longTime += longRead - max(0, s.longEndsAt-s.world.now)
	s.longEndsAt = 0
}

// interrupt cancels the long read of a backend, if it is running one.
func (w *simulation) interrupt(pid uint32) {
	w.signals++
	for _, s := range w.servers {
		if s.id.PID == pid && s.longEndsAt != 0 {
			s.endLong()
			s.next()
			s.fail(failure.CodeCanceled)
			s.ready()
		}
	}
}
