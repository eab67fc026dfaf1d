// Package blockread decides which reads within a transaction block a replica may answer, and whether its answer is taken.
//
// A transaction block runs on the primary, which keeps its start time and its locks. But under read committed each statement
// has a snapshot of its own. So while a block has only read, a replica can answer a read of tables that the block has locked already.
// The relay has a session of its own do that. See journal/block-reads.md.
package blockread

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

const (
	longestDelegated = 250 * time.Millisecond // after which the primary runs the read
	LongestAway      = time.Second            // for which the block's own backend is left idle
	shapeBan         = 10 * time.Second       // for which a read stays on the primary once it has failed on a replica
)

// Block is what an attempt's block has done, for as long as that is only to read.
type Block struct {
	locked  []string // the tables, as in effects.Statement
	over    bool     // it has done more
	changes uint64   // of the catalog, at its first read

	ranAt   time.Duration // when its own backend was last sent a statement
	decided int           // the place in the input of the last request that was looked at, plus one
}

// Note follows statements that are being sent to the block's backend. allowed is false outside a block, or if the settings forbid this.
func (reads *Block) Note(stmts []effects.Statement, allowed bool, changes uint64, now time.Duration) {
	const mostTables = 64
	reads.ranAt, reads.over = now, reads.over || !allowed
	for i := 0; i < len(stmts) && !reads.over; i++ {
		st := &stmts[i]
		if reads.over = !effects.ProvenRead(st) || st.RunsCode || st.SetsAny; reads.locked == nil {
			reads.locked, reads.changes = slices.Clip(st.Tables), changes
		}
		for _, table := range st.Tables {
			if len(reads.locked) < mostTables && !slices.Contains(reads.locked, table) {
				reads.locked = append(reads.locked, table)
			}
		}
	}
}

// HasRead reports whether the block has locked any table by a read.
func (reads *Block) HasRead() bool { return reads.locked != nil }

// Considers reports whether a message of that kind, at that place in the input, may begin a read that has yet to be looked at.
func (reads *Block) Considers(kind byte, pos int) bool {
	return !reads.over && reads.decided != pos+1 && (kind == wire.Query || kind == wire.Parse || kind == wire.Bind)
}

// Decided says that it has been.
func (reads *Block) Decided(pos int) { reads.decided = pos + 1 }

// Away returns for how long that has been sent nothing.
func (reads *Block) Away(now time.Duration) time.Duration { return now - reads.ranAt }

// SameCatalog takes the count of its changes, and reports whether there has been none since the block's first read.
func (reads *Block) SameCatalog(changes uint64) bool { return changes == reads.changes }

// Covers reports whether the block has all the locks that a read would take.
func (reads *Block) Covers(q *effects.Query) bool {
	if q == nil || len(q.Statements) != 1 || !q.Statements[0].Detachable {
		return false
	}
	return !slices.ContainsFunc(q.Statements[0].Tables, func(table string) bool { return !slices.Contains(reads.locked, table) })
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
