package relay

import (
	"testing"
	"time"
)

func TestABlockThatCannotBeReplayedGetsAnErrorInPlaceOfHalfARow(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.doomed()
	c.s.w.snapshot = true
	c.s.Receive(simpleQuery(readMany))
	s := w.servers[len(w.servers)-1]
	s.runUntil(func() bool { return len(s.out) == 0 })
	for len(s.flushed) > 16<<10 {
		s.backend.Receive(s.flushed[:8<<10])
		if s.flushed = s.flushed[8<<10:]; c.s.client.Torn() {
			t.Fatal("a row was passed on in parts")
		}
	}
	s.flushed = nil
	w.cut(s)
	w.wait(time.Second)
	w.want("the answer", c.answer(), codeSerialization)
}
