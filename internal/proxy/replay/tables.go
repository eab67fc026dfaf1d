package replay

import (
	"cmp"
	"slices"

	"holdfast/internal/shared/effects"
)

// Tables is the changes that would matter to an attempt's writes. The zero value has none.
type Tables struct {
	lists   [][]effects.TableChanges // each is some statement's
	unnamed bool
}

// mostLists bounds the search for a statement that is repeated.
const mostLists = 256

// Add takes a statement's. Nil stands for any change.
func (t *Tables) Add(list []effects.TableChanges) {
	switch {
	case len(list) == 0 || len(t.lists) == mostLists:
		t.unnamed = true
	case !slices.ContainsFunc(t.lists, func(known []effects.TableChanges) bool { return slices.Equal(known, list) }):
		t.lists = append(t.lists, list)
	}
}

// List returns them all, or nil if any change may matter.
func (t *Tables) List() []effects.TableChanges {
	if t.unnamed {
		return nil
	}
	all := slices.Concat(t.lists...)
	slices.SortFunc(all, func(a, b effects.TableChanges) int {
		return cmp.Or(cmp.Compare(a.OID, b.OID), cmp.Compare(a.Changes, b.Changes), cmp.Compare(a.Guarded, b.Guarded))
	})
	return slices.Compact(all)
}
