package traffic

import (
	"context"
	"fmt"
	"slices"

	"holdfast/internal/tools/drill/history"
)

// openFor is how long these transactions stay open, waiting for a fault.
const openFor = 80 * ms

// orderCarelessly behaves as PHP's PDO does. It ignores the reply to a statement
// in mid-transaction, and takes a COMMIT with no error for success, whatever its tag.
func (s *session) orderCarelessly() {
	s.act(history.Order, 0, func() error {
		db, name := s.conn.(*pgxConn).db, fmt.Sprint("order_", s.op.ID)
		ignored := [][]string{{"DEALLOCATE " + name}, {"SELECT 1", "DEALLOCATE " + name}, {"DEALLOCATE " + name, "ROLLBACK TO a"}}[s.random.IntN(3)]
		err := s.steps(s.say("BEGIN"), s.ping, func() error {
			_, err := db.Prepare(context.Background(), name, bookingSQL)
			return err
		}, func() error {
			return s.conn.query(name, s.op.ID, s.op.Truck).Scan(&s.op.LoadID)
		}, s.say("SAVEPOINT a"))
		if err != nil {
			return err
		}
		s.rest(s.about(openFor))
		for _, sql := range ignored {
			if err := s.statement(s.say(sql)); !swallowed(err) {
				return err
			}
		}
		s.committing = true
		return s.statement(s.say("COMMIT"))
	})
}

// swallowed leaves out the server's own errors, such as a cancel, after which
// such a client is deceived on a direct connection too.
func swallowed(err error) bool {
	if err == nil {
		return true
	}
	failure, dropped := describe(err)
	return !dropped && (slices.Contains(history.ProxyCodes, failure.Code) || failure.Code == "25P02")
}

// Each is a way to begin a transaction that must never be replayed.
var levels = [][]string{
	{"BEGIN", "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ"},
	{"BEGIN", "SET LOCAL transaction_isolation = 'repeatable read'"},
	{"SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ", "BEGIN"},
	{"SELECT set_config('default_transaction_isolation', lower('REPEATABLE READ'), false)", "BEGIN"},
	{"BEGIN ISOLATION LEVEL REPEATABLE READ", "COMMIT AND CHAIN"},
}

func (s *session) orderAtSomeLevel() {
	s.orderAfter(append([]string{"RESET default_transaction_isolation"}, levels[s.random.IntN(len(levels))]...)...)
}

// orderAtDefaultLevel is for a fault that changes the servers' default.
func (s *session) orderAtDefaultLevel() { s.orderAfter("BEGIN") }

// orderAfter learns its level from the server, and sees nothing that a replay would change.
func (s *session) orderAfter(opening ...string) {
	s.act(history.Order, 0, func() error {
		for _, sql := range opening {
			if err := s.statement(s.say(sql)); err != nil {
				return err
			}
		}
		var level string
		err := s.statement(func() error {
			return s.conn.query(loadSQL+" RETURNING current_setting('transaction_isolation')", s.op.ID, s.op.Truck).Scan(&level)
		})
		if err != nil {
			return err
		}
		s.op.First, s.op.Snapshot = s.traffic.Now(), level != "read committed"
		s.rest(s.about(openFor))
		return s.steps(s.ping, s.commit)
	})
}
