package relay

import (
	"testing"
	"time"
)

// cutInARow loses the server in the last of some large rows, and reports whether the client ever had part of one.
func cutInARow(c simpleClient) (torn bool) {
	w := c.w
	for c.s.Receive(simpleQuery(readMany)); c.s.backend == nil; {
		w.relay.Turn()
	}
	s := w.serverOf(c)
	for len(s.flushed) > 16<<10 {
		s.backend.Receive(s.flushed[:8<<10])
		s.flushed, torn = s.flushed[8<<10:], torn || c.s.client.Torn()
	}
	s.flushed = nil
	w.cut(s)
	w.wait(time.Second)
	return torn
}

func TestAClientGetsAnErrorInPlaceOfHalfARow(t *testing.T) {
	for _, snapshot := range []bool{false, true} {
		w := newSimulation(t, 1, 2)
		c := w.doomed()
		c.s.w.snapshot = snapshot
		w.want("a row was passed on in parts", cutInARow(c), false)
		w.want("the answer", c.answer(), codeSerialization)
	}
}

func TestAReadOutsideABlockGetsItsRowsWholeWhileThereIsRoom(t *testing.T) {
	for memory, torn := range map[int]bool{1 << 30: false, 1 << 19: true} {
		w := newSimulation(t, 1, 2)
		w.relay.cfg.ReplicaReads, w.relay.cfg.MaxMemory = false, memory
		c := w.newClient()
		w.want("a row was passed on in parts", cutInARow(c), torn)
		w.want("the answer", c.answer(), "")
	}
}

func TestARowInPartsTellsOfItsLock(t *testing.T) {
	w := newSimulation(t, 1, 2)
	w.relay.cfg.MaxMemory = 1 << 19
	c := w.newClient()
	w.want("the block", c.query("begin")+c.query(readTenant), "")
	c.s.w.distrust = true // so the read counts as a write
	w.want("a row was passed on in parts", cutInARow(c), true)
	w.want("replays", w.relay.counters.Replays, uint64(0))
}
