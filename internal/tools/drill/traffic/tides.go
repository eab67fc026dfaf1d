package traffic

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/tools/drill/history"
)

// Tides drive a cluster in and out of asynchronous commits. In a flood nearly
// all operations are single writes, which come in bursts so that they queue for
// backends at a rate that any machine can bear. In an ebb many are transactions.
// Throughout, a few sessions ask the primary for the rows that are being written.
const (
	flood, ebb  = 1700 * time.Millisecond, 500 * time.Millisecond
	burstEvery  = 50 * time.Millisecond
	ebbExplicit = 0.25
	// In each crew of sessions the last only reads, and the one before it writes in every way.
	crew = 16
)

// plain reports whether a session keeps to writes of one exchange, as most must
// if asynchronous commits are to pay.
func (c *Config) plain(session int) bool { return c.Tides && session%crew < crew-2 }

// driver is the one that a session uses.
func (c *Config) driver(session int) string {
	describes := func(name string) bool { return name == "pq" || name == "pgx-describe" }
	drivers := c.Drivers
	if quick := slices.DeleteFunc(slices.Clone(drivers), describes); c.plain(session) && len(quick) > 0 {
		drivers = quick
	}
	return drivers[session%len(drivers)]
}

// peeks reports whether the session only reads, and so goes on while writes are stuck.
func (s *session) peeks() bool { return s.traffic.cfg.Tides && s.index%crew == crew-1 }

// withTide returns when to send an operation that chance has put at that time.
func (s *session) withTide(at time.Duration) time.Duration {
	if !s.traffic.cfg.Tides || s.peeks() || s.traffic.cfg.Rate == 0 {
		return at
	}
	return at.Truncate(burstEvery)
}

func (s *session) explicitShare() float64 {
	if s.traffic.cfg.Tides && s.traffic.Now()%(flood+ebb) >= flood {
		return ebbExplicit
	}
	return s.traffic.cfg.Explicit
}

// The ways in which a row can reach a client. A session keeps to one, or its
// first held reply would keep it from finding a way that is not held.
const (
	byRow = iota
	byViolation
	byCopy
	byReplica // which must not miss what the primary has released
	ways
)

func (s *session) way() int { return s.index / crew % ways }

func (s *session) pickPeek() (history.Kind, int32) {
	kind, truck := history.Peek, &s.traffic.moving
	if s.way() == byReplica {
		kind = history.Lookup
	}
	if s.random.IntN(3) == 0 {
		truck = &s.traffic.lastMoved
	}
	return kind, truck.Load()
}

// drawingMoveSQL leaves a random number in the row. A lost move is replayed, most
// often to the same version, and only that number then shows which run a reader saw.
const drawingMoveSQL = "UPDATE drill_trucks SET moves = moves + 1, prev_op = last_op, last_op = $2, " +
	"notes = floor(1 + random() * 1000000000)::bigint::text WHERE id = $1 RETURNING moves, prev_op, notes::bigint"

// peekSQL is kept on the primary by asking for something that only the primary knows.
const peekSQL = "SELECT concat(moves, ', ', last_op, ', ', notes) FROM drill_trucks WHERE id = $1 AND pg_current_wal_lsn() IS NOT NULL"

// peek reads a truck on the primary.
func (s *session) peek() (err error) {
	op, varied := &s.op, s.traffic.cfg.Varied && s.duty.play == nil
	var row string
	switch c, canCopy := s.conn.(*pgxConn); {
	case varied && s.way() == byViolation:
		row, err = s.peekByViolation()
	case varied && s.way() == byCopy && canCopy:
		row, err = s.peekByCopy(c)
	default:
		err = s.conn.query(peekSQL, op.Truck).Scan(&row)
	}
	if err != nil {
		return err
	}
	// The notes of a truck that has not moved are no number.
	if n, err := fmt.Sscanf(row, "%d, %d, %d", &op.Saw.Moves, &op.Saw.Op, &op.Drawn); n < 2 {
		return fmt.Errorf("read the truck in %q: %w", row, err)
	}
	op.Read = true
	return nil
}

var failingRow = regexp.MustCompile(`\(\d+, (\d+, \d+), null(, .*)\)`)

// peekByViolation sends a write that must fail, with an error that quotes the row.
func (s *session) peekByViolation() (string, error) {
	err := s.conn.exec("UPDATE drill_trucks SET prev_op = NULL WHERE id = $1", s.op.Truck)
	if err == nil {
		return "", fmt.Errorf("truck %d took a NULL", s.op.Truck)
	}
	failure, _ := describe(err)
	if row := failingRow.FindStringSubmatch(failure.Message); failure.Code == "23502" && row != nil {
		return row[1] + row[2], nil
	}
	return "", err
}

func (s *session) peekByCopy(c *pgxConn) (string, error) {
	var row strings.Builder
	query := strings.Replace(peekSQL, "$1", fmt.Sprint(s.op.Truck), 1)
	_, err := c.db.PgConn().CopyTo(context.Background(), &row, "COPY ("+query+") TO STDOUT")
	return row.String(), err
}
