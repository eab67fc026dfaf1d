package custom

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/shared/effects"
)

// ChangesSettings reports whether a statement may change one beyond its transaction.
func ChangesSettings(st *effects.Statement) bool {
	return st.Flags&effects.Opaque != 0 || st.Splices || st.Traits&(effects.SetsUnnamed|effects.SetsKnown) != 0 ||
		slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !set.Local })
}

var errTypeSets = failure.Explained(failure.New(failure.CodeUnsupported, "the check of a parameter's type may change the session"),
	"The statement did not run. Only its Parse message names that type.", "Cast the parameter to it in the statement.")

// CheckTypes refuses a statement if the checks of its parameters' types, which types stands for, may change more than it does itself.
func CheckTypes(types, own *effects.Statement) flow.Step {
	if types.Flags&^own.Flags&effects.Opaque != 0 || slices.ContainsFunc(types.Sets, func(set effects.Setting) bool { return !set.Local && !slices.Contains(own.Sets, set) }) {
		return flow.RefuseWith(errTypeSets)
	}
	return flow.Step{}
}
