package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
)

// The proxy's own statements run with the client's rights. One that is refused for lack of a right has not broken its backend.

// noteDenied follows an error of the epilogue. If the role may not ask what the transaction
// has left, that is unknown, and the session keeps its backend.
func (s *Session) noteDenied(code []byte) {
	if w := s.w; string(code) == failure.CodeNoRights && (w.doubts.Opaque() || s.hasRoomToPin()) {
		w.own |= deniedInspection
		w.doubts.LoseTrack()
	}
}

// inspects reports whether the epilogue asks for more than the values of settings and sequences.
func (w *work) inspects() bool { return !w.own.has(deniedInspection) }

// A session may have made a setting with the rights of a role that it had taken. Another backend gets it under such a role too.

var (
	sqlTakeRights   = session.Own(probe.TakeRights, exchange.OIDText, exchange.OIDText)
	lateCheckedPart = []string{"plpgsql.variable_conflict", "plperl.", "pltcl.", "pgcrypto.", "postgis.gdal_", "postgis.enable_outdb_"}
)

// noteRefusedSettings follows a prelude that has failed with that code.
func (s *Session) noteRefusedSettings(code string) {
	if code == failure.CodeNoRights && s.told != nil {
		s.class.takesRights = true
	} else if code == failure.CodeNoRights {
		s.w.loginDenials++
	}
}

// metAnothersSetting reports whether a login's prelude may have failed for lack of the right to clear what another session had set.
// The next backend is scrubbed, which takes none.
func (s *Session) metAnothersSetting(code string) bool {
	return code == failure.CodeNoRights && s.w.loginDenials == 1 && !s.needsRights()
}

// mayNeedRole reports whether the user that logged in may be unable to change a setting. A module that
// is yet to be loaded refuses nothing: it drops such a value later, with a warning.
func (s *Session) mayNeedRole(name string) bool {
	return s.told != nil && !session.Identity(name) && (s.class.takesRights && !s.isAnyones(name) ||
		slices.ContainsFunc(lateCheckedPart, func(start string) bool { return strings.HasPrefix(name, start) }))
}

// addWithRights is add for such a setting. A value that names an object takes a right to that, so a second try has the session's role.
func (b setBatch) addWithRights(name string, value *string) {
	s, otherwise := b.s, "none"
	if role, has := s.settings.Get("role"); has && s.w.history.Misfits() == 1 {
		otherwise = role
	}
	b.Send()
	s.run(sqlTakeRights, b.Role(), []byte(name), []byte(otherwise))
	b.add(name, value)
	b.add("role", nil)
}
