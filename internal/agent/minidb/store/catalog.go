package store

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/agent/minidb/wal"
)

// named is the history of one name in the catalog.
type named = chain[*Relation]

func (s *Store) entry(name string) *named {
	entry, _ := s.catalog.LoadOrStore(name, &named{})
	return entry.(*named)
}

func (t *Txn) relationAt(name string, at wal.LSN) *Relation {
	if entry, ok := t.store.catalog.Load(name); ok {
		if v := entry.(*named).visible(view{at, t.view.own, math.MaxUint32}); v != nil {
			return v.data
		}
	}
	return nil
}

// Latest finds a relation as it is now, or returns nil.
func (t *Txn) Latest(name string) *Relation { return t.relationAt(name, t.store.Visible.Load()) }

// Lookup finds a relation as the statement's snapshot has it, so that readers
// need no lock. One that was created since is found too, and looks empty.
func (t *Txn) Lookup(name string) *Relation {
	if r := t.relationAt(name, t.view.at); r != nil {
		return r
	}
	return t.Latest(name)
}

// RequireLatest fails a transaction that would write to a table which a schema
// change has replaced since its snapshot.
func (t *Txn) RequireLatest(r *Relation) {
	if t.Latest(r.Name) != r {
		raiseConcurrentUpdate()
	}
}

// Relations lists the relations as they are now, by OID.
func (t *Txn) Relations() []*Relation {
	return t.store.relations(view{t.store.Visible.Load(), t.view.own, math.MaxUint32})
}

func (s *Store) relations(in view) (list []*Relation) {
	for _, entry := range s.catalog.Range {
		if v := entry.(*named).visible(in); v != nil && v.data != nil {
			list = append(list, v.data)
		}
	}
	slices.SortFunc(list, func(a, b *Relation) int { return cmp.Compare(a.OID, b.OID) })
	return list
}

// LockName locks a relation's name: Shared to write its rows, exclusively to change its definition.
func (t *Txn) LockName(name string, mode Mode) bool {
	return t.Lock(Key{nameSpace, 0, maphash.String(hashSeed, name)}, mode)
}

// NewOID returns an OID that no relation has.
func (t *Txn) NewOID() uint32 { return uint32(t.store.lastOID.Add(1)) }

// Define makes an empty relation in place of old, which is nil if the name is new.
func (t *Txn) Define(def Definition, old *Relation) *Relation {
	t.XID(true)
	r := newRelation(def, t.view.own)
	t.bind(def.Name, old, r)
	t.store.names.Store(def.OID, def.Name)
	t.record(r.defineOperation())
	return r
}

// Drop removes a relation.
func (t *Txn) Drop(r *Relation) {
	t.XID(true)
	t.bind(r.Name, r, nil)
	t.record(operation{code: opDrop, id: uint64(r.OID)})
}

// bind fails if the name has come to mean something else than old by the time that it is locked.
func (t *Txn) bind(name string, old, r *Relation) {
	if t.LockName(name, 0); t.Latest(name) != old {
		raiseConcurrentUpdate()
	}
	entry := t.store.entry(name)
	entry.push(r, t.view)
	t.undo = append(t.undo, change{chain: entry})
}

// RequireUnchanged fails a repeatable-read transaction whose snapshot of a
// table, which it has locked exclusively, is no longer what the table holds.
func (t *Txn) RequireUnchanged(r *Relation) {
	if !t.Repeatable {
		return
	}
	t.RequireLatest(t.Lookup(r.Name))
	latest, snapshot := view{math.MaxUint64, t.view.own, math.MaxUint32}, view{t.view.at, t.view.own, math.MaxUint32}
	alsoIn := func(other view) func(Tuple) bool {
		return func(found Tuple) bool { return found.version == found.row.visible(other) }
	}
	if !r.scan(latest, alsoIn(snapshot)) || !r.scan(snapshot, alsoIn(latest)) {
		raiseConcurrentUpdate()
	}
}

// ScanLatest visits every committed row of a table whose name is locked
// exclusively, and the transaction's own, whatever its snapshot.
func (t *Txn) ScanLatest(r *Relation, visit func(Tuple) bool) {
	r.scan(view{math.MaxUint64, t.view.own, math.MaxUint32}, visit)
}

// Nextval advances a sequence. Its counter is logged by LogDraws or the next commit of any
// transaction, so no value that a commit can hold is ever issued again.
func (t *Txn) Nextval(r *Relation) int64 {
	t.useSequence(r)
	defer t.store.drawn.LoadOrStore(r, nil)
	r.mu.Lock()
	defer r.mu.Unlock()
	next := r.Sequence.Start
	if r.counter.Valid {
		if r.counter.N > r.Sequence.Max-r.Sequence.Increment {
			sqlerr.Raise("2200H", `nextval: reached maximum value of sequence "%s" (%d)`, r.Name, r.Sequence.Max)
		}
		next = r.counter.N + r.Sequence.Increment
	}
	r.counter = value.Int(next)
	return next
}

// Setval makes last the value that a sequence gave last.
func (t *Txn) Setval(r *Relation, last int64) {
	t.useSequence(r)
	r.setCounter(value.Int(last))
	t.store.drawn.LoadOrStore(r, nil)
}

// LastValue is the value that a sequence gave last, or NULL before the first. A primary
// logs it: as in PostgreSQL, a standby that has the log up to now never gives that value again.
func (t *Txn) LastValue(r *Relation) value.Value {
	if !t.store.Writable() || t.owns(r) {
		return r.counterOperation().values[0]
	}
	t.LockName(r.Name, Shared)
	t.store.logging.Lock()
	defer t.store.logging.Unlock()
	op := r.counterOperation()
	if t.Latest(r.Name) == r {
		t.store.Log.Append(op.append(nil))
	}
	return op.values[0]
}

// LogDraws logs the counters that have advanced, so that the end of a primary's log covers every value so far.
func (s *Store) LogDraws() {
	if !s.Writable() {
		return
	}
	s.logging.Lock()
	defer s.logging.Unlock()
	nobody := Txn{store: s}
	for key := range s.drawn.Range {
		s.drawn.Delete(key)
		if r := key.(*Relation); nobody.relationAt(r.Name, math.MaxUint64) == r {
			s.Log.Append(r.counterOperation().append(nil))
		}
	}
}

func (r *Relation) setCounter(v value.Value) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.counter = v
}

func (t *Txn) useSequence(r *Relation) {
	if t.XID(true); !slices.Contains(t.sequences, r) {
		t.sequences = append(t.sequences, r)
	}
}

// ByOID is Latest for an OID.
func (t *Txn) ByOID(oid uint32) *Relation {
	if name, ok := t.store.names.Load(oid); ok {
		if r := t.Latest(name.(string)); r != nil && r.OID == oid {
			return r
		}
	}
	return nil
}
