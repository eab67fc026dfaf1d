package listen

import (
	"encoding/hex"
	"maps"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Listener is a session's side of a hub.
type Listener[S comparable, W any] struct {
	*subscription[S, W] // most sessions have none
}

type subscription[S comparable, W any] struct {
	self S
	hub  *Hub[S, W]
	// channels are collected for, so that nothing is missed while the commit of a LISTEN is on its way.
	channels map[string]struct{}
	kept     map[string]bool // those of them whose LISTEN has committed
	queue    []byte

	awaitsRound uint64 // see HasNews; zero unless it is waiting
	excused     bool   // from that wait
}

// Any reports whether the session listens, or is about to.
func (l *Listener[S, W]) Any() bool { return l.subscription != nil }

// Join comes before its first Subscribe.
func (l *Listener[S, W]) Join(h *Hub[S, W], self S) {
	l.subscription = &subscription[S, W]{self: self, hub: h, channels: map[string]struct{}{}, kept: map[string]bool{}}
}

// Subscribe reports whether the hub is collecting the channel for the session. If not, it has been refused, or wait has been called.
func (l *Listener[S, W]) Subscribe(name string, wait func() W, refuse func(*wire.Error)) bool {
	h := l.hub
	c := h.channels[name]
	if c == nil {
		c = &channel[S, W]{name: name, listeners: map[S]bool{}}
		h.channels[name] = c
		h.ask("LISTEN", c, c)
	}
	if c.failure != nil && c.failure.Code == failure.CodeNoPrimary { // the hub's time is up, but each listener has its own
		c.failure = nil
		h.ask("LISTEN", c, c)
	}
	c.listeners[l.self] = true
	l.channels[name] = struct{}{}
	switch {
	case c.failure != nil:
		l.DropUnheard()
		refuse(c.failure)
	case !c.live:
		w := wait()
		c.waiting = append(c.waiting, w)
	}
	return c.live
}

// DropUnheard leaves the channel that the hub does not listen on, and the hub if there is no other.
func (l *Listener[S, W]) DropUnheard() {
	if !l.Any() { // it has missed notifications meanwhile
		return
	}
	for name := range l.channels {
		if !l.hub.channels[name].live {
			l.unsubscribe(name)
		}
	}
	if len(l.channels) == 0 {
		l.Settle()
	}
}

func (l *Listener[S, W]) unsubscribe(name string) {
	h := l.hub
	delete(l.channels, name)
	delete(l.kept, name)
	c := h.channels[name]
	if delete(c.listeners, l.self); len(c.listeners) == 0 {
		delete(h.channels, name)
		h.ask("UNLISTEN", c, nil)
	}
}

// Keep applies a committed LISTEN or UNLISTEN.
func (l *Listener[S, W]) Keep(c session.Event) {
	if !l.Any() {
		return
	}
	if _, collected := l.channels[c.Name]; collected {
		l.kept[c.Name] = c.Kind == session.Listened
	} else if c.Name == "" && len(l.kept) > 0 {
		l.kept = map[string]bool{}
	}
}

// Settle leaves the channels that a finished transaction has not kept.
func (l *Listener[S, W]) Settle() {
	if !l.Any() {
		return
	}
	l.awaitsRound, l.excused = 0, false
	for name := range l.channels {
		if !l.kept[name] {
			l.unsubscribe(name)
		}
	}
	if len(l.channels) == 0 {
		l.hub.line.Stir()
		l.subscription = nil
	}
}

// Stop leaves them all.
func (l *Listener[S, W]) Stop() {
	l.Keep(session.Event{Kind: session.Unlistened})
	l.Settle()
}

// Queue keeps a notification for the client, which has that many bytes yet to take. It reports whether there is room.
func (l *Listener[S, W]) Queue(msg []byte, buffered int) bool {
	l.queue = append(l.queue, msg...)
	return len(l.queue)+buffered <= MaxQueued
}

// Deliver passes those on to a client that has that encoding. It returns false if it meets one that the client could not read.
func (l *Listener[S, W]) Deliver(encoding string, announce func([]byte)) bool {
	sub := l.subscription
	for msg := range wire.Messages(sub.queue) {
		if !sub.kept[string(channelOf(msg))] {
			continue
		}
		if encoding != sub.hub.encoding && !effects.IsASCII(msg[wire.HeaderSize+4:]) {
			return false // the hub has the encoding of its first LISTEN
		}
		announce(msg)
	}
	sub.queue = nil
	return true
}

// HasNews reports whether the session has all that was notified before it first asked. If not, wait has been called.
func (l *Listener[S, W]) HasNews(wait func() W) bool {
	if !l.Any() {
		return true
	}
	h := l.hub
	if l.awaitsRound == 0 {
		l.awaitsRound = h.begun + 1
	}
	if h.delivered >= l.awaitsRound || l.excused {
		l.awaitsRound, l.excused = 0, false
		return true
	}
	h.behind = append(h.behind, wait())
	h.line.Stir()
	return false
}

// AwaitsNews reports whether it is in that wait.
func (l *Listener[S, W]) AwaitsNews() bool { return l.Any() && l.awaitsRound != 0 }

// Excuse lets it go on without.
func (l *Listener[S, W]) Excuse() { l.excused = true }

// InDoubt reports whether it may have missed some.
func (l *Listener[S, W]) InDoubt() bool {
	return l.Any() && (l.hub.gap != nil || l.hub.line.Closed() || l.awaitsRound != 0)
}

// IsNew reports whether none of its LISTENs has committed yet.
func (l *Listener[S, W]) IsNew() bool { return l.Any() && len(l.kept) == 0 }

// DropEarly forgets what has come before the first does.
func (l *Listener[S, W]) DropEarly() { l.queue = nil }

// Size returns the number of its channels, and the bytes of its queue.
func (l *Listener[S, W]) Size() (channels, queued int) {
	if !l.Any() {
		return 0, 0
	}
	return len(l.channels), len(l.queue)
}

// Describe lists its channels for probe.ChannelsSetting. Their names are in hex, since JSON cannot hold the client's encoding.
func (l *Listener[S, W]) Describe() []map[string]string {
	list := []map[string]string{}
	if l.Any() {
		for _, name := range slices.Sorted(maps.Keys(l.channels)) {
			if l.kept[name] {
				list = append(list, map[string]string{"name": hex.EncodeToString([]byte(name)), "encoding": l.hub.encoding})
			}
		}
	}
	return list
}

// ErrMissed ends a listener that cannot be sure to have had every notification.
var ErrMissed = failure.StateLost(replay.Listener, session.Channels.String()+"; it may have missed notifications")
