package store

import (
	"testing"

	"holdfast/internal/agent/minidb/value"
)

// A search would make an update of many rows quadratic. Here it would never end.
func TestARowMovesToAKeyWithoutSearchingItsList(t *testing.T) {
	by := view{own: &stamp{}}
	r := newRelation(Definition{Columns: []Column{{Type: value.Int4}}, Indexes: []Index{{Columns: []int{0}}}}, by.own)
	from, to := []value.Value{value.Int(1)}, []value.Value{value.Int(2)}
	r.put(r.rowAt(0), from, by, 0)
	r.put(r.rowAt(1), to, by, 0)
	endless := r.bucket(0, r.hash(0, to))
	endless.next = endless
	for _, values := range [][]value.Value{to, from, to} {
		r.put(r.rowAt(0), values, by, 0)
	}
	if first := r.bucket(0, r.hash(0, to)); first.row != r.rowAt(0) || first.next != endless {
		t.Error("the row is not listed once under its new key")
	}
}
