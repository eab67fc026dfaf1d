package traffic

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/tools/drill/history"
)

// setupWorkers bounds how many sessions log in, or are inspected, at once.
const setupWorkers = 32

// Traffic is a set of connected sessions.
type Traffic struct {
	cfg      Config
	trucks   int // that this shard owns
	app      application
	shop     shopfront
	tables   tables
	before   map[int32]history.Truck
	sessions []*session
	running  sync.WaitGroup

	start      time.Time
	end        atomic.Int64 // the time after which nothing is due
	firstID    int64        // this run's operations have the ids above it
	lastID     atomic.Int64
	lastMoved  atomic.Int32 // the truck of the last write acknowledged
	moving     atomic.Int32 // and of the last one sent
	cancelling atomic.Bool

	reads, writes, failed, dropped, longest atomic.Int64

	mu         sync.Mutex
	failures   map[int64]history.Failure
	wrongState map[int64]string
	counters   map[int]history.Served // as each address last gave them
	served     history.Served
}

// Open connects every session. The tables must exist.
func Open(ctx context.Context, cfg Config) (*Traffic, error) {
	if err := cfg.Validate(); err != nil {
		return nil, err
	}
	if len(cfg.DSNs) == 0 {
		return nil, errors.New("no address to connect to")
	}
	// Ids are not seeded: they tell this run's rows from those of any other.
	t := &Traffic{
		cfg: cfg, firstID: (1 + rand.Int64N(1<<26)) << 36,
		failures: map[int64]history.Failure{}, wrongState: map[int64]string{}, counters: map[int]history.Served{},
	}
	if t.tables = freightTables; cfg.App {
		t.tables = appTables()
	} else if cfg.ORM {
		t.tables = ormTables()
	}
	t.lastID.Store(t.firstID)
	t.lastMoved.Store(int32(cfg.Shard))
	t.moving.Store(int32(cfg.Shard))
	t.end.Store(math.MaxInt64)
	if err := t.readStart(ctx); err != nil {
		return nil, err
	}
	t.CountReads(ctx)
	logins, ctx := errgroup.WithContext(ctx)
	logins.SetLimit(setupWorkers)
	for index := range cfg.Sessions {
		t.sessions = append(t.sessions, newSession(t, index))
	}
	t.addHazards()
	// Neighbours share an address, so in order they would keep only one proxy busy.
	for _, index := range rand.Perm(len(t.sessions)) {
		s := t.sessions[index]
		logins.Go(func() error {
			if err := s.connect(ctx); err != nil {
				return fmt.Errorf("open session %d with %s: %w", index, s.driver, err)
			}
			return nil
		})
	}
	if err := logins.Wait(); err != nil {
		t.Close()
		return nil, err
	}
	return t, nil
}

// Close disconnects sessions that will not be started.
func (t *Traffic) Close() {
	for _, s := range t.sessions {
		s.disconnect()
	}
}

// writeStatements lists the statements other than the lookup that the mix uses.
func (t *Traffic) writeStatements(pingSQL string) []string {
	switch {
	case t.cfg.Writes == 0:
		return nil
	case t.cfg.Explicit == 0:
		return []string{moveSQL, pingSQL}
	default:
		return []string{moveSQL, pingSQL, loadSQL, bookingSQL}
	}
}

// Start begins the schedule after the delay, and returns at once. Finish must follow.
func (t *Traffic) Start(ctx context.Context, delay time.Duration) {
	t.start = time.Now().Add(delay)
	for _, s := range t.sessions {
		run := s.run
		if s.duty.play != nil {
			run = s.runDuty
		}
		t.running.Go(func() { run(ctx) })
	}
}

// Now is the time on the record's clock.
func (t *Traffic) Now() time.Duration { return time.Since(t.start) }

func (t *Traffic) length() time.Duration { return time.Duration(t.end.Load()) }

// abandoned reports whether it is too late to work off a backlog.
func (t *Traffic) abandoned(ctx context.Context) bool {
	return t.Now()-t.cfg.Patience > t.length() || ctx.Err() != nil
}

// Finish ends the schedule, waits for what is under way, inspects each session's
// settings and disconnects. The record lacks only the faults and the final tables.
func (t *Traffic) Finish(ctx context.Context) *history.Record {
	t.end.Store(int64(t.Now()))
	for _, s := range t.sessions {
		close(s.wake)
	}
	t.running.Wait()
	t.CountReads(ctx)

	var inspections errgroup.Group
	inspections.SetLimit(setupWorkers)
	for _, s := range t.sessions {
		inspections.Go(func() error {
			if s.conn != nil && t.cfg.checksState() && ctx.Err() == nil {
				s.perform(history.Inspect, 0, t.Now(), s.send)
			}
			s.disconnect()
			return nil
		})
	}
	_ = inspections.Wait() // their failures are in the record

	record := &history.Record{
		Start: t.start, Warmup: t.cfg.Warmup, Length: t.length(), Sessions: len(t.sessions), Hazards: t.cfg.Hazards, ChecksState: t.cfg.checksState() || t.cfg.ORM,
		Ops: make([]history.Op, 0, t.lastID.Load()-t.firstID), Failures: t.failures, WrongState: t.wrongState, Before: t.before, Served: t.served,
	}
	for _, s := range t.sessions {
		record.Ops, s.ops = append(record.Ops, s.ops...), nil
		record.Tickets = append(record.Tickets, s.tickets...)
		record.Receipts, record.Heard = append(record.Receipts, s.receipts...), append(record.Heard, s.heard...)
	}
	return record
}

// CancelRunning sends a cancel request for every operation under way.
func (t *Traffic) CancelRunning(ctx context.Context) {
	t.cancelling.Store(true)
	var cancels sync.WaitGroup
	for _, s := range t.sessions {
		if c := s.running.Load(); c != nil {
			cancels.Go(func() { (*c).cancel(ctx) })
		}
	}
	cancels.Wait()
}

// Backlog is how long ago the oldest scheduled operation under way was due.
func (t *Traffic) Backlog() (longest time.Duration) {
	for _, s := range t.sessions {
		if s.running.Load() != nil && s.duty.play == nil {
			longest = max(longest, t.Now()-time.Duration(s.due.Load()))
		}
	}
	return longest
}

// Pulse is what clients have experienced since the last one was taken.
type Pulse struct {
	Reads, Writes, Failed, Dropped int64
	Longest                        time.Duration
}

// TakePulse returns the counts since it was last called.
func (t *Traffic) TakePulse() Pulse {
	return Pulse{
		Reads: t.reads.Swap(0), Writes: t.writes.Swap(0), Failed: t.failed.Swap(0), Dropped: t.dropped.Swap(0),
		Longest: time.Duration(t.longest.Swap(0)),
	}
}

func (t *Traffic) count(op *history.Op) {
	if op.Hazard != history.Ordinary {
		return
	}
	switch {
	case op.Outcome != history.Acknowledged:
		t.failed.Add(1)
	case op.Kind.Writes():
		t.writes.Add(1)
		if op.Advanced {
			t.lastMoved.Store(op.Truck)
		}
	default:
		t.reads.Add(1)
	}
	if op.Dropped {
		t.dropped.Add(1)
	}
	for seen := t.longest.Load(); int64(op.Wait()) > seen && !t.longest.CompareAndSwap(seen, int64(op.Wait())); {
		seen = t.longest.Load()
	}
}

func (t *Traffic) noteFailure(op int64, failure history.Failure) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failures[op] = failure
}

func (t *Traffic) noteWrongState(op int64, what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.wrongState[op] = what
}
