package relay

import (
	"maps"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
)

// Hidden text may run UNLISTEN, which a backend that does not listen would not show. So a listener's channels are mirrored on its
// backend ahead of such text, and those that are left after the commit are the session's. The hub goes on listening, and
// brings all their notifications. Each mirroring is an event of the transaction, since a savepoint can take it back.

var sqlChannels = session.Own(probe.Channels)

// mirror is the channels that an attempt has mirrored.
type mirror struct {
	channels map[string]bool
	read     bool // by the epilogue
}

// soFar tells on which channels the session would listen if it committed now, and which of them the backend has the last word on.
func (*mirror) soFar(s *Session) (listens, mirrored map[string]bool) {
	listens, mirrored = maps.Clone(s.listening.kept), map[string]bool{}
	for c := range s.w.delta.Each(session.Listened | session.Unlistened | session.Mirrored) {
		switch mirrored[c.Name] = c.Kind == session.Mirrored; {
		case c.Name == "":
			clear(listens)
			clear(mirrored)
		case c.Kind != session.Mirrored:
			listens[c.Name] = c.Kind == session.Listened
		}
	}
	return listens, mirrored
}

// sendAhead comes before hidden text.
func (m *mirror) sendAhead(s *Session, role exchange.Role) {
	if s.listening == nil {
		return
	}
	if m.channels == nil {
		m.channels = map[string]bool{}
	}
	listens, mirrored := m.soFar(s)
	for _, name := range slices.Sorted(maps.Keys(s.listening.channels)) {
		if !mirrored[name] {
			m.send(s, listens[name], name, role)
			s.w.delta.Append(session.Mirrored, name)
			m.channels[name] = true
		}
	}
}

func (*mirror) send(s *Session, listen bool, name string, role exchange.Role) {
	command := "UNLISTEN"
	if listen {
		command = "LISTEN"
	}
	s.run(s.r.control([]byte(channelCommand(command, name))), role)
}

// sendAtEnd begins the epilogue. The rest of that finds only the channels that the text itself has added.
func (m *mirror) sendAtEnd(s *Session) {
	if m.channels == nil {
		return
	}
	s.run(sqlChannels, exchange.Epilogue).reads = exchange.ChannelsAfterText
	for _, name := range slices.Sorted(maps.Keys(m.channels)) {
		m.send(s, false, name, exchange.Epilogue)
	}
	s.send(syncMessage, exchange.Epilogue)
}

// got takes the backend's channels. Only the first answer counts, as they are gone after that.
func (m *mirror) got(s *Session, list []byte) {
	w, first := s.w, !m.read
	if m.read = true; !first || s.listening == nil {
		return
	}
	left := parseStatements(list)
	listens, mirrored := m.soFar(s)
	for name, counts := range mirrored {
		switch _, stays := left[name]; {
		case !counts, stays == listens[name]:
		case w.commit.Failed() && w.commit.ByItself(): // the text may have committed, or the mirror have been rolled back
			s.missNotifications()
		case stays:
			w.delta.Append(session.Listened, name)
		default:
			w.delta.Append(session.Unlistened, name)
		}
	}
}

// unread reports whether a commit may have changed the session's channels, for all that is known.
func (m *mirror) unread() bool { return m.channels != nil && !m.read }

// repeats reports whether a backend's notification is one that the hub brings.
func (m *mirror) repeats(notification []byte) bool {
	return m.channels != nil && m.channels[string(channelOf(notification))]
}
