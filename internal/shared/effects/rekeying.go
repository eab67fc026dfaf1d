package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"
)

// mayRewrite reports whether an UPDATE may change a column that it does not assign.
func (w *walker) mayRewrite(u *unit, column string) (may bool) {
	if u.Layout != nil && slices.Contains(u.Layout.Generated, Column{Name: column, Computed: true}) {
		return true
	}
	w.reach([]nodeID{u.ID.at(actUpdate)}, func(n *node) ([]nodeID, bool) {
		may = assignsField(w.scan(n.PLpgSQL), column)
		return n.Uses, !may
	})
	return may
}

// assignsField reports whether a PL/pgSQL body may assign to that field of a row that a trigger can return, or to all of it.
func assignsField(s sqltext.Scanner, column string) bool {
	body := cutter{Scanner: s, variables: variables{}}
	if !body.cut() {
		return true
	}
	mayName := func(t sqltext.Token, names ...string) bool {
		name := body.variableName(t)
		return !IsASCII(name) || slices.Contains(names, name)
	}
	for _, d := range body.declared {
		if body.starts(d.typeName, "alias") && slices.ContainsFunc(d.typeName, func(t sqltext.Token) bool { return mayName(t, "new", "old") }) {
			return true
		}
	}
	for _, stored := range body.stored {
		for i, t := range stored.targets {
			if rest := stored.targets[i+1:]; mayName(t, "new", "old") && (len(rest) < 2 || !body.Is(rest[0], ".") || mayName(rest[1], column)) {
				return true
			}
		}
	}
	return false
}
