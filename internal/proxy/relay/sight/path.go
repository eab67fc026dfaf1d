package sight

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
)

// KnownPath returns a session's search path, with $user spelled out if it can be. It is empty if it is not known.
func KnownPath(path, user string, logins *login.Class, settings *session.Settings, delta *session.Delta, ownObjects bool) string {
	_, hasRole := logins.Value("role")
	switch {
	case delta.Touches(outline.IsPath) || ownObjects:
		return ""
	case hasRole, slices.ContainsFunc(outline.Identity[:], settings.Has), delta.Touches(func(name string) bool { return slices.Contains(outline.Identity[:], name) }):
		return path
	}
	return strings.ReplaceAll(path, "$user", user)
}
