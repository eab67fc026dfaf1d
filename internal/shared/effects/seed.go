package effects

import (
	"slices"
	"strings"
)

// MaySeed reports whether a statement may set the seed of random() where its analysis cannot tell. A name that is bound is in plain sight.
func (st *Statement) MaySeed() bool {
	return slices.ContainsFunc(st.Makes, func(start string) bool { return strings.HasPrefix("seed", start) })
}
