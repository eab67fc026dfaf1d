package store

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"holdfast/internal/agent/minidb/sqlerr"
)

// Key names something that can be locked.
type Key struct {
	space  space
	object uint32
	id     uint64
}

type space uint8

const (
	nameSpace space = iota
	rowSpace
	uniqueSpace
	advisorySpace
)

// AdvisoryKey names an advisory lock. One given as two integers is distinct from any given as one.
func AdvisoryKey(id int64, parts int) Key { return Key{advisorySpace, uint32(parts), uint64(id)} }

// Mode says how a lock is wanted. The zero Mode is exclusive, waits, and ends with the transaction.
type Mode uint8

// The ways to differ from that.
const (
	Shared Mode = 1 << iota
	NoWait
	ForSession
)

type claim struct {
	owner   *Txn
	mode    Mode
	granted chan struct{} // only for a claim that waits
}

func (c claim) blocks(other claim) bool {
	return c.owner != other.owner && c.mode&other.mode&Shared == 0
}

// lock grants claims in the order of their arrival, so that no one starves on a hot row.
type lock struct {
	holders, queue []claim
	number         uint64 // tells it from an earlier one on the same key, which nobody wants any more
}

func (l *lock) grantable(c claim) bool { return !slices.ContainsFunc(l.holders, c.blocks) }

// lockTable holds the locks on names, rows, unique keys and advisory numbers,
// so that one search finds any deadlock.
type lockTable struct {
	mu    sync.Mutex
	locks map[Key]*lock
	made  uint64
}

// Lock takes a lock. It returns false if the mode has NoWait and it would have to wait.
func (t *Txn) Lock(key Key, mode Mode) bool {
	c, table := claim{owner: t, mode: mode}, &t.store.locks
	table.mu.Lock()
	l := table.locks[key]
	if l == nil {
		table.made++
		l = &lock{number: table.made}
		table.locks[key] = l
	}
	place := len(l.queue)
	for _, held := range l.holders {
		if held.owner != t {
			continue
		}
		if (held.mode|mode)&ForSession == 0 && held.mode&Shared <= mode&Shared {
			table.mu.Unlock()
			return true
		}
		place = 0 // those in the queue may be waiting for this owner
	}
	switch {
	case place == 0 && l.grantable(c):
		l.holders = append(l.holders, c)
		table.mu.Unlock()
	case mode&NoWait != 0:
		table.mu.Unlock()
		return false
	default:
		c.granted = make(chan struct{})
		l.queue, t.awaited = slices.Insert(l.queue, place, c), l
		table.mu.Unlock()
		t.await(key, c)
	}
	if mode&ForSession != 0 {
		t.sessionLocks = append(t.sessionLocks, heldLock{key, mode &^ NoWait})
	} else {
		t.locks = append(t.locks, heldLock{key, mode &^ NoWait})
	}
	return true
}

// await waits for a queued claim. It looks for a deadlock only after
// DeadlockTimeout, because the search is quadratic in the length of a queue.
func (t *Txn) await(key Key, c claim) {
	table := &t.store.locks
	suspicion := time.NewTimer(t.DeadlockTimeout)
	defer suspicion.Stop()
	var expiry <-chan time.Time
	if t.LockTimeout > 0 {
		expiry = time.After(t.LockTimeout)
	}
	for {
		failure, suspected := t.interruption.Load(), false
		if failure == nil {
			select {
			case <-c.granted:
				return
			case <-t.interrupted:
				continue
			case <-expiry:
				failure = sqlerr.New("55P03", "canceling statement due to lock timeout")
			case <-suspicion.C:
				failure, suspected = sqlerr.New("40P01", "deadlock detected"), true
			}
		}
		table.mu.Lock()
		l := t.awaited
		giveUp := l != nil && (!suspected || waitsFor(t, t, map[*Txn]bool{}))
		if giveUp {
			l.queue, t.awaited = slices.DeleteFunc(l.queue, func(q claim) bool { return q.owner == t }), nil
			table.settle(key, l)
		}
		table.mu.Unlock()
		if giveUp {
			panic(failure)
		} else if l == nil {
			return
		}
	}
}

// waitsFor reports whether from cannot go on until target does.
func waitsFor(from, target *Txn, seen map[*Txn]bool) bool {
	l := from.awaited
	if l == nil || seen[from] {
		return false
	}
	seen[from] = true
	place := slices.IndexFunc(l.queue, func(q claim) bool { return q.owner == from })
	leadsBack := func(ahead claim) bool {
		return ahead.blocks(l.queue[place]) && (ahead.owner == target || waitsFor(ahead.owner, target, seen))
	}
	// Those ahead of an exclusive claim wait for the same holders. Following them
	// too would make a victim of a bystander, whose leaving ends no deadlock.
	return slices.ContainsFunc(l.holders, leadsBack) ||
		l.queue[place].mode&Shared != 0 && slices.ContainsFunc(l.queue[:place], leadsBack)
}

// settle grants what can be granted, and forgets a lock that no one wants.
func (table *lockTable) settle(key Key, l *lock) {
	for len(l.queue) > 0 && l.grantable(l.queue[0]) {
		next := l.queue[0]
		l.holders, l.queue, next.owner.awaited = append(l.holders, next), l.queue[1:], nil
		close(next.granted)
	}
	if len(l.holders) == 0 {
		delete(table.locks, key)
	}
}

type heldLock struct {
	key  Key
	mode Mode
}

func (t *Txn) release(held []heldLock) {
	if len(held) == 0 {
		return
	}
	table := &t.store.locks
	table.mu.Lock()
	defer table.mu.Unlock()
	for _, h := range held {
		l := table.locks[h.key]
		i := slices.IndexFunc(l.holders, func(c claim) bool { return c.owner == t && c.mode&^NoWait == h.mode })
		l.holders = slices.Delete(l.holders, i, i+1)
		table.settle(h.key, l)
	}
}

// releaseFrom releases all but the first n locks of the transaction.
func (t *Txn) releaseFrom(n int) {
	t.release(t.locks[n:])
	t.locks = t.locks[:n]
}

// Unlock releases a lock that was taken ForSession. It reports whether it was held.
func (t *Txn) Unlock(key Key, mode Mode) bool {
	i := slices.Index(t.sessionLocks, heldLock{key, mode})
	if i >= 0 {
		t.release(t.sessionLocks[i : i+1])
		t.sessionLocks = slices.Delete(t.sessionLocks, i, i+1)
	}
	return i >= 0
}

// UnlockAll releases every lock that was taken ForSession.
func (t *Txn) UnlockAll() {
	t.release(t.sessionLocks)
	t.sessionLocks = nil
}

// AdvisoryHolders names the present holds of the advisory locks whose first integer is class.
func (s *Store) AdvisoryHolders(class uint32) (names []string) {
	s.locks.mu.Lock()
	defer s.locks.mu.Unlock()
	for key, l := range s.locks.locks {
		if key.space == advisorySpace && key.object == 2 && uint32(key.id>>32) == class {
			names = append(names, strconv.FormatUint(l.number, 10))
		}
	}
	return names
}

// LockInfo describes a lock that is held or awaited.
type LockInfo struct {
	Kind    string // as pg_locks.locktype has it
	Session uint32
	Granted bool
}

// Locks lists every claim on a lock.
func (s *Store) Locks() (list []LockInfo) {
	kinds := map[space]string{nameSpace: "relation", rowSpace: "tuple", uniqueSpace: "tuple", advisorySpace: "advisory"}
	s.locks.mu.Lock()
	defer s.locks.mu.Unlock()
	for key, l := range s.locks.locks {
		for i, c := range slices.Concat(l.holders, l.queue) {
			list = append(list, LockInfo{kinds[key.space], c.owner.Session, i < len(l.holders)})
		}
	}
	return list
}
