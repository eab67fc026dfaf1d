package relay

import (
	"time"

	"holdfast/internal/probe"
)

// A server tells a listener of everything that was notified before it answers, ahead of its ReadyForQuery.
// A hub's backend is another connection. So a listener's request ends with a round trip of the hub's,
// which all who are waiting share. The request has had its effect by then, and that wait never fails it.

// hasNews reports whether the session may end its request. If not, the current step will run again when it may.
func (s *Session) hasNews() bool {
	l, w := s.listening, s.w
	if l == nil || w.block || w.journal.Verifying() {
		return true
	}
	if l.askedNews = !l.askedNews; l.askedNews {
		l.hub.behind, s.r.hubNews = append(l.hub.behind, s.park(forNews)), true
	}
	return !l.askedNews
}

// fetchNews begins a round trip for those who are waiting, unless one is under way.
func (h *hub) fetchNews() {
	if h.round == nil && h.gap == nil && len(h.behind) > 0 {
		h.round, h.behind = &channel{name: probe.SenderChannel, waiting: h.behind}, nil
		h.ask("LISTEN", h.round, h.round)
	}
}

// checkNews lets a session go on whose hub cannot be answered in time.
func (s *Session) checkNews(elapsed time.Duration) {
	if r := s.r; !r.serving() || r.holding(s.class.db) || s.noteWait(elapsed) >= r.holdLimit() {
		s.wake()
	}
}
