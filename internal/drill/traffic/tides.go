package traffic

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"holdfast/internal/drill/history"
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

// pickPeek also asks replicas, which must not miss what the primary has released.
func (s *session) pickPeek() (history.Kind, int32) {
	kind, truck := history.Peek, &s.traffic.moving
	if s.random.IntN(4) == 0 {
		kind = history.Lookup
	}
	if s.random.IntN(3) == 0 {
		truck = &s.traffic.lastMoved
	}
	return kind, truck.Load()
}

// peekSQL is kept on the primary by asking for something that only a server knows of itself.
const peekSQL = "SELECT moves, last_op FROM drill_trucks WHERE id = $1 AND pg_backend_pid() > 0"

// peek reads a truck on the primary, by one of the messages that can show a row.
func (s *session) peek() (err error) {
	op, way := &s.op, 0
	if s.traffic.cfg.Varied {
		way = s.random.IntN(3)
	}
	switch c, canCopy := s.conn.(*pgxConn); {
	case way == 1:
		err = s.peekByViolation()
	case way == 2 && canCopy:
		err = s.peekByCopy(c)
	default:
		err = s.conn.query(peekSQL, op.Truck).Scan(&op.Saw.Moves, &op.Saw.Op)
	}
	op.Read = err == nil
	return err
}

var failingRow = regexp.MustCompile(`\(\d+, (\d+, \d+), \d+, null\)`)

// peekByViolation sends a write that must fail, with an error that quotes the row.
func (s *session) peekByViolation() error {
	err := s.conn.exec("UPDATE drill_trucks SET notes = NULL WHERE id = $1", s.op.Truck)
	if err == nil {
		return fmt.Errorf("truck %d took a NULL", s.op.Truck)
	}
	failure, _ := describe(err)
	if row := failingRow.FindStringSubmatch(failure.Message); failure.Code == "23502" && row != nil {
		_, err = fmt.Sscanf(row[1], "%d, %d", &s.op.Saw.Moves, &s.op.Saw.Op)
	}
	return err
}

func (s *session) peekByCopy(c *pgxConn) error {
	var row strings.Builder
	query := strings.Replace(peekSQL, "$1", fmt.Sprint(s.op.Truck), 1)
	_, err := c.db.PgConn().CopyTo(context.Background(), &row, "COPY ("+query+") TO STDOUT")
	if err == nil {
		_, err = fmt.Sscan(row.String(), &s.op.Saw.Moves, &s.op.Saw.Op)
	}
	return err
}
