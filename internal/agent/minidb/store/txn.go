package store

import (
	"context"
	"math"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/agent/minidb/wal"
	"holdfast/internal/shared/wait"
	"holdfast/internal/shared/wire"
)

// Txn runs one session's transactions, one after another. Only Interrupt may be
// called from another goroutine. Its methods raise SQL errors through sqlerr.
type Txn struct {
	Session                      uint32
	DeadlockTimeout, LockTimeout time.Duration
	// Repeatable keeps the first snapshot for the whole transaction.
	Repeatable bool

	store        *Store
	open         context.Context // ends with the store; one a session, so that waiting commits share no channel
	detach       context.CancelFunc
	view         view          // its position is 0 until the first snapshot
	pinned       atomic.Uint64 // no later than the view's position, while that is in use
	xid          uint64
	undo         []change
	redo         []byte
	emitted      bool
	sequences    []*Relation // whose counters go into the commit record
	locks        []heldLock
	sessionLocks []heldLock
	awaited      *lock // guarded by the lock table's mutex

	interruption atomic.Pointer[wire.Error]
	interrupted  chan struct{}
}

// change is a version that the transaction has pushed.
type change struct {
	chain interface{ pop() }
	table *Relation // nil for a change of the catalog
}

// Attach starts a session's use of the store, which Detach ends.
func (s *Store) Attach(session uint32) *Txn {
	t := &Txn{Session: session, DeadlockTimeout: time.Second, store: s, interrupted: make(chan struct{}, 1)}
	t.open, t.detach = context.WithCancel(s.ctx)
	s.sessions.Store(t, nil)
	return t
}

// Detach rolls back and releases everything.
func (t *Txn) Detach() {
	t.Rollback()
	t.UnlockAll()
	t.store.sessions.Delete(t)
	t.detach()
}

// Interrupt makes the running statement fail with err, unless it is committing.
func (t *Txn) Interrupt(err *wire.Error) {
	if err.Severity == wire.SeverityFatal {
		t.interruption.Store(err)
	} else {
		t.interruption.CompareAndSwap(nil, err)
	}
	wait.Nudge(t.interrupted)
}

// ForgetInterrupt discards an interruption that is not fatal.
func (t *Txn) ForgetInterrupt() {
	if err := t.interruption.Load(); err != nil && err.Severity != wire.SeverityFatal {
		t.interruption.CompareAndSwap(err, nil)
	}
}

// CheckInterrupt raises the interruption, if there is one.
func (t *Txn) CheckInterrupt() {
	if err := t.interruption.Load(); err != nil {
		panic(err)
	}
}

// Sleep waits, and can be interrupted.
func (t *Txn) Sleep(d time.Duration) {
	for over := time.After(d); ; {
		t.CheckInterrupt()
		select {
		case <-over:
			return
		case <-t.interrupted:
		}
	}
}

// HasSnapshot reports whether the transaction has called Snapshot.
func (t *Txn) HasSnapshot() bool { return t.view.at != 0 }

// Snapshot starts a statement, which will see what has been written so far.
func (t *Txn) Snapshot() {
	t.view.command++
	if !t.Repeatable || !t.HasSnapshot() {
		// Pinned first, so that a horizon computed meanwhile is not past the view.
		t.pinned.Store(t.store.Visible.Load())
		t.view.at = t.store.Visible.Load()
	}
}

// EndStatement lets old versions go, if the transaction will not read them again.
func (t *Txn) EndStatement() {
	if !t.Repeatable {
		t.pinned.Store(0)
	}
}

// XID returns the transaction's number, or 0 if it has none and assign is false.
func (t *Txn) XID(assign bool) uint64 {
	if t.xid == 0 && assign {
		if !t.store.Writable() {
			sqlerr.Raise("25006", "cannot assign a transaction ID during recovery")
		}
		t.xid, t.view.own = t.store.lastXID.Add(1), &stamp{}
	}
	return t.xid
}

// record adds an operation to the commit record.
func (t *Txn) record(op operation) {
	t.XID(true)
	if len(t.redo) > wal.Large && cap(t.redo)-len(t.redo) < wal.Large { // grow it in steps that can be preempted
		grown := make([]byte, 0, 2*cap(t.redo))
		for part := range slices.Chunk(t.redo, wal.Large) {
			grown = append(grown, part...)
			runtime.Gosched()
		}
		t.redo = grown
	}
	if t.redo = op.append(t.redo); len(t.redo) > maxTransaction {
		sqlerr.Raise("54000", "a transaction of the built-in database can write at most %d MB", maxTransaction>>20)
	}
}

// maxTransaction leaves room in a record for what Commit adds.
const maxTransaction = wal.MaxRecord - 24<<20

// Emit puts a message into the commit record.
func (t *Txn) Emit(prefix, content string) {
	t.emitted = true
	t.record(operation{code: opMessage, values: []value.Value{value.String(prefix), value.String(content)}})
}

// Pad commits about that many bytes of no meaning, and neither waits nor shows anything.
func (t *Txn) Pad(size int) {
	if size > 0 {
		t.Emit("", strings.Repeat(" ", size))
		t.log()
		t.reset()
	}
}

// Savepoint is a state to which the transaction can return.
type Savepoint struct{ undo, redo, locks int }

// Savepoint notes the present state.
func (t *Txn) Savepoint() Savepoint { return Savepoint{len(t.undo), len(t.redo), len(t.locks)} }

// RollbackTo undoes the writes made since a savepoint, and releases the locks taken since.
func (t *Txn) RollbackTo(to Savepoint) {
	for i := len(t.undo) - 1; i >= to.undo; i-- {
		if t.undo[i].chain.pop(); t.undo[i].table != nil {
			t.undo[i].table.garbage.Add(1)
		}
	}
	clear(t.undo[to.undo:])
	t.undo, t.redo = t.undo[:to.undo], t.redo[:to.redo]
	t.releaseFrom(to.locks)
}

// NoteAbort must precede a release of locks that the client has not asked for, so
// that the log shows which commits can have had them.
func (t *Txn) NoteAbort() {
	if t.xid != 0 {
		t.store.Log.Append(operation{code: opMessage, id: t.xid, values: []value.Value{value.String(""), value.String("")}}.append(nil))
	}
}

// Rollback ends the transaction without effect.
func (t *Txn) Rollback() {
	t.NoteAbort()
	t.RollbackTo(Savepoint{})
	t.reset()
}

func (t *Txn) reset() {
	const keptBytes = 4 << 10
	t.releaseFrom(0)
	clear(t.undo)
	t.undo, t.redo, t.sequences = t.undo[:0], t.redo[:0], nil
	if cap(t.redo) > keptBytes {
		t.undo, t.redo, t.locks = nil, nil, nil
	}
	t.view, t.xid, t.Repeatable, t.emitted = view{}, 0, false, false
	t.pinned.Store(0)
}

// Commit logs the transaction as one record and returns once it is visible.
// Nothing ends that wait but the closing of the store, and the locks are held
// throughout, so no one can act on a commit that the quorum does not have.
// The exception is an async commit that has emitted a message, as a proxy's does.
// It shows itself, and all before it, at once.
func (t *Txn) Commit(async bool) {
	defer t.reset()
	if len(t.redo) == 0 && len(t.sequences) == 0 {
		return
	}
	s := t.store
	crash := NoCrash
	if len(t.undo) > 0 {
		crash = s.takeCrashPoint()
	}
	s.crashIf(crash == BeforeLog)
	if crash == AfterFlush {
		s.withheld.Store(true)
	}
	end := t.log()
	if crash == AfterFlush {
		s.crashIf(s.Log.Flushed.Wait(s.ctx, end) == nil)
	}
	if async && t.emitted && crash == NoCrash {
		s.publish(end)
	} else if s.Confirmed.Wait(t.open, end) != nil {
		panic(&wire.Error{Severity: wire.SeverityFatal, Code: "57P01", Message: "the server stopped while the commit waited"})
	}
	s.crashIf(crash == AfterQuorum)
}

func (t *Txn) log() wal.LSN {
	t.redo = operation{code: opCommit, id: t.xid, slot: uint64(time.Now().UnixMicro())}.append(t.redo)
	t.store.logging.Lock()
	defer t.store.logging.Unlock()
	for sequence := range t.store.drawn.Range {
		t.store.drawn.Delete(sequence)
		t.useSequence(sequence.(*Relation))
	}
	// Counters are read in the order of the log, so that replay ends on the newest. The catalog is
	// the one that replay will have here, with the changes that still wait for their quorum.
	for _, sequence := range t.sequences {
		if t.relationAt(sequence.Name, math.MaxUint64) == sequence {
			t.redo = sequence.counterOperation().append(t.redo)
		}
	}
	end := t.store.Log.Append(t.redo)
	t.view.own.commit.Store(end)
	return end
}
