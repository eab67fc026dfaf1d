package relay

import (
	"strconv"
	"strings"
	"testing"

	"holdfast/internal/session"
)

func TestALongBeginIsNotKept(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.want("the block", c.query("begin /* "+strings.Repeat("x", 2000)+" */")+c.query(insertRow)+c.query("commit"), "")
	for text := range w.relay.controls {
		w.want("a long text is kept", len(text) > 2000, false)
	}
}

// If each command walked the channels, this would take hours.
func TestAListenCostsTheSameBesideManyChannels(t *testing.T) {
	const many = 500_000
	l := &listening{channels: map[string]struct{}{}, kept: map[string]bool{}}
	for i := range many {
		l.channels[strconv.Itoa(i)] = struct{}{}
	}
	s := &Session{listening: l}
	for name := range l.channels {
		s.keepListening(session.Event{Kind: session.Unlistened})
		s.keepListening(session.Event{Kind: session.Listened, Name: name})
	}
	if len(l.kept) != 1 {
		t.Errorf("%d channels outlast UNLISTEN *", len(l.kept)-1)
	}
}
