package settings

import (
	"strings"

	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// NeedsRights reports whether a startup packet has a setting that takes a right, which may have been
// revoked since an earlier login. The server must then set it afresh, even on a backend that has it.
func NeedsRights(startup *session.Settings, a *effects.Analyzer) bool {
	for name := range startup.All() {
		if !isAnyones(a, name) || session.Identity(name) {
			return true
		}
	}
	return false
}

// isAnyones reports whether a setting is known to take no right but, for a role, membership.
func isAnyones(a *effects.Analyzer, name string) bool {
	return Lendable(name) || outline.AffectsParsing(name) || strings.HasPrefix(name, "default_transaction_") ||
		name == "client_min_messages" || name == control.IdleSessionTimeout || a != nil && a.Inert(name)
}
