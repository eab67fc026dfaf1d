package block

import (
	"slices"

	"holdfast/internal/shared/effects"
)

// PrecedesSnapshot reports whether a statement fails, or protects less, once the snapshot has been taken.
func PrecedesSnapshot(st *effects.Statement) bool {
	return st.IsLock || st.Isolation != effects.DefaultIsolation ||
		st.IsSet && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return slices.Contains(Characteristics[:], set.Name) })
}
