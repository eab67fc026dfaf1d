package listen

import (
	"strconv"
	"testing"

	"holdfast/internal/proxy/session"
)

// If each command walked the channels, this would take hours.
func TestAListenCostsTheSameBesideManyChannels(t *testing.T) {
	const many = 500_000
	var l Listener[int, int]
	l.Join(nil, 1)
	for i := range many {
		l.channels[strconv.Itoa(i)] = struct{}{}
	}
	for name := range l.channels {
		l.Keep(session.Event{Kind: session.Unlistened})
		l.Keep(session.Event{Kind: session.Listened, Name: name})
	}
	if len(l.kept) != 1 {
		t.Errorf("%d channels outlast UNLISTEN *", len(l.kept)-1)
	}
}
