package tenure

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// DependsOnServers reports whether what a statement stores may depend on the server's value of a setting for which the session's login has none.
// own is the session's value before the transaction, and changes are that one's. unknown says that the statement may use objects that the catalog lacks.
func DependsOnServers(st *effects.Statement, name, own string, changes *session.Delta, catalog *effects.Analyzer, unknown bool) bool {
	names := func(set effects.Setting) bool { return set.Name == name || set.Param != 0 }
	mayReset := changes.Touches(func(changed string) bool { return changed == name || changed == "" }) ||
		st.SetsAny || st.Flags&(effects.ResetsAll|effects.Opaque) != 0 || slices.ContainsFunc(st.Sets, names)
	switch {
	case own != "" && own != session.Blank && !mayReset:
		return false
	case !strings.Contains(name, "."):
		return slices.Contains(probe.StoringSettings, name) || slices.Contains(st.GetsOwn, name)
	case !catalog.Inert(name):
		return true
	}
	return st.Flags&effects.ReadsAnySetting != 0 || unknown || slices.ContainsFunc(st.Gets, names)
}
