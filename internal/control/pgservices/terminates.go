package pgservices

import (
	"context"
	"maps"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

// A backend that is gone tells nobody why, but the server counts those that were terminated. The agent takes its own off that.

// terminatesQuery asks about recovery after it has read all the counts, since it aggregates them.
const terminatesQuery = `select array_agg(datname::text), array_agg(pg_stat_get_db_sessions_killed(oid)),
       pg_postmaster_start_time(), pg_is_in_recovery()
  from pg_database where pg_stat_get_db_sessions_killed(oid) > 0`

// A terminated backend ends its transaction, is counted, and then leaves pg_stat_activity.
const (
	presentQuery   = `select pid, datname::text from pg_stat_activity where pid = any ($1::int[]) and datname is not null`
	uncountedQuery = presentQuery + ` and xact_start is not null`
)

// countedWithin is how long the count is expected to rise for a signal of the agent's. It does not if the backend was ending anyway.
const countedWithin = 3 * time.Second

type terminates struct {
	looks     wait.Batcher[[]int, map[string]time.Time]
	uncounted map[int]string // the databases of the leaving readers that the last look did not count; only looks use it
	mu        sync.Mutex
	databases map[string]terminated
	previous  terminatesLook
}

type terminatesLook struct {
	began   time.Time
	counts  map[string]int64
	readers map[string]int64 // how many of those are leaving readers that have gone since the previous look
	started time.Time        // the server
	standby bool
}

type terminated struct {
	count     int64
	own       map[uint32]int // the agent's recent signals, by PID
	ownShown  int64          // of those PIDs, in count
	ownAt     time.Time
	foreignAt time.Time
}

func (t *terminates) expect(b control.Backend, signals int) {
	t.mu.Lock()
	defer t.mu.Unlock()
	d := t.databases[b.Database]
	if d.ownAt = time.Now(); d.own == nil {
		d.own = map[uint32]int{}
	}
	if d.own[b.PID] += signals; d.own[b.PID] <= 0 {
		delete(d.own, b.PID)
	}
	t.databases[b.Database] = d
}

// note returns each database's foreignAt.
func (t *terminates) note(l terminatesLook) map[string]time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	// What has ended between two looks at one recovery was no write. Counts outlast a restart, so one look proves nothing.
	counts, sameRun := l.counts, l.started.Equal(t.previous.started)
	onlyReaders := sameRun && l.standby && t.previous.standby
	t.previous = l
	last := map[string]time.Time{}
	for name := range t.databases {
		if _, listed := counts[name]; !listed {
			counts[name] = 0
		}
	}
	for name, count := range counts {
		d := t.databases[name]
		more := count - d.count
		if more < 0 { // the statistics have been reset
			more = count
		} else if sameRun {
			more = max(0, more-l.readers[name])
		}
		explained := min(more, max(0, int64(len(d.own))-d.ownShown))
		if more > explained && !onlyReaders {
			d.foreignAt = time.Now()
		}
		if d.count, d.ownShown = count, d.ownShown+explained; l.began.Sub(d.ownAt) > countedWithin {
			d.own, d.ownShown = nil, 0
		}
		t.databases[name], last[name] = d, d.foreignAt
	}
	return last
}

// LastTerminates implements server.TerminateCounter.
func (s *Services) LastTerminates(ctx context.Context) (map[string]time.Time, error) {
	last, _, err := s.terminates.looks.Ask(ctx, nil)
	return last, err
}

// followTerminates keeps an old one from passing for new.
func (s *Services) followTerminates(ctx context.Context) {
	for wait.Sleep(ctx, 5*time.Second) == nil {
		_, _ = s.LastTerminates(ctx) // the next round asks again
	}
}

// WriteOffReaders keeps what a standby has terminated from passing for a write after its promotion.
// leaving is the PIDs of those that have had the signal, and may not have exited. It waits for any that is in the middle of that.
func (s *Services) WriteOffReaders(ctx context.Context, leaving []int) error {
	for {
		present, err := s.databasesOf(ctx, presentQuery, leaving)
		if err != nil {
			return err
		}
		if _, _, err = s.terminates.looks.Ask(ctx, leaving); err != nil || len(present) == 0 {
			return err
		}
		if uncounted, err := s.databasesOf(ctx, uncountedQuery, leaving); err != nil || len(uncounted) == len(present) {
			return err
		}
		if err := wait.Sleep(ctx, time.Millisecond); err != nil {
			return err
		}
	}
}

// countTerminates takes a leaving reader off only the one count that is sure to be the first to include it.
func (s *Services) countTerminates(leaving [][]int) (map[string]time.Time, error) {
	ctx, cancel := context.WithTimeout(context.Background(), control.QueryTimeout)
	defer cancel()
	t := &s.terminates
	l := terminatesLook{began: time.Now(), counts: map[string]int64{}, readers: map[string]int64{}}
	present, err := s.databasesOf(ctx, presentQuery, slices.Collect(maps.Keys(t.uncounted)))
	if err != nil {
		return nil, err
	}
	for pid, database := range t.uncounted {
		if _, still := present[pid]; !still {
			l.readers[database]++
		}
	}
	var names []string
	var killed []int64
	if err := s.general.QueryRow(ctx, terminatesQuery).Scan(&names, &killed, &l.started, &l.standby); err != nil {
		return nil, err
	}
	for i, name := range names {
		l.counts[name] = killed[i]
	}
	t.uncounted, _ = s.databasesOf(ctx, uncountedQuery, append(slices.Concat(leaving...), slices.Collect(maps.Keys(present))...)) // or they count as another's
	return t.note(l), nil
}

// databasesOf returns the database of each of those backends that the query finds.
func (s *Services) databasesOf(ctx context.Context, query string, pids []int) (map[int]string, error) {
	if len(pids) == 0 {
		return nil, nil
	}
	var pid int
	var database string
	found := map[int]string{}
	rows, _ := s.general.Query(ctx, query, pids) // the rows carry the error
	_, err := pgx.ForEachRow(rows, []any{&pid, &database}, func() error { found[pid] = database; return nil })
	return found, err
}

// terminate is signal, for one that is not to pass for another's.
func (s *Services) terminate(ctx context.Context, b control.Backend) (sent bool, err error) {
	_, _ = s.LastTerminates(ctx) // or an earlier one could pass for this; a fence does not depend on it
	s.terminates.expect(b, 1)
	if sent, err = s.signal(ctx, b, syscall.SIGTERM); !sent {
		s.terminates.expect(b, -1)
	}
	return sent, err
}
