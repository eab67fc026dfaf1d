package traffic

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// dueText is when each note is due, by its author's clock.
const dueText = "2024-01-20 09:00"

func (z zone) due() time.Time {
	return time.Date(2024, time.January, 20, 9, 0, 0, 0, time.FixedZone("", int(z.offset.Seconds())))
}

// ask sends the statement for the operation's row, and checks the reply.
func (s *session) ask(statement *shape) func() error {
	return func() error {
		k := keyOf(s.op.Truck)
		args := s.arguments(statement, k)
		if statement.returns == nil {
			return s.conn.exec(statement.texts[k.entity], args...)
		}
		return s.conn.each(statement.texts[k.entity], args, func(reply rows) error { return s.checkRows(statement, k, reply) })
	}
}

// pipeline sends the statements together, under one Sync or as one string.
func (s *session) pipeline(c *pgxConn, statements ...*shape) func() error {
	return func() error {
		k := keyOf(s.op.Truck)
		var batch pgx.Batch
		for _, statement := range statements {
			queued := batch.Queue(statement.texts[k.entity], s.arguments(statement, k)...)
			if statement.returns != nil {
				queued.Query(func(reply pgx.Rows) error { return s.checkRows(statement, k, reply) })
			}
		}
		return c.db.SendBatch(context.Background(), &batch).Close()
	}
}

func (s *session) arguments(statement *shape, k key) []any {
	args := make([]any, len(statement.args))
	for i, v := range statement.args {
		args[i] = s.argument(v, k)
	}
	return args
}

func (s *session) argument(v value, k key) any {
	p := s.persona
	switch v {
	case rowID:
		return k.id
	case reference:
		return k.reference()
	case opID:
		return s.op.ID
	case customerID:
		return k.id / siblings
	case someIDs:
		return fmt.Sprintf("{%d,%d,%d,%d}", k.id, s.someID(), s.someID(), s.someID())
	case anyID:
		return s.someID()
	case pageSize:
		return 10
	case statusID:
		return s.random.IntN(8)
	case userID:
		return s.state.want
	case role:
		return p.role
	case featureList:
		return strings.Join(p.featureNames(), " ")
	case offset:
		return p.zone.due().Format("-07:00")
	case expected:
		return fmt.Sprint(k.reference(), " ", s.state.want, " ", p.role, " ", p.zone.due().Unix())
	case localDue:
		return dueText
	case exactDue:
		return p.zone.due()
	default:
		return nil
	}
}

// cell receives a column of any kind.
type cell struct {
	number int64
	text   string
	any    any
}

func (c *cell) target(v value, timesInText bool) any {
	switch v {
	case rowID, moves, lastOp, newMoves, prevOp, eventID:
		return &c.number
	case reference, offset, userID, role, featureList:
		return &c.text
	case createdAt:
		if timesInText {
			return &c.text
		}
	default:
	}
	return &c.any
}

// checkRows notes what the reply shows of the operation's row, and anything
// in it that belongs to another schema, zone, role or setting.
func (s *session) checkRows(statement *shape, k key, reply rows) error {
	cells, into := make([]cell, len(statement.returns)), make([]any, len(statement.returns))
	// These drivers ask for times in binary, which has no zone.
	binary := s.driver == "pgx-prepared" || s.driver == "pgx-describe"
	for i, v := range statement.returns {
		into[i] = cells[i].target(v, !binary)
	}
	found := statement.optional
	var wrong error
	for reply.Next() {
		if err := reply.Scan(into...); err != nil {
			return err
		}
		found = found || cells[0].number == int64(k.id)
		if err := s.checkRow(statement.returns, cells, k); err != nil {
			wrong = err
		}
	}
	if err := reply.Err(); err != nil {
		return err
	}
	if !found {
		wrong = errors.New("its row was hidden, as under another tenant's app.tenant")
	}
	if wrong != nil {
		s.traffic.noteWrongState(s.op.ID, fmt.Sprintf("%v, in the reply to %s", wrong, statement.texts[k.entity]))
	}
	return nil
}

func (s *session) checkRow(columns []value, cells []cell, k key) error {
	op, own := &s.op, k
	for i, v := range columns {
		switch c := &cells[i]; v {
		case rowID:
			k.id = int(c.number)
		case reference, offset, userID, role, featureList:
			if want := s.argument(v, k); c.text != want {
				return fmt.Errorf("it was shown %q, not %q", c.text, want)
			}
		case createdAt:
			clock := time.Unix(int64(k.id), 0).Add(s.persona.zone.offset).UTC().Format(time.TimeOnly)
			if c.text != "" && !strings.Contains(c.text, clock) {
				return fmt.Errorf("it was shown %q, not %s in %s", c.text, clock, s.persona.zone.name)
			}
		case lastOp:
			if k == own && !op.Read {
				op.Saw.Moves, op.Saw.Op, op.Read = cells[i-1].number, c.number, true
			}
		case prevOp:
			op.Replaced.Moves, op.Replaced.Op, op.Advanced = cells[i-1].number-1, c.number, true
			s.traffic.app.follow(op.Truck)
		case eventID:
			op.LoadID = c.number
		default:
		}
	}
	return nil
}
