package pgservices

import (
	"context"
	"maps"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// A backend that is gone tells nobody why, but the server counts those that were terminated. The agent takes its own off that.

const terminatesQuery = `select datname::text, pg_stat_get_db_sessions_killed(oid) from pg_database where pg_stat_get_db_sessions_killed(oid) > 0`

// countedWithin is how long the count is expected to rise for a signal of the agent's. It does not if the backend was ending anyway.
const countedWithin = 3 * time.Second

const countEvery = 5 * time.Second

// countPatience is how long a promotion waits for a count.
const countPatience = 250 * time.Millisecond

type terminates struct {
	looks     wait.Batcher[struct{}, map[string]time.Time]
	mu        sync.Mutex
	databases map[string]terminated
	excused   bool                  // whatever is counted now has ended no write
	ended     map[process]time.Time // the backends that the agent has found alive and terminated, and when
}

type process struct {
	pid     uint32
	started int64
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

// note takes counts that were read after began, and returns each database's foreignAt.
func (t *terminates) note(counts map[string]int64, began time.Time) map[string]time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	maps.DeleteFunc(t.ended, func(_ process, at time.Time) bool { return began.Sub(at) > time.Minute })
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
		}
		explained := min(more, max(0, int64(len(d.own))-d.ownShown))
		if more > explained && !t.excused {
			d.foreignAt = time.Now()
		}
		if d.count, d.ownShown = count, d.ownShown+explained; began.Sub(d.ownAt) > countedWithin {
			d.own, d.ownShown = nil, 0
		}
		t.databases[name], last[name] = d, d.foreignAt
	}
	return last
}

// LastTerminates implements server.TerminateCounter.
func (s *Services) LastTerminates(ctx context.Context) (map[string]time.Time, error) {
	last, _, err := s.terminates.looks.Ask(ctx, struct{}{})
	return last, err
}

// Terminated notes a backend that another part of the agent has ended, so that it does not pass for an operator's doing.
func (s *Services) Terminated(database string, pid uint32) {
	s.terminates.expect(control.Backend{Database: database, PID: pid}, 1)
}

// EndOnStandby runs end, which terminates sessions of a standby and waits until they have gone. None of them can have
// been writing, so all that is counted by then is passed over. If a count is late, they pass for an operator's doing.
func (s *Services) EndOnStandby(ctx context.Context, end func()) {
	count := func() error {
		ctx, cancel := context.WithTimeout(ctx, countPatience)
		defer cancel()
		for {
			if _, err := s.LastTerminates(ctx); err == nil || wait.Sleep(ctx, time.Millisecond) != nil { // the agent's own connections are among those that end
				return err
			}
		}
	}
	s.terminates.excuse(count() == nil)
	defer s.terminates.excuse(false)
	end()
	_ = count()
}

func (t *terminates) excuse(all bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.excused = all
}

// Ended implements server.TerminateCounter.
func (s *Services) Ended(b control.Backend) bool {
	t := &s.terminates
	t.mu.Lock()
	defer t.mu.Unlock()
	return !t.ended[process{b.PID, b.Started}].IsZero()
}

func (t *terminates) noteEnded(b control.Backend) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended == nil {
		t.ended = map[process]time.Time{}
	}
	t.ended[process{b.PID, b.Started}] = time.Now()
}

// followTerminates keeps an old one from passing for new.
func (s *Services) followTerminates(ctx context.Context) {
	for pause := time.Second; wait.Sleep(ctx, pause) == nil; {
		if _, err := s.LastTerminates(ctx); err == nil { // or else it soon asks again
			pause = countEvery
		}
	}
}

func (s *Services) countTerminates([]struct{}) (map[string]time.Time, error) {
	ctx, cancel := context.WithTimeout(context.Background(), control.QueryTimeout)
	defer cancel()
	var name string
	var count int64
	counts, began := map[string]int64{}, time.Now()
	rows, _ := s.general.Query(ctx, terminatesQuery) // the rows carry the error
	if _, err := pgx.ForEachRow(rows, []any{&name, &count}, func() error { counts[name] = count; return nil }); err != nil {
		return nil, err
	}
	return s.terminates.note(counts, began), nil
}

// terminate is signal, for one that is not to pass for another's.
func (s *Services) terminate(ctx context.Context, b control.Backend) (sent bool, err error) {
	_, _ = s.LastTerminates(ctx) // or an earlier one could pass for this; a fence does not depend on it
	s.terminates.expect(b, 1)
	if sent, err = s.signal(ctx, b, syscall.SIGTERM); !sent {
		s.terminates.expect(b, -1)
	} else {
		s.terminates.noteEnded(b)
	}
	return sent, err
}
