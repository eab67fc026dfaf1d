package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/settings"
)

// The proxy's own statements run with the client's rights. One that is refused for lack of a right has not broken its backend.

// noteDenied follows an error of the epilogue. If the role may not ask what the transaction
// has left, that is unknown, and the session keeps its backend.
func (s *Session) noteDenied(code []byte) {
	if w := s.w; string(code) == failure.CodeNoRights && (w.doubts.Opaque() || s.hasRoomToPin()) {
		w.sets.Deny()
		w.doubts.LoseTrack()
	}
}

// noteRefusedSettings follows a prelude that has failed with that code.
func (s *Session) noteRefusedSettings(code string) {
	if code == failure.CodeNoRights && s.told != nil {
		s.class.sets.Refused()
	} else if code == failure.CodeNoRights {
		s.w.loginDenials++
	}
}

// metAnothersSetting reports whether a login's prelude may have failed for lack of the right to clear what another session had set.
// The next backend is scrubbed, which takes none.
func (s *Session) metAnothersSetting(code string) bool {
	return code == failure.CodeNoRights && s.w.loginDenials == 1 && !settings.NeedsRights(&s.startup, s.class.db.Analyzer())
}
