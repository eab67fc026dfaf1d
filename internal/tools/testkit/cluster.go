package testkit

import (
	"cmp"
	"slices"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
)

// None asks StartCluster for no proxies or no replicas, where zero means the default.
const None = -1

// Cluster is a local cluster of real processes.
type Cluster struct {
	*local.Cluster
	Options local.Options // as completed by StartCluster
}

// StartCluster runs what "holdfast up" does until the test ends, and logs the
// members' last lines if the test fails. Zero options mean PostgreSQL 15, two
// proxies and two replicas, in a new folder and on free ports.
func StartCluster(t T, o local.Options) *Cluster {
	t.Helper()
	o.Engine, o.Binary = cmp.Or(o.Engine, "postgres"), cmp.Or(o.Binary, Binary(t))
	o.Proxies = max(0, cmp.Or(o.Proxies, local.DefaultProxies))
	o.Replicas = max(0, cmp.Or(o.Replicas, local.DefaultReplicas))
	if o.Engine == "postgres" && o.PGBin == "" {
		o.PGBin = PGBin(t, 15)
	}
	if o.Dir == "" {
		o.Dir = Dir(t)
	}
	if o.Port == 0 {
		o.Port = Ports(t, local.PortSpan)
	}
	configure := o.Configure
	o.Configure = func(member string, f *config.File) {
		f.Proxy.LightReads = true // a test has few clients, and must still reach the replicas
		if configure != nil {
			configure(member, f)
		}
	}
	LogOnFailure(t, func() string { return local.LogTails(o.Dir, 25) })
	cluster, err := local.Start(Context(t), o)
	if err != nil {
		t.Fatalf("start a cluster: %v", err)
	}
	t.Cleanup(cluster.Stop)
	return &Cluster{cluster, o}
}

// DSN is the superuser's URL through proxy i, counted from 0.
func (c *Cluster) DSN(i int) string { return c.Info().Proxies[i].DSN }

// PrimaryNode waits until a primary serves, and returns it.
func (c *Cluster) PrimaryNode(t T) local.NodeInfo {
	t.Helper()
	name, _, err := c.Primary(Context(t))
	Must(t, err)
	nodes := c.Info().Nodes
	return nodes[slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n.Name == name })]
}

// Standbys waits until a primary serves, and returns the other nodes.
func (c *Cluster) Standbys(t T) []local.NodeInfo {
	t.Helper()
	primary := c.PrimaryNode(t).Name
	return slices.DeleteFunc(c.Info().Nodes, func(n local.NodeInfo) bool { return n.Name == primary })
}

// KillPrimary kills the primary's server and leaves its agent. It returns the
// node's name once the processes are gone, without waiting for a successor.
// Kill takes the agent too.
func (c *Cluster) KillPrimary(t T) string {
	t.Helper()
	primary := c.PrimaryNode(t)
	if len(local.ServerPIDs(primary.DataDir)) == 0 {
		t.Fatalf("found no server process of %s", primary.Name)
	}
	local.KillServer(primary.DataDir)
	return primary.Name
}

// Healthy waits until a primary serves, every standby may be read, and every proxy answers.
func (c *Cluster) Healthy(t T) {
	t.Helper()
	if err := c.WaitHealthy(Context(t)); err != nil {
		t.Fatalf("the cluster did not become healthy: %v", err)
	}
}
