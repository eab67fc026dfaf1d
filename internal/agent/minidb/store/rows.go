package store

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
)

// Scan visits the rows that the statement sees until visit returns false, and
// reports whether it reached the end.
func (t *Txn) Scan(r *Relation, visit func(Tuple) bool) bool { return r.scan(t.view, visit) }

// Probe is Scan for the rows whose key in an index is that of example. It may visit others too.
func (t *Txn) Probe(r *Relation, index int, example []value.Value, visit func(Tuple) bool) bool {
	rows := make([]*row, 0, 4)
	for e := r.bucket(index, r.hash(index, example)); e != nil; e = e.next {
		rows = append(rows, e.row)
	}
	for _, each := range slices.Backward(rows) { // oldest first, as a scan would find them
		if !each.offer(t.view, visit) {
			return false
		}
	}
	return true
}

// Outcome is what LockRow found.
type Outcome uint8

// The outcomes.
const (
	Unchanged Outcome = iota
	Changed           // by a commit since it was read, so conditions must be tested again
	Deleted
	Rewritten // by this very statement
	Busy      // and the mode has NoWait
)

// LockRow locks a row and returns its newest state.
func (t *Txn) LockRow(r *Relation, seen Tuple, mode Mode) (Tuple, Outcome) {
	t.XID(true)
	if !t.owns(r) && !t.Lock(Key{rowSpace, r.OID, seen.row.slot}, mode) {
		return seen, Busy
	}
	head := seen.row.head.Load()
	newest := Tuple{head.data, seen.row, head}
	switch {
	case head.writer == t.view.own && head.command == t.view.command:
		return newest, Rewritten
	case t.Repeatable && head != seen.row.visible(t.view):
		raiseConcurrentUpdate()
	case head.data == nil:
		return newest, Deleted
	case head != seen.version:
		return newest, Changed
	}
	return newest, Unchanged
}

func raiseConcurrentUpdate() {
	sqlerr.Raise("40001", "could not serialize access due to concurrent update")
}

// owns reports whether no one else can see r, so that its rows need no locks.
func (t *Txn) owns(r *Relation) bool { return r.creator == t.view.own }

// Conflict finds the row that has the same key as values in a unique index,
// after waiting for any transaction that is adding that key or changing its
// row. If there is none, the key is reserved for this transaction.
func (t *Txn) Conflict(r *Relation, index int, values []value.Value) (Tuple, bool) {
	hash, held := r.hash(index, values), len(t.locks)
	if hash != 0 && !t.owns(r) {
		t.Lock(Key{uniqueSpace, r.OID, hash + uint64(index)}, 0)
	}
	now := view{t.store.Visible.Load(), t.view.own, math.MaxUint32}
	for e := r.bucket(index, hash); e != nil; e = e.next {
		v := e.row.visible(now)
		if v == nil || v.data == nil || !r.sameKey(index, v.data, values) {
			continue
		}
		t.releaseFrom(held)
		if v == e.row.head.Load() {
			return Tuple{v.data, e.row, v}, true
		}
		t.Lock(Key{rowSpace, r.OID, e.row.slot}, Shared)
		t.releaseFrom(held)
		return t.Conflict(r, index, values)
	}
	return Tuple{}, false
}

// RequireVisible fails a repeatable-read transaction that would act on a row which it cannot see.
func (t *Txn) RequireVisible(found Tuple) {
	if t.Repeatable && found.version.writer != t.view.own && found.version != found.row.visible(t.view) {
		raiseConcurrentUpdate()
	}
}

// Write replaces a row that LockRow has locked. The zero Tuple inserts, and nil
// values delete. The store keeps values.
func (t *Txn) Write(env value.Env, r *Relation, old Tuple, values []value.Value) {
	t.XID(true)
	for i, index := range r.Indexes {
		if !index.Unique || old.Values != nil && values != nil && r.sameKey(i, old.Values, values) {
			continue
		}
		if _, taken := t.Conflict(r, i, values); taken {
			r.raiseDuplicate(env, index, values)
		}
	}
	r.mu.Lock()
	target := old.row
	if target == nil {
		target = r.emptyRow()
	}
	r.put(target, values, t.view, t.store.horizon.Load())
	r.mu.Unlock()
	t.undo = append(t.undo, change{target, r})
	t.record(rowOperation(r, target, values))
}

func (r *Relation) raiseDuplicate(env value.Env, index Index, values []value.Value) {
	var names, texts []string
	for _, c := range index.Columns {
		names, texts = append(names, r.Columns[c].Name), append(texts, r.Columns[c].Type.Format(env, values[c]))
	}
	err := sqlerr.New("23505", `duplicate key value violates unique constraint "%s"`, index.Name)
	err.Detail = fmt.Sprintf("Key (%s)=(%s) already exists.", strings.Join(names, ", "), strings.Join(texts, ", "))
	panic(err)
}
