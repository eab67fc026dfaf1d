package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"holdfast/internal/tools/drill/history"
)

// These hazards cut short a commit's wait for the standbys, after which PostgreSQL
// shows it to all. Each session moves a truck of its own, which another watches on
// the primary. They come in rare bursts, or whatever protects against one of them
// would be in force all the time, and hide what happens without it.
const (
	burstLength = 200 * ms
	burstsEvery = 15 * time.Second
	urgeSpacing = 50 * ms
)

var procedureSchema = []string{
	`CREATE OR REPLACE PROCEDURE drill_move(truck int, op bigint, waits bool, INOUT made bigint, INOUT replaced bigint) LANGUAGE plpgsql AS $$ BEGIN
		UPDATE drill_trucks SET moves = moves + 1, prev_op = last_op, last_op = op WHERE id = truck RETURNING moves, prev_op INTO made, replaced;
		IF NOT waits THEN SET LOCAL synchronous_commit = off; END IF;
		COMMIT;
	END $$`,
	`CREATE OR REPLACE FUNCTION drill_hurry() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END'`,
	"CREATE TABLE IF NOT EXISTS drill_audits (op bigint)",
	"DROP TRIGGER IF EXISTS hurry ON drill_audits",
	"CREATE CONSTRAINT TRIGGER hurry AFTER INSERT ON drill_audits INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION drill_hurry()",
}

// Urge starts a burst of each such hazard, one after another in a random order.
func (t *Traffic) Urge() {
	var delay time.Duration
	for _, i := range rand.Perm(len(t.sessions)) {
		select {
		case t.sessions[i].urge <- delay:
			delay += urgeSpacing
		default: // it has no such duty, or is still in its last burst
		}
	}
}

func inBursts(move func(*session) error) func(*session) {
	return func(s *session) {
		t := s.traffic
		if len(s.ops) > 0 { // the first comes at once, so that a short run has one
			select {
			case <-time.After(s.about(burstsEvery)):
			case delay := <-s.urge:
				s.rest(delay)
			case <-s.wake:
				return
			}
		}
		s.bursting.Store(true)
		for end := t.Now() + burstLength; t.Now() < end && s.conn != nil; {
			s.act(history.Move, s.ownTruck(), func() error { return move(s) })
		}
		s.bursting.Store(false)
	}
}

// ownTruck leaves the coldest to the rereading sessions.
func (s *session) ownTruck() int32 { return s.coldTruck(1 + s.index - s.traffic.cfg.Sessions) }

func (s *session) watch(writer *session) {
	if writer.bursting.Load() {
		s.act(history.Peek, writer.ownTruck(), s.send)
	}
	s.rest(s.about(20 * ms))
}

func (s *session) commitMove() error {
	if s.random.IntN(2) == 0 {
		return s.steps(s.say("BEGIN"), s.move, s.commit)
	}
	s.committing = true
	return s.statement(s.move)
}

func (s *session) commitInHaste() error {
	if err := s.statement(s.say(fmt.Sprint("SET statement_timeout = ", 1+s.random.IntN(3)))); err != nil {
		return err
	}
	return s.commitMove()
}

// cancelled gives up on the move as a client with a deadline does: soon, and again if that had no effect.
func cancelled(move func(*session) error) func(*session) error {
	return func(s *session) error {
		c, first := s.conn, s.about(10*ms)
		answered, stopped := make(chan struct{}), make(chan struct{})
		go func() {
			defer close(stopped)
			for _, patience := range []time.Duration{first, 100 * ms} {
				select {
				case <-answered:
					return
				case <-time.After(patience):
					ctx, cancel := context.WithTimeout(context.Background(), time.Second)
					c.cancel(ctx)
					cancel()
				}
			}
		}()
		defer func() { close(answered); <-stopped }()
		return move(s)
	}
}

func (s *session) call(waits bool) error {
	s.committing, s.op.Unjudgeable = true, true
	return s.statement(func() error { return s.moveBy(fmt.Sprintf("CALL drill_move($1, $2, %t, NULL, NULL)", waits)) })
}

func (s *session) callMove() error           { return s.call(true) }
func (s *session) callWithoutWaiting() error { return s.call(false) }

func (s *session) callUnderTimeout() error {
	if err := s.statement(s.say("SET statement_timeout = 100")); err != nil {
		return err
	}
	return s.call(true)
}

func (s *session) moveWithTrigger() error {
	return s.steps(s.say("BEGIN"), s.say("INSERT INTO drill_audits VALUES ($1)", s.op.ID), s.move, s.commit)
}

// moveSteadily is always about to commit, for a fault that pauses those who do.
func (s *session) moveSteadily() {
	s.act(history.Move, s.coldTruck(0), s.send)
	s.rest(s.about(20 * ms))
}

func (s *session) readTwice() {
	s.act(history.Lookup, s.coldTruck(0), s.send)
	s.act(history.Peek, s.coldTruck(0), s.send)
	s.rest(s.about(30 * ms))
}

// readOnPrimary never uses a replica, so only the lease keeps it from a deposed primary.
func (s *session) readOnPrimary() {
	s.act(history.Peek, s.traffic.lastMoved.Load(), s.send)
	s.rest(s.about(30 * ms))
}
