package cli

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// startRegions has db1 to db3 and proxy1 in region1, and the rest in region2.
func startRegions(t *testing.T) *testkit.Cluster {
	return testkit.StartCluster(t, local.Options{PGBin: testkit.PGBin(t, 18), Regions: 2, Configure: testkit.Patient})
}

func awaitRegions(t *testing.T, c *testkit.Cluster, what string, ok func(control.Status) bool) {
	t.Helper()
	testkit.Eventually(t, what, func() error {
		if s := status(t, c.Options.Dir); s.Regions == nil || s.Regions.Lag == nil || !ok(s) {
			return fmt.Errorf("%+v, %+v", s, s.Regions)
		}
		return nil
	})
}

func stopNodes(t *testing.T, c *testkit.Cluster, names ...string) (start func()) {
	for _, name := range names {
		testkit.Must(t, c.Hold(name))
		testkit.Must(t, c.Kill(name))
	}
	return func() {
		for _, name := range names {
			testkit.Must(t, c.Release(name))
		}
	}
}

func TestAFarRegionFollowsAndHoldsUpNothing(t *testing.T) {
	t.Parallel()
	c := startRegions(t)
	dir, file, info := c.Options.Dir, c.ConfigPath("db1"), c.Info()
	if info.Nodes[2].Region != "region1" || info.Nodes[3].Region != "region2" || info.Proxies[1].Region != "region2" {
		t.Errorf("cluster.json has %+v", info)
	}
	expect(t, 0, "commits wait for 1 of 2 standbys", "status", "--dir", dir)
	expect(t, 0, "The home region is region1. Region region2 is ", "status", "--dir", dir)
	expect(t, 1, "db4 is in region region2", "switchover", "--config", file, "--to", "db4")
	execute(t, c.DSN(1), "create table t as select 1")
	awaitRegions(t, c, "the far region has everything", func(s control.Status) bool { return s.Regions.Lag.Bytes == 0 && !s.Regions.Lag.AtLeast })

	// With half of the nodes gone, the home commits and still has its etcd.
	start := stopNodes(t, c, "db4", "db5", "db6")
	execute(t, c.DSN(0), "insert into t select generate_series(1, 10000)")
	awaitRegions(t, c, "the lag shows", func(s control.Status) bool { return s.Regions.Lag.Bytes > 100_000 && s.Regions.Lag.Seconds > 1 })
	testkit.Eventually(t, "the metrics have it", func() error {
		reply, err := http.Get(info.Proxies[0].HTTP + "/metrics")
		testkit.Must(t, err)
		defer reply.Body.Close()
		if text, _ := io.ReadAll(reply.Body); !strings.Contains(string(text), `holdfast_region_lag_seconds{region="region2"}`) {
			return fmt.Errorf("they are %s", text)
		}
		return nil
	})
	old := c.KillPrimary(t)
	execute(t, c.DSN(1), "insert into t values (0)")

	rewrite(t, c.ConfigPath("db4"), dir+"/moved.toml", func(f *config.File) { f.Nodes[3].Region = "region1" })
	expect(t, 1, "db4 is in region region2, and cannot leave it", "agent", "--config", dir+"/moved.toml")
	start()
	c.Healthy(t)
	awaitRegions(t, c, "it has caught up after the loss of "+old, func(s control.Status) bool { return s.Regions.Lag.Bytes == 0 && s.Regions.Home == "region1" })
}
