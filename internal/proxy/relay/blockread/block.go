// Package blockread decides which reads within a transaction block a replica may answer, and whether its answer is taken.
//
// A block has a backend on the primary, which keeps its start time and its locks. But under read committed each statement
// has a snapshot of its own. So while a block has only read, that backend need only lock a read's tables, and a replica can answer it.
// The relay has a session of its own ask the replica. See journal/block-reads.md.
package blockread

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/shared/effects"
)

const (
	longestDelegated = 250 * time.Millisecond // after which the primary runs the read
	LongestAway      = time.Second            // for which the block's own backend is left idle
	mostTables       = 64                     // that a block is followed through
	shapeBan         = 10 * time.Second       // for which a read stays on the primary once it has failed on a replica
)

// Block is what an attempt's block has done, for as long as that is only to read.
type Block struct {
	locked  []string // the tables, as in effects.Statement
	over    bool     // it has done more
	changes uint64   // of the catalog, when those were locked
	opener  uint64   // the shape of its first read
	count   int      // of its reads

	ranAt          time.Duration // when its own backend was last sent anything
	decided        int           // the place in the input of the last request that was left to that, plus one
	locking, asked bool          // for the request at the cursor
	detached       bool
	ran            bool // its backend has been given more than locks
}

// Note follows statements that are being sent to the block's backend, or answered by a replica. q is nil if it is not known.
func (reads *Block) Note(q *effects.Query, stmts []effects.Statement, changes uint64) {
	for i := 0; i < len(stmts) && !reads.over; i++ {
		st := &stmts[i]
		if reads.over = !effects.ProvenRead(st) || st.RunsCode || st.SetsAny; reads.over {
			return
		}
		if reads.count++; reads.count == 1 && q != nil {
			reads.opener = q.ShapeID
		}
		reads.Lock(st, changes)
	}
}

// Stop follows a statement outside a block, which a BEGIN may yet make part of one.
func (reads *Block) Stop() { reads.over = true }

// Lock follows a statement whose tables the block's backend is locking.
func (reads *Block) Lock(st *effects.Statement, changes uint64) {
	if reads.locked == nil || changes != reads.changes { // the names may now mean other tables
		reads.locked, reads.changes = slices.Clip(st.Tables), changes
		return
	}
	for _, table := range st.Tables {
		if reads.over = reads.over || len(reads.locked) >= mostTables; !reads.over && !slices.Contains(reads.locked, table) {
			reads.locked = append(reads.locked, table)
		}
	}
}

// Locking comes before the block's backend is asked for the locks of the request at the cursor.
func (reads *Block) Locking() { reads.locking, reads.detached = true, true }

// Asked reports whether it has been, and Ask says so. A request asks once.
func (reads *Block) Asked() bool           { return reads.asked }
func (reads *Block) Ask(now time.Duration) { reads.asked, reads.ranAt = true, now }

// Locks reports whether that request has yet to be left to the block's backend or to a replica.
func (reads *Block) Locks() bool { return reads.locking && !reads.over }

// Entered follows anything for which the block has been admitted to its backend.
func (reads *Block) Entered() { reads.ran = reads.ran || !reads.Locks() }

// OnlyLocked reports whether that has begun it and locked tables, and done nothing else. Then it has nothing to commit.
func (reads *Block) OnlyLocked() bool { return reads.detached && !reads.ran }

// Detached reports whether the block's backend has ever been asked only for locks.
func (reads *Block) Detached() bool { return reads.detached }

// Sent follows anything that the block's backend is given for a statement.
func (reads *Block) Sent(now time.Duration) { reads.ranAt = now }

// Considers reports whether a request at that place in the input may be a read that has yet to be looked at.
func (reads *Block) Considers(pos int) bool { return !reads.over && reads.decided != pos+1 }

// Decided says that it runs on the block's backend, or has gone to a replica.
func (reads *Block) Decided(pos int) { reads.decided, reads.locking, reads.asked = pos+1, false, false }

// Away returns for how long that has been sent nothing.
func (reads *Block) Away(now time.Duration) time.Duration { return now - reads.ranAt }

// Detachable returns the one statement of a query, if it needs only a snapshot and the locks on its tables.
func Detachable(q *effects.Query) *effects.Statement {
	if q == nil || len(q.Statements) != 1 || !q.Statements[0].Detachable {
		return nil
	}
	return &q.Statements[0]
}

// Covers reports whether the block has all the locks that such a statement would take. changes counts those of the catalog.
func (reads *Block) Covers(st *effects.Statement, changes uint64) bool {
	return changes == reads.changes && !slices.ContainsFunc(st.Tables, func(table string) bool { return !slices.Contains(reads.locked, table) })
}

// WithinIdleTimeout cuts a time for which the server takes the session to be idle, though it is not. limit is its timeout for that, or zero.
func WithinIdleTimeout(d, limit time.Duration) time.Duration {
	if limit > 0 {
		return min(d, limit/200)
	}
	return d
}

// Patience is how long a replica gets for a read of a session that has those timeouts.
func Patience(idleInBlock, statement time.Duration) time.Duration {
	patience := WithinIdleTimeout(longestDelegated, idleInBlock)
	if statement > 0 {
		patience = min(patience, statement/10) // the primary would give it all of its time again
	}
	return patience
}

// Bans has until when each shape of a class stays on the primary within a block.
type Bans struct{ until map[uint64]time.Duration }

// Add follows a read that has failed on a replica, or was too slow or too large there.
func (b *Bans) Add(q *effects.Query, now time.Duration) {
	const most = 1024
	if b.until == nil {
		b.until = map[uint64]time.Duration{}
	}
	bounded.Put(b.until, most, q.ShapeID, now+shapeBan)
}

// Has reports whether the query's shape is banned.
func (b *Bans) Has(q *effects.Query, now time.Duration) bool { return now < b.until[q.ShapeID] }
