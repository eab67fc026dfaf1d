package effects

import (
	"slices"
	"strings"
)

// MaySeed reports whether a statement may set the seed of random() where its analysis cannot tell:
// by trusted C code of an unknown library, or by a setting's name that is computed and not just bound.
func (st *Statement) MaySeed() bool {
	return st.Traits&(RunsStableC|SetsUnnamed) != 0 ||
		slices.ContainsFunc(st.Makes, func(start string) bool { return strings.HasPrefix("seed", start) })
}
