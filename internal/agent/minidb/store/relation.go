package store

import (
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"

	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/agent/minidb/wal"
)

// Definition describes a table or a sequence. It is stored as JSON.
type Definition struct {
	OID      uint32
	Name     string
	Columns  []Column  `json:",omitempty"`
	Indexes  []Index   `json:",omitempty"`
	Checks   []Check   `json:",omitempty"`
	Advances []uint32  `json:",omitempty"` // the sequences that its defaults and checks advance
	Sequence *Sequence `json:",omitempty"` // nil for a table
}

// Column is a column of a table.
type Column struct {
	Name     string
	Type     value.Type
	Modifier int32
	NotNull  bool   `json:",omitempty"`
	Default  string `json:",omitempty"` // a parse tree
	Always   bool   `json:",omitempty"` // GENERATED ALWAYS AS IDENTITY
}

// Index is a hash index, which serves equality on all its columns.
type Index struct {
	Name            string
	Columns         []int
	Unique, Primary bool
	Constraint      bool // it belongs to a UNIQUE constraint
}

// Check is a CHECK constraint. Its condition is a parse tree.
type Check struct{ Name, Condition string }

// Sequence holds the parameters of a sequence.
type Sequence struct {
	Start, Increment, Min, Max int64
	Owner                      uint32 // the table with which it is dropped, or 0
}

// Relation is a Definition and its contents. The Definition never changes:
// every schema change makes a new Relation under the same OID.
type Relation struct {
	Definition

	creator *stamp
	garbage atomic.Int64 // rows and index entries that a vacuum would free

	mu       sync.RWMutex
	rows     []*row // by slot, which is how the log names a row
	free     []*row
	indexes  []map[uint64]*entry
	relisted map[listing]bool // all that an index has of each row whose key in it has changed
	counter  value.Value      // a sequence's last value; NULL before the first
}

type row struct {
	chain[[]value.Value]
	slot uint64
}

// entry is a link of an immutable list of the rows that have, or once had, a
// key with some hash.
type entry struct {
	row  *row
	next *entry
}

func newRelation(def Definition, creator *stamp) *Relation {
	r := &Relation{Definition: def, creator: creator}
	r.clearIndexes()
	return r
}

func (r *Relation) clearIndexes() {
	r.indexes, r.relisted = make([]map[uint64]*entry, len(r.Indexes)), map[listing]bool{}
	for i := range r.indexes {
		r.indexes[i] = map[uint64]*entry{}
	}
}

var hashSeed = maphash.MakeSeed()

// hash hashes a row's key in an index. It returns 0 if there is no row or the key has a NULL.
func (r *Relation) hash(index int, values []value.Value) uint64 {
	if values == nil {
		return 0
	}
	var sum uint64
	for _, c := range r.Indexes[index].Columns {
		if !values[c].Valid {
			return 0
		}
		sum = sum*31 + maphash.Comparable(hashSeed, r.Columns[c].Type.Canonical(values[c]))
	}
	return max(sum, 1)
}

func (r *Relation) sameKey(index int, a, b []value.Value) bool {
	return !slices.ContainsFunc(r.Indexes[index].Columns, func(c int) bool {
		return r.Columns[c].Type.CompareNullsLast(a[c], b[c]) != 0
	})
}

func (r *Relation) bucket(index int, hash uint64) *entry {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.indexes[index][hash]
}

// listing is a row's place in an index.
type listing struct {
	row   *row
	index int
	hash  uint64
}

// link adds a row to an index, unless it is there. Only a row with several versions can be. The caller holds mu.
func (r *Relation) link(at listing, severalVersions bool) {
	if at.hash == 0 || severalVersions && r.relisted[at] {
		return
	}
	if severalVersions {
		r.relisted[at] = true
	}
	r.indexes[at.index][at.hash] = &entry{at.row, r.indexes[at.index][at.hash]}
}

// rowAt returns the row in a slot, and makes room for it. The caller holds mu.
func (r *Relation) rowAt(slot uint64) *row {
	for uint64(len(r.rows)) <= slot {
		r.rows = append(r.rows, &row{slot: uint64(len(r.rows))})
	}
	return r.rows[slot]
}

// emptyRow finds a slot for a new row. The caller holds mu.
func (r *Relation) emptyRow() *row {
	for len(r.free) > 0 {
		candidate := r.free[0]
		if r.free = r.free[1:]; candidate.head.Load() == nil { // or replay has filled it since
			return candidate
		}
	}
	return r.rowAt(uint64(len(r.rows)))
}

// put gives a row a new version and indexes it. The caller holds mu.
func (r *Relation) put(to *row, values []value.Value, by view, horizon wal.LSN) {
	var old []value.Value
	head := to.head.Load()
	if head != nil {
		old = head.data
	}
	to.prune(horizon)
	to.push(values, by)
	stale := values == nil
	for i := range r.indexes {
		if hash, former := r.hash(i, values), r.hash(i, old); hash != former {
			if former != 0 {
				r.relisted[listing{to, i, former}] = true
			}
			r.link(listing{to, i, hash}, head != nil)
			stale = head != nil
		}
	}
	if stale {
		r.garbage.Add(1)
	}
}

// vacuum frees dead rows and rebuilds the indexes, once there is enough garbage to pay for that.
func (r *Relation) vacuum(horizon wal.LSN) {
	const leastGarbage = 1000
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.garbage.Load() < int64(leastGarbage+len(r.rows)/2) {
		return
	}
	r.garbage.Store(0)
	r.free = nil
	r.clearIndexes()
	for _, each := range r.rows {
		each.prune(horizon)
		head := each.head.Load()
		if head == nil || head.data == nil && head.writer.committedBy(horizon) {
			each.head.Store(nil)
			r.free = append(r.free, each)
			continue
		}
		for i := range r.indexes {
			var newer uint64
			for v := head; v != nil; v = v.older.Load() {
				if hash := r.hash(i, v.data); hash != newer {
					r.link(listing{each, i, hash}, head.older.Load() != nil)
					newer = hash
				}
			}
		}
	}
}

// Tuple is a row as a statement found it.
type Tuple struct {
	Values  []value.Value // shared, and never modified
	row     *row
	version *version[[]value.Value]
}

// scan visits the rows in a view until visit returns false, and reports whether it reached the end.
func (r *Relation) scan(in view, visit func(Tuple) bool) bool {
	r.mu.RLock()
	rows := r.rows
	r.mu.RUnlock()
	for _, each := range rows {
		if !each.offer(in, visit) {
			return false
		}
	}
	return true
}

func (r *row) offer(in view, visit func(Tuple) bool) bool {
	v := r.visible(in)
	return v == nil || v.data == nil || visit(Tuple{v.data, r, v})
}
