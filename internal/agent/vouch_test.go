package agent_test

import (
	"fmt"
	"io"
	"net"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestAgentsVouchOnlyForAnEpochThatStands(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: testkit.None, Configure: patient})
	c.Healthy(t)
	file, err := config.Load(c.ConfigPath("db1"))
	testkit.Must(t, err)
	agents, err := client.New(file.Control(nil))
	testkit.Must(t, err)
	defer agents.Close()
	status, err := agents.Status(testkit.Context(t))
	testkit.Must(t, err)
	var view control.View
	for _, n := range status.Nodes {
		view.Nodes = append(view.Nodes, control.Node{Name: n.Name, AgentAddr: n.AgentAddr})
	}
	ask := func(node string, epoch uint64, want control.Vouch) error {
		conn, err := agents.DialVoter(testkit.Context(t), view, node, new(net.Dialer).DialContext)
		testkit.Must(t, err)
		defer conn.Close()
		answer := make([]byte, control.RoundAnswerSize)
		_, err = conn.Write(control.AppendRoundQuestion(nil, 7, epoch))
		testkit.Must(t, err)
		_, err = io.ReadFull(conn, answer)
		testkit.Must(t, err)
		if round, got := control.ParseRoundAnswer(answer); round != 7 || got != want {
			return fmt.Errorf("%s answers round %d of epoch %d with %d, want %d", node, round, epoch, got, want)
		}
		return nil
	}

	standbys := c.Standbys(t)
	testkit.Must(t, ask(standbys[0].Name, status.Epoch, control.ForItself))
	testkit.Must(t, ask(standbys[0].Name, status.Epoch-1, control.ForNobody))
	testkit.Must(t, ask(status.Primary, status.Epoch-1, control.ForNobody))
	testkit.Eventually(t, "the primary has a heartbeat answered", func() error { return ask(status.Primary, status.Epoch, control.ForQuorum) })

	// Its lease is still live, and proves nothing.
	testkit.Freeze(t, standbys[0].AgentPID, standbys[1].AgentPID)
	testkit.Must(t, ask(status.Primary, status.Epoch, control.ForItself))

	view.Cluster = "another"
	if _, err := agents.DialVoter(testkit.Context(t), view, status.Primary, new(net.Dialer).DialContext); err == nil {
		t.Error("an agent answers for another cluster")
	}
}
