package traffic

import (
	"context"
	"fmt"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/drill/history"
)

const (
	// block is more than the 32 values that PostgreSQL logs ahead, so each needs new log.
	block = 40
	// stride is more than can be drawn between two jumps of a sequence.
	stride = 1 << 24
)

func (t *Traffic) sequence(h history.Hazard) string {
	return fmt.Sprintf("drill_%s_%d", h, t.cfg.Shard)
}

func (t *Traffic) sequenceSchema() (statements []string) {
	for _, h := range []history.Hazard{history.Sequences, history.Setval} {
		statements = append(statements, "DROP SEQUENCE IF EXISTS "+t.sequence(h), "CREATE SEQUENCE "+t.sequence(h))
	}
	return statements
}

// draw takes values from the hazard's sequence. Those of a statement that fails
// do not count, since no application would use them.
func (s *session) draw(count int) error {
	sql := "SELECT nextval('" + s.traffic.sequence(s.duty.hazard) + "')"
	if count > 1 {
		sql += fmt.Sprintf(" FROM generate_series(1, %d)", count)
	}
	rows, _ := s.conn.(*pgxConn).db.Query(context.Background(), sql) // CollectRows returns the query's error too
	values, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	for _, value := range values {
		s.tickets = append(s.tickets, history.Ticket{Op: s.op.ID, Value: value})
	}
	return err
}

func (s *session) drawAlone() {
	s.act(history.Draw, 0, func() error {
		s.committing = true
		return s.statement(func() error { return s.draw(1) })
	})
	s.rest(s.about(30 * ms))
}

// drawBlocks reserves ids as an ORM or an importer does, and goes on doing so while commits are stuck.
func (s *session) drawBlocks() {
	s.act(history.Draw, 0, func() error {
		if err := s.statement(s.say("BEGIN")); err != nil {
			return err
		}
		for range 6 {
			if err := s.statement(func() error { return s.draw([]int{1, block}[s.random.IntN(2)]) }); err != nil {
				return err
			}
			s.rest(s.about(50 * ms))
		}
		return s.statement(s.commit)
	})
}

// skipAhead only ever moves its sequence forwards, unless it takes effect twice.
func (s *session) skipAhead() {
	s.act(history.Draw, 0, func() error {
		t := s.traffic
		jump := fmt.Sprintf("SELECT setval('%s', %d)", t.sequence(history.Setval), (s.op.ID-t.firstID)*stride)
		if err := s.steps(s.say("BEGIN"), s.say(jump)); err != nil {
			return err
		}
		s.rest(s.about(3 * openFor))
		return s.statement(s.commit)
	})
	s.rest(openFor) // the next jump would cover up a repeat of this one
}
