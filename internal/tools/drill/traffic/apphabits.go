package traffic

import (
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// These are the habits of particular frameworks. Each is a small part of the app mix, and can cost a pooler far more than its part.

// listenerEvery is how many of the mix's sessions there are for each that listens, as a job queue's workers do.
const listenerEvery = 200

var (
	// MediaWiki and PDO ask for the id afterwards.
	lastEventID = newShape(1, `SELECT lastval()`, nil, values(eventID)).mayBeEmpty()
	// River inserts from arrays, and reads its rows back.
	addEventsInBulk = newShape(1, `WITH given AS (SELECT unnest(ARRAY[$1::bigint]) AS parent_id) INSERT INTO {T}_events (parent_id, reference, op) `+
		`SELECT parent_id, $2::text, $3::bigint FROM given RETURNING id, created_at`, addEvent.args, values(eventID, other)).mayBeEmpty()

	deleteNoLine = newShape(1, `DELETE FROM {T}_lines WHERE parent_id = $1 AND position = 9`, byID, nil)

	enqueue     = newShape(1, `INSERT INTO jobs (reference) VALUES ($1)`, values(reference), nil)
	wakeWorkers = newShape(1, `SELECT pg_notify('drill_jobs', '')`, nil, values(other)).mayBeEmpty()
	claimJobs   = newShape(1, `DELETE FROM jobs WHERE id IN (SELECT id FROM jobs ORDER BY id LIMIT 4 FOR UPDATE SKIP LOCKED) RETURNING id, reference`,
		nil, values(other, other)).mayBeEmpty()

	fetchChoices = newShape(1, `FETCH FORWARD 2000 FROM choices`, nil, values(rowID, reference, other))
)

// eventWithID inserts the operation's load, and learns its id in one of three ways.
func (s *session) eventWithID() []func() error {
	switch roll := s.random.IntN(100); {
	case roll < 10:
		return []func() error{s.event(addEvent), s.ask(lastEventID)}
	case roll < 20:
		return []func() error{s.event(addEventsInBulk)}
	default:
		return []func() error{s.event(addEventID)}
	}
}

// workOffJobs takes some from the queue. Now and then it analyses the table, which its privileges allow from PostgreSQL 17 on.
func (s *session) workOffJobs() error {
	if s.persona.role == "drill_jobs" && s.percent(10) {
		return s.steps(s.ask(claimJobs), s.say("ANALYZE (SKIP_LOCKED) jobs"))
	}
	return s.steps(s.ask(claimJobs))
}

// drawForm reads a select box's choices through a held cursor, as Django does.
func (s *session) drawForm() error {
	k := keyOf(s.op.Truck)
	declare := k.fill(fmt.Sprint("DECLARE choices NO SCROLL CURSOR WITH HOLD FOR SELECT id, reference, title FROM {T} WHERE customer_id = ", k.id/siblings))
	return s.holding(s.say(declare), s.say("CLOSE choices"), func() error {
		return s.statement(func() error {
			return s.conn.each(fetchChoices.text, []any{pgx.QueryExecModeSimpleProtocol}, func(reply rows) error { return s.checkRows(fetchChoices, k, reply) })
		})
	})
}

// underSessionLock guards a block as MediaWiki does.
func (s *session) underSessionLock(work ...func() error) error {
	return s.holding(s.say("SELECT pg_try_advisory_lock($1)", s.op.ID), s.say("SELECT pg_advisory_unlock($1)", s.op.ID), func() error { return s.block(work...) })
}

// holding does some work while the session has something on the server. A session that cannot give it up logs in again.
func (s *session) holding(take, release, work func() error) error {
	s.op.Holds = true
	err := s.statement(take)
	if err == nil {
		err = work()
	}
	if s.spoilt = err != nil; s.spoilt {
		return err
	}
	// The work is acknowledged, whatever becomes of the release.
	if err := s.statement(release); err != nil {
		failure, dropped := describe(err)
		s.traffic.noteFailure(s.op.ID, failure)
		s.spoilt, s.op.Dropped = true, dropped
	}
	return nil
}

// findOrCreate inserts the operation's load through a temporary function, as Sequelize does.
func (s *session) findOrCreate() error {
	k := keyOf(s.op.Truck)
	insert := strings.NewReplacer("$1", fmt.Sprint(k.id), "$2", "'"+k.reference()+"'", "$3", fmt.Sprint(s.op.ID)).Replace(addEventID.texts[k.entity])
	return s.conn.exec("CREATE OR REPLACE FUNCTION pg_temp.attempt(OUT made bigint, OUT problem text) AS $body$ BEGIN " + insert + " INTO made; " +
		"EXCEPTION WHEN unique_violation THEN GET STACKED DIAGNOSTICS problem = PG_EXCEPTION_DETAIL; END $body$ LANGUAGE plpgsql; " +
		"SELECT * FROM pg_temp.attempt(); DROP FUNCTION IF EXISTS pg_temp.attempt()")
}
