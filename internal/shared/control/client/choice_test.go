package client

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"holdfast/internal/shared/control"
)

// agents stands in for the links to three of them. It runs on a simulated clock.
type agents struct {
	*Client
	t *testing.T
}

func withAgents(t *testing.T, name string, test func(agents)) {
	c, err := New(control.ClientConfig{Agents: []string{"db1", "db2", "db3"}, Secret: "a secret of enough length", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	for _, addr := range c.cfg.Agents {
		c.links[addr] = &link{client: c, addr: addr}
	}
	t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(agents{c, t}) }) })
}

// say returns once the updates have been applied, ignored or held back.
func (a agents) say(cluster string, epoch uint64, names ...string) {
	a.sayOf([]string{"db1", "db2", "db3"}, cluster, epoch, names...)
}

func (a agents) sayOf(members []string, cluster string, epoch uint64, names ...string) {
	var nodes []control.Node
	for _, name := range members {
		nodes = append(nodes, control.Node{Name: name, AgentAddr: name, Votes: 1})
	}
	for _, name := range names {
		go a.links[name].hear(a.t.Context(), &control.Update{Node: name, Cluster: cluster, Epoch: epoch, Primary: members[0], Nodes: nodes, Known: members})
		synctest.Wait()
	}
}

// lose has links break, and then fail to connect again.
func (a agents) lose(names ...string) {
	for _, name := range names {
		a.links[name].broke()
		a.links[name].tried = true
	}
}

func (a agents) wantAfter(pause time.Duration, epoch uint64) {
	a.t.Helper()
	time.Sleep(pause)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.view.Epoch != epoch {
		a.t.Fatalf("the view is of epoch %d, want %d", a.view.Epoch, epoch)
	}
}

func TestAClientFollowsTheClusterOfMostAgents(t *testing.T) {
	withAgents(t, "a copy answers first", func(a agents) {
		a.say("copy", 103, "db3")
		a.say("own", 2, "db1", "db2")
		a.wantAfter(0, 2)
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "one has been founded alone, and answers last", func(a agents) {
		a.say("old", 2, "db1", "db2")
		go a.links["db3"].hear(a.t.Context(), &control.Update{Node: "db3", Cluster: "next", Epoch: 103, Primary: "db3", Nodes: make([]control.Node, 1)})
		a.wantAfter(time.Second, 0)
	})
	withAgents(t, "as many are of each", func(a agents) {
		a.say("copy", 103, "db3")
		a.say("own", 2, "db1")
		a.wantAfter(time.Second, 0)
	})
	withAgents(t, "only one answers", func(a agents) {
		a.say("own", 2, "db1")
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "they are of an earlier release", func(a agents) {
		a.say("", 2, "db1")
		a.wantAfter(0, 2)
		a.say("own", 3, "db2")
		a.wantAfter(0, 3)
	})
	withAgents(t, "a removed member has a trial", func(a agents) {
		a.sayOf([]string{"db1", "db2"}, "own", 2, "db1", "db2")
		a.wantAfter(time.Second, 2)
		a.lose("db1", "db2")
		a.sayOf([]string{"db3"}, "", 103, "db3") // as its first epoch opens
		a.sayOf([]string{"db3"}, "trial", 103, "db3")
		a.wantAfter(time.Second, 2)
		a.sayOf([]string{"db2"}, "next", 104, "db2")
		a.lose("db3")
		a.sayOf([]string{"db2"}, "next", 104, "db2")
		a.wantAfter(0, 104)
	})
	withAgents(t, "a trial opens in a standby's place", func(a agents) {
		a.say("own", 2, "db1", "db2")
		a.wantAfter(time.Second, 2)
		a.sayOf([]string{"db3"}, "", 103, "db3")
		a.wantAfter(time.Second, 2)
		a.sayOf([]string{"db3"}, "trial", 103, "db3")
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "a trial is linked first after a pause", func(a agents) {
		a.lose("db1", "db2")
		a.say("own", 2, "db1", "db2")
		a.wantAfter(time.Second, 2)
		a.links["db1"].broke()
		a.links["db2"].broke()
		a.sayOf([]string{"db3"}, "trial", 103, "db3")
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "a trial opens while the choice is made", func(a agents) {
		a.say("own", 2, "db1", "db2")
		a.sayOf([]string{"db3"}, "", 103, "db3")
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "the cluster is founded anew", func(a agents) {
		a.say("own", 2, "db1", "db2", "db3")
		a.wantAfter(time.Second, 2)
		a.lose("db1", "db2", "db3")
		a.say("next", 103, "db3") // which may as well be left from an earlier one
		a.wantAfter(time.Second, 2)
		a.say("next", 103, "db2")
		a.wantAfter(0, 103)
	})
}
