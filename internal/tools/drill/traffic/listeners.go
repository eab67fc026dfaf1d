package traffic

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"holdfast/internal/tools/drill/history"
)

func (t *Traffic) channel() string { return fmt.Sprint("drill_loads_", t.cfg.Shard) }

// announce inserts a load and notifies the listeners. It does so seldom enough that some failovers have no notification near them.
func (s *session) announce() {
	s.act(history.Guard, 0, func() error {
		return s.steps(s.say("BEGIN"), s.load, s.say(fmt.Sprintf("NOTIFY %s, '%d'", s.traffic.channel(), s.op.ID)), s.commit)
	})
	s.rest(s.about([]time.Duration{5 * ms, 5 * ms, 5 * ms, 400 * ms}[s.random.IntN(4)]))
}

// listen makes one round trip, and notes what the session has heard by its end. The first on each connection is the LISTEN.
func (s *session) listen() {
	s.act(history.Listen, 0, func() error {
		sql := "SELECT 1"
		if s.listensOn != s.conn {
			sql = "LISTEN " + s.traffic.channel()
		}
		err := s.statement(s.say(sql))
		if err == nil {
			s.listensOn = s.conn
		}
		s.noteHeard()
		return err
	})
	s.rest(s.about(30 * ms))
}

func (s *session) noteHeard() {
	over, cancel := context.WithCancel(context.Background())
	cancel() // so that only those which have arrived are returned
	for {
		notification, _ := s.conn.(*pgxConn).db.WaitForNotification(over)
		if notification == nil {
			return
		}
		sender, _ := strconv.ParseInt(notification.Payload, 10, 64) // the check reports one that names no operation
		s.heard = append(s.heard, history.Notification{Listen: s.op.ID, Sender: sender})
	}
}
