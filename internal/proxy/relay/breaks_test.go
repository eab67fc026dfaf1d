package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/relay/failure"
)

// A read is on a replica as that dies, and moves to a primary that dies too.
func TestAReadIsNotBlamedForHostsThatAreLostTogether(t *testing.T) {
	for name, c := range map[string]struct {
		agentsLost []string
		apart      time.Duration
		want       string
	}{
		"both hosts at once":                {agentsLost: []string{"a", "b"}},
		"only one agent's end is heard":     {agentsLost: []string{"b"}},
		"the servers alone, as by a defect": {want: failure.CodeSerialization},
		"in turn, as for lack of memory":    {agentsLost: []string{"a", "b"}, apart: 600 * time.Millisecond, want: failure.CodeSerialization},
	} {
		t.Run(name, func(t *testing.T) {
			w, client := newElectorate(t, 1)
			w.relay.cfg.ReplicaReads = false
			w.want("a read on the primary", client.query(readCount), "")
			w.relay.cfg.ReplicaReads = true

			breakOn := func(node string, after time.Duration) {
				for range 1000 {
					if b := client.s.backend; b != nil && b.queue.Len() > 0 && client.s.w.executed {
						w.want("the read's node", b.id.Node, node)
						w.now += after
						for _, s := range w.servers {
							if s.backend == b {
								w.cut(s)
							}
						}
						return
					}
					w.turn(1)
				}
				t.Fatalf("the read did not reach %s", node)
			}
			client.s.Receive(simpleQuery(readCount))
			breakOn("b", 0)
			breakOn("a", c.apart)
			w.crash()
			for _, node := range c.agentsLost {
				w.agents[node].Abort()
			}
			w.wait(20 * time.Millisecond)
			w.promote()
			w.wait(time.Second)
			w.want("the answer", client.answer(), c.want)
		})
	}
}
