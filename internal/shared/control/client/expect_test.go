package client

import (
	"path/filepath"
	"testing"
	"time"

	"holdfast/internal/shared/control"
)

var three = []string{"db1", "db2", "db3"}

// configure gives the client a file with those nodes, and a credential with that binding.
func (a agents) configure(nodes []string, b control.Binding) {
	id, err := control.NewIdentity(a.cfg.Secret)
	if err == nil {
		err = a.Reconfigure(control.ClientConfig{Agents: three, Nodes: nodes, Credential: id.Proxies().Bound(b).Text()})
	}
	if err != nil {
		a.t.Fatal(err)
	}
	a.announce(nil)
}

func TestAClientFollowsOnlyTheClusterThatIsMeant(t *testing.T) {
	own := control.Binding{Cluster: "own", Voters: three}
	withAgents(t, "a trial of one is alone in answering", func(a agents) {
		a.configure(three, control.Binding{})
		a.sayOf([]string{"db3"}, "", 103, "db3")
		a.sayOf([]string{"db3"}, "trial", 103, "db3")
		a.wantAfter(time.Second, 0)
		a.configure(three, control.Binding{Cluster: "trial", Voters: []string{"db3"}})
		a.sayOf([]string{"db3"}, "trial", 103, "db3")
		a.wantAfter(0, 103)
	})
	withAgents(t, "a trial has the same names, and more agents", func(a agents) {
		a.configure(three, own)
		a.say("", 103, "db2")
		a.say("trial", 103, "db2", "db3")
		a.wantAfter(time.Second, 0)
		a.say("own", 2, "db1")
		a.wantAfter(0, 2)
		a.lose("db1")
		a.say("trial", 104, three...)
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "a disk from before the credential", func(a agents) {
		a.configure([]string{"db1"}, own)
		a.sayOf([]string{"db1"}, "own", 3, "db1")
		a.wantAfter(time.Second, 0)
	})
	withAgents(t, "a disk from before what the client has seen", func(a agents) {
		a.say("own", 2, three...)
		a.wantAfter(time.Second, 2)
		a.lose(three...)
		a.sayOf([]string{"db1"}, "own", 3, "db1")
		a.wantAfter(time.Second, 2)
	})
	withAgents(t, "a disk from before what an earlier process has seen", func(a agents) {
		dir := filepath.Join(a.t.TempDir(), "seen")
		a.seen = readSeenVoters(dir)
		a.say("7/own", 2, three...)
		a.wantAfter(time.Second, 2)
		a.storing.Wait()
		a.lose(three...)
		a.view, a.seen = control.View{}, readSeenVoters(dir)
		a.sayOf([]string{"db1"}, "7/own", 3, "db1")
		a.wantAfter(time.Second, 0)
		a.sayOf([]string{"db1"}, "7/founded again", 103, "db1")
		a.wantAfter(time.Second, 103)
	})
	withAgents(t, "a trial has all the names, and the credential none", func(a agents) {
		nodes := []control.Node{{Name: "db2", AgentAddr: "db2"}}
		try := func() {
			go a.links["db2"].hear(a.t.Context(), &control.Update{Node: "db2", Cluster: "trial", Trial: true, Epoch: 103, Primary: "db2", Nodes: nodes, Known: three})
		}
		a.configure(three, control.Binding{})
		try()
		a.wantAfter(time.Second, 0)
		a.say("own", 2, "db1")
		a.wantAfter(time.Second, 2)
		a.configure(three, control.Binding{Cluster: "trial"})
		try()
		a.wantAfter(time.Second, 103)
	})
	withAgents(t, "a restored cluster has a lower epoch", func(a agents) {
		a.say("own", 104, three...)
		a.wantAfter(time.Second, 104)
		a.lose(three...)
		a.say("restored", 103, three...)
		a.wantAfter(0, 103)
	})
	withAgents(t, "a new credential names the restored cluster", func(a agents) {
		a.configure(three, own)
		a.say("own", 104, three...)
		a.configure(three, control.Binding{Cluster: "restored", Voters: three})
		a.say("own", 104, three...)
		a.wantAfter(time.Second, 0)
		a.say("restored", 103, "db2")
		a.wantAfter(0, 103)
	})
}
