package relay

import (
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// leftBehind is what a transaction leaves on its backend.
type leftBehind struct {
	leftover.Account
	text freeText

	cursor *cursors.Copy
	output cursors.Output
}

// escapesAnalysis is unseen, but for the transaction's temporary functions. A call of one is followed, or else counts as unknown.
func (s *Session) escapesAnalysis(st *effects.Statement) bool {
	w := s.w
	escapes := w.holdings.Escapes(st, w.flags, s.pin, !w.judgement.Stale() && s.unseen(st))
	return w.judgement.Stale() || escapes
}

// note follows a statement that is being sent. unseen says that it may do more than its analysis shows.
func (l *leftBehind) note(st *effects.Statement, unseen bool) {
	l.text.ran = l.text.ran || st.Splices
	l.Sent(st, unseen)
}

// nextPin says what will tie the session to its backend, by what the transaction is known to leave there.
func (s *Session) nextPin() session.Holdings {
	switch w := s.w; {
	case s.hub != nil && w.executed:
		return session.Channels
	case w.doubts.Opaque(), w.doubts.Blind(), s.pin == session.Unnamed, w.judgement.MayCommit() && w.commit.ByItself():
		return session.Unnamed
	case w.holdings.Read():
		return w.holdings.Found()
	}
	return s.pin
}

func (s *Session) setPin(pin session.Holdings) {
	if s.pin == 0 && pin != 0 {
		s.r.pinned++
		s.pinnedAt = s.r.now
	} else if s.pin != 0 && pin == 0 {
		s.r.pinned--
	}
	if s.pin = pin; pin&session.TemporaryObjects == 0 && s.backend != nil {
		s.backend.triggers.Detach()
	}
}
