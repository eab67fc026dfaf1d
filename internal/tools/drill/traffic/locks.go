package traffic

import (
	"fmt"

	"holdfast/internal/tools/drill/history"
)

// A lock is one way to have a loading dock to oneself. Whoever has it inserts a
// load, so the loads' ids give the order in which the holders really had it.
// No reply shows who had it before, so a replay's replies always match.
type lock struct {
	dock int
	// Both answer with the number of locks taken, which for a predicate can be none.
	take  string // inside a transaction; $1 is the dock
	visit string // with the load, in one statement; $2 is the operation
}

const (
	docks     = 5 // of each shard
	visitLoad = " INSERT INTO drill_loads (op, truck) SELECT $2::bigint, count(*) FROM held RETURNING truck"
)

func lockBy(dock int, take, visit string) lock {
	return lock{dock, "WITH held AS (" + take + ") SELECT count(*) FROM held", "WITH held AS (" + visit + visitLoad}
}

var (
	advisoryLock = lockBy(0, "SELECT pg_advisory_xact_lock(6432, $1::int)", "SELECT pg_advisory_xact_lock(6432, $1::int))")
	rowLock      = lockBy(1, "SELECT dock FROM drill_jobs WHERE dock = $1 FOR UPDATE", "SELECT dock FROM drill_jobs WHERE dock = $1 FOR UPDATE)")
	// A visit replaces the dock's one job, so a late replay of the UPDATE finds another row.
	predicateLock = lockBy(2, "UPDATE drill_jobs SET claims = claims + 1 WHERE dock = $1 RETURNING dock",
		"DELETE FROM drill_jobs WHERE dock = $1 RETURNING dock), fresh AS (INSERT INTO drill_jobs SELECT dock, 0 FROM held)")
	ledgerLock  = lock{dock: 3, take: rowLock.take}
	sessionLock = lock{dock: 4, take: "SELECT pg_advisory_lock(6432, $1::int)"}
)

func (t *Traffic) dock(l lock) int32 { return int32(t.cfg.Shard*docks + l.dock) }

func (t *Traffic) dockSchema() []string {
	first := t.cfg.Shard * docks
	return []string{
		"CREATE TABLE IF NOT EXISTS drill_jobs (dock int NOT NULL, claims bigint NOT NULL)",
		fmt.Sprintf("DELETE FROM drill_jobs WHERE dock BETWEEN %d AND %d", first, first+docks-1),
		fmt.Sprintf("INSERT INTO drill_jobs SELECT n, 0 FROM generate_series(%d, %d) n", first, first+docks-1),
	}
}

func (l lock) play(s *session) {
	dock, op := s.traffic.dock(l), &s.op
	if s.random.IntN(3) == 0 {
		s.act(history.Visit, dock, func() error {
			s.committing, op.Releasing = true, op.Sent
			return s.awaitLock(l.visit, dock, op.ID)
		})
	} else {
		s.act(history.Guard, dock, func() error {
			if err := s.statement(s.say("BEGIN")); err != nil {
				return err
			}
			if err := s.awaitLock(l.take, dock); err != nil {
				return err
			}
			if err := s.statement(s.load); err != nil {
				return err
			}
			op.First = s.traffic.Now()
			s.rest(s.about(openFor))
			op.Releasing = s.traffic.Now()
			return s.statement(s.commit)
		})
	}
	s.rest(s.about(10 * ms))
}

// lead has a session advisory lock over several transactions. Half of the time it takes the lock twice, and lets go of one early.
func (s *session) lead() {
	dock, op := s.traffic.dock(sessionLock), &s.op
	// The session had the lock when it sent any statement that is answered without an error.
	asLeader := func(statement func() error) func() error {
		return func() error {
			s.rest(s.about(openFor / 3))
			sent, err := s.traffic.Now(), statement()
			if err == nil {
				op.Releasing = sent
			}
			return err
		}
	}
	succeeds := func(function string) func() error {
		return asLeader(func() error {
			var done bool
			err := s.conn.query("SELECT "+function+"(6432, $1::int)", dock).Scan(&done)
			if err == nil && !done {
				s.traffic.noteWrongState(op.ID, function+" failed on a lock that the session had")
			}
			return err
		})
	}
	s.act(history.Guard, dock, func() error {
		return s.holding(s.say(sessionLock.take, dock), succeeds("pg_advisory_unlock"), func() error {
			op.Slowest, op.Locked = 0, s.traffic.Now()
			var work []func() error
			if s.percent(50) {
				work = append(work, succeeds("pg_try_advisory_lock"), succeeds("pg_advisory_unlock"))
			}
			return s.steps(append(work, s.say("BEGIN"), asLeader(s.load), asLeader(s.commit))...)
		})
	})
	s.rest(s.about(10 * ms))
}

// awaitLock is not timed, since no promise bounds the wait for a lock.
func (s *session) awaitLock(sql string, args ...any) error {
	var taken int
	slowest := s.op.Slowest
	err := s.statement(func() error { return s.conn.query(sql, args...).Scan(&taken) })
	if s.op.Slowest = slowest; err == nil && taken > 0 {
		s.op.Locked = s.traffic.Now()
	}
	return err
}
