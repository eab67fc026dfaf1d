package listen

import (
	"maps"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Hidden text may run UNLISTEN, which a backend that does not listen would not show. So a listener's channels are mirrored on its
// backend ahead of such text, and those that are left after the commit are the session's. The hub goes on listening, and
// brings all their notifications. Each mirroring is an event of the transaction, since a savepoint can take it back.

// Mirror is the channels that an attempt has mirrored.
type Mirror struct {
	channels map[string]bool
	read     bool // by the epilogue
}

// Unread reports whether a commit may have changed the session's channels, for all that is known.
func (m *Mirror) Unread() bool { return m.channels != nil && !m.read }

// Repeats reports whether a backend's notification is one that the hub brings.
func (m *Mirror) Repeats(notification []byte) bool {
	return m.channels != nil && m.channels[string(channelOf(notification))]
}

// soFar tells on which channels the session would listen if it committed now, and which of them the backend has the last word on.
func (l *Listener[S, W]) soFar(delta *session.Delta) (listens, mirrored map[string]bool) {
	listens, mirrored = maps.Clone(l.kept), map[string]bool{}
	for c := range delta.Each(session.Listened | session.Unlistened | session.Mirrored) {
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

// MirrorAhead comes before hidden text.
func (l *Listener[S, W]) MirrorAhead(m *Mirror, delta *session.Delta, to exchange.Sender, role exchange.Role) {
	if !l.Any() {
		return
	}
	if m.channels == nil {
		m.channels = map[string]bool{}
	}
	listens, mirrored := l.soFar(delta)
	for _, name := range slices.Sorted(maps.Keys(l.channels)) {
		if mirrored[name] {
			continue
		}
		command := "UNLISTEN"
		if listens[name] {
			command = "LISTEN"
		}
		to.Run(to.Command([]byte(channelCommand(command, name))), role)
		delta.Append(session.Mirrored, name)
		m.channels[name] = true
	}
}

var sqlChannels = session.Own(probe.Channels)

// Clear begins the epilogue. It asks for the backend's channels, and takes the mirrored ones off, so that the rest finds only those that the text has added.
func (m *Mirror) Clear(to exchange.Sender) {
	if m.channels == nil {
		return
	}
	to.Ask(sqlChannels, exchange.Epilogue, exchange.ChannelsAfterText, "")
	for _, name := range slices.Sorted(maps.Keys(m.channels)) {
		to.Run(to.Command([]byte(channelCommand("UNLISTEN", name))), exchange.Epilogue)
	}
	to.Message(wire.End(wire.Begin(nil, wire.Sync), 0), exchange.Epilogue, exchange.Nothing)
}

// GotMirrored takes the channels that are left on the backend, and adds what the text has changed to delta. Only the first answer counts,
// as they are gone after that. With unsure, the text may have committed or the mirror have been rolled back, so a change makes it return false.
func (l *Listener[S, W]) GotMirrored(m *Mirror, delta *session.Delta, left map[string][]byte, unsure bool) (known bool) {
	first := !m.read
	if m.read = true; !first || !l.Any() {
		return true
	}
	listens, mirrored := l.soFar(delta)
	for name, counts := range mirrored {
		switch _, stays := left[name]; {
		case !counts, stays == listens[name]:
		case unsure:
			return false
		case stays:
			delta.Append(session.Listened, name)
		default:
			delta.Append(session.Unlistened, name)
		}
	}
	return true
}
