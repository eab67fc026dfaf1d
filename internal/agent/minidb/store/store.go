// Package store keeps the built-in database's tables: in memory, as versions,
// behind a log and a checkpoint on disk.
//
// A transaction is one record of the log, and a snapshot is a position in it.
// So "visible" is a single number, which a primary raises as the quorum
// acknowledges and a standby raises as it replays.
package store

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/minidb/wal"
)

const (
	firstLSN = 1 << 24 // so that no real position is zero
	firstOID = 16384
)

// Options are the choices of whoever opens a store.
type Options struct {
	// KeepLog is how many bytes of log to keep from before the last checkpoint,
	// for standbys that are behind and for commits in doubt.
	KeepLog uint64
	// Crash ends the process at a crash point. It does not return.
	Crash func()
}

// Store is an open database. It is read-only until Promote.
type Store struct {
	Log *wal.Log
	// Visible is the position up to which new snapshots see commits.
	Visible wal.Mark
	// Confirmed is how far a primary's quorum has come. Only a commit that does not wait takes Visible past it.
	Confirmed wal.Mark

	ctx      context.Context
	dir      string
	options  Options
	writable atomic.Bool
	catalog  sync.Map // name to *named
	names    sync.Map // OID to name
	sessions sync.Map // *Txn to nil
	drawn    sync.Map // *Relation to nil: the sequences that have moved since the last commit
	locks    lockTable
	horizon  atomic.Uint64 // no snapshot is, or will be, before it
	lastXID  atomic.Uint64
	lastOID  atomic.Uint64
	replayed map[uint64]*Relation // by OID, for replay only

	// logging makes appending a commit and stamping its versions one step, as far
	// as publish can tell.
	logging sync.Mutex
	history atomic.Pointer[[]Epoch] // replaced whole, so that a status never waits for a commit

	checkpointing  sync.Mutex
	checkpointed   wal.LSN
	checkpointSize uint64
	retryAt        time.Time // after one that failed

	crashPoint atomic.Pointer[CrashPoint]
	withheld   atomic.Bool
}

// Open recovers the store in dir. Call Run next. The store is closed when ctx ends.
func Open(ctx context.Context, dir string, options Options) (s *Store, err error) {
	s = &Store{ctx: ctx, dir: dir, options: options, replayed: map[uint64]*Relation{}}
	s.locks.locks = map[Key]*lock{}
	s.history.Store(new([]Epoch))
	unfinished, _ := filepath.Glob(filepath.Join(dir, "."+checkpointFile+"*"))
	for _, path := range unfinished {
		os.Remove(path)
	}
	if err := s.loadCheckpoint(); err != nil {
		return nil, err
	}
	s.Log, err = wal.Open(dir, s.checkpointed, func(end wal.LSN, record []byte) error {
		s.horizon.Store(s.Visible.Load())
		return s.apply(end, record)
	})
	return s, err
}

// Run flushes the log, frees old versions and writes checkpoints until the
// store is closed or its log cannot be written.
func (s *Store) Run() error {
	group, ctx := errgroup.WithContext(s.ctx)
	every := func(period time.Duration, work func()) {
		group.Go(func() error {
			for tick := time.Tick(period); ; {
				select {
				case <-ctx.Done():
					return nil
				case <-tick:
				}
				work()
			}
		})
	}
	group.Go(func() error { return s.Log.Run(ctx) })
	every(50*time.Millisecond, s.vacuum)
	every(time.Second, s.checkpointIfDue)
	return group.Wait()
}

func (s *Store) vacuum() {
	horizon := s.Visible.Load()
	for t := range s.sessions.Range {
		if pinned := t.(*Txn).pinned.Load(); pinned != 0 {
			horizon = min(horizon, pinned)
		}
	}
	s.horizon.Store(horizon)
	for _, entry := range s.catalog.Range {
		entry.(*named).prune(horizon)
	}
	for _, r := range s.relations(view{at: horizon}) {
		r.vacuum(horizon)
	}
}

// Writable reports whether the store is a primary's.
func (s *Store) Writable() bool { return s.writable.Load() }

// Confirm says that the quorum has a primary's log up to a position.
func (s *Store) Confirm(at wal.LSN) {
	s.publish(at)
	s.Confirmed.Raise(at)
}

// publish makes a primary's commits visible up to a position.
func (s *Store) publish(at wal.LSN) {
	if at <= s.Visible.Load() {
		return
	}
	s.logging.Lock()
	s.logging.Unlock() //nolint:staticcheck // only waits until every commit up to there is stamped
	s.Visible.Raise(at)
}

// Epoch is the part of the log that one primary wrote.
type Epoch struct {
	Number uint64
	Start  wal.LSN
}

func (e Epoch) operation() operation { return operation{code: opEpoch, id: e.Number, slot: e.Start} }

// History lists the epochs that have records in the log, oldest first. The list must not be changed.
func (s *Store) History() []Epoch {
	return *s.history.Load()
}

// Epoch is the number of the last epoch in the log, or 0.
func (s *Store) Epoch() uint64 {
	if history := s.History(); len(history) > 0 {
		return history[len(history)-1].Number
	}
	return 0
}

func (s *Store) noteEpoch(op operation) {
	if op.id > s.Epoch() {
		s.history.Store(new(append(slices.Clip(s.History()), Epoch{op.id, op.slot})))
	}
}

// Promote starts an epoch later than any in the log, and allows writes.
// Replay must have applied the whole log, and stopped.
func (s *Store) Promote(epoch uint64) error {
	s.Receive(Epoch{epoch, s.Log.End()}.operation().append(nil))
	s.replayed = nil
	s.writable.Store(true)
	return s.Log.Flushed.Wait(s.ctx, s.Log.End())
}

// CrashPoint is a place in a commit at which a test can have the process die.
type CrashPoint string

// The crash points, in the order in which a commit passes them.
const (
	NoCrash     CrashPoint = ""
	BeforeLog   CrashPoint = "before_log"   // nothing of the commit exists
	AfterFlush  CrashPoint = "after_flush"  // only this node's disk has it
	AfterQuorum CrashPoint = "after_quorum" // it is safe, and the client has not been told
)

// CrashAt arms a crash for the next commit that changes a row or a table.
func (s *Store) CrashAt(point CrashPoint) { s.crashPoint.Store(&point) }

// Withheld reports whether the log must no longer be sent, because AfterFlush is under way.
func (s *Store) Withheld() bool { return s.withheld.Load() }

func (s *Store) takeCrashPoint() CrashPoint {
	if point := s.crashPoint.Load(); point != nil && s.crashPoint.CompareAndSwap(point, nil) {
		return *point
	}
	return NoCrash
}

func (s *Store) crashIf(now bool) {
	if now {
		s.options.Crash()
	}
}
