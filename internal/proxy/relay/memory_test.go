package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/placing"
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
		w.want("the answer", c.answer(), failure.CodeSerialization)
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
	c.s.w.avoid.Note(placing.MayWrite) // so the read counts as a write
	w.want("a row was passed on in parts", cutInARow(c), true)
	w.want("replays", w.relay.counters.Replays, uint64(0))
}

// The rest of the row must go ahead of the Query's commit. That fails, so the last statement has no tag.
func TestFinishingHalfARowSendsNoTagAheadOfTheCommit(t *testing.T) {
	for name, finish := range map[string]func(c simpleClient, s *server){
		"by a replay": func(c simpleClient, s *server) {
			s.flushed = nil
			c.w.failOver()
			c.w.want("replays", c.w.relay.counters.Replays, uint64(1))
		},
		"once it is proven": func(c simpleClient, s *server) {
			w, rest, delay := c.w, s.flushed, c.w.quorumDelay
			s.flushed, w.wantAsync, w.window = nil, true, 1<<20
			w.wait(time.Second)
			w.quorumDelay = never
			w.want("a commit that no standby has", w.newClient().query(insertRow), noAnswer)
			s.flushed = rest
			w.wait(100 * time.Millisecond)
			w.want("the commit waits for the row", c.s.client.Torn() && c.s.w.Script.Next() == 3 && c.s.w.commit.Token == 0, true)
			w.quorumDelay = delay
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSimulation(t, 1, 2)
			w.relay.cfg.MaxMemory = 1 << 19
			c := w.newClient()
			for c.s.Receive(simpleQuery(readMany + ";" + tellAtCommit + ";deallocate all")); c.s.backend == nil; {
				w.relay.Turn()
			}
			s := w.serverOf(c)
			for !c.s.client.Torn() {
				s.backend.Receive(s.flushed[:8<<10])
				s.flushed = s.flushed[8<<10:]
			}
			finish(c, s)
			w.wait(time.Second)
			w.want("the answer", c.link.answers(), "DDDCCE22012Z")
		})
	}
}
