package cli

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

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

func stopNodes(t *testing.T, c *testkit.Cluster, names ...string) (restart func()) {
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

func TestTheHomeMovesWithItsSessions(t *testing.T) {
	t.Parallel()
	c := startRegions(t)
	file, session := c.ConfigPath("db1"), testkit.Connect(t, c.DSN(0))
	write := func() {
		_, err := session.Exec(testkit.Context(t), "insert into t values (current_setting('app.n')::int)")
		testkit.Must(t, err)
	}
	_, err := session.Exec(testkit.Context(t), "set app.n = 1; create table t (n int)")
	testkit.Must(t, err)
	expect(t, 1, `no region "region3"`, "switchover", "--config", file, "--region", "region3")
	expect(t, 0, "region1 is the home already", "switchover", "--config", file, "--region", "region1")

	restart := stopNodes(t, c, "db6")
	awaitRegions(t, c, "db6 is missed", func(s control.Status) bool { return s.Nodes[5].Role == "down" })
	expect(t, 1, "the home is still region1: region region2 needs 3 nodes", "switchover", "--config", file, "--region", "region2", "--timeout", "1s")

	// The move outlives both its command and the primary that was asked.
	command := start(t, "switchover", "--config", file, "--region", "region2", "--timeout", "5m")
	awaitRegions(t, c, "the move is wanted", func(s control.Status) bool { return s.Regions.Moving })
	command.stop(syscall.SIGKILL)
	c.KillPrimary(t)
	write()
	restart()
	awaitRegions(t, c, "the home moves", func(s control.Status) bool { return s.Regions.Home == "region2" && !s.Regions.Moving })
	write()

	// The new home fails over with its own etcd alone.
	c.Healthy(t)
	restart = stopNodes(t, c, "db1", "db2", "db3")
	c.KillPrimary(t)
	write()
	restart()
	c.Healthy(t)
	expect(t, 0, "region1 is the home, and db1 is the primary", "switchover", "--config", file, "--region", "region1")
	if write(); number(t, c.DSN(1), "select sum(n) from t") != 4 {
		t.Error("a write is lost, or has run twice")
	}
}

func TestTheFarRegionTakesOver(t *testing.T) {
	t.Parallel()
	c := startRegions(t)
	takeover := []string{"takeover", "--config", c.ConfigPath("db4"), "--region", "region2"}
	accept := append(takeover[:5:5], "--accept-loss")
	execute(t, c.DSN(0), "create table t as select 1 as n")
	awaitRegions(t, c, "the far region has everything", func(s control.Status) bool { return s.Regions.Lag.Bytes == 0 && !s.Regions.Lag.AtLeast })
	expect(t, 1, "hears the primary", accept...)

	// The far region is away while the home commits once more, and comes back to find the home gone.
	restartFar := stopNodes(t, c, "db4", "db5", "db6")
	lost := number(t, c.DSN(0), "insert into t values (10) returning xmin::text::int8")
	sessions := []*pgx.Conn{testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(1))}
	old := c.PrimaryNode(t)
	standbys := c.Standbys(t)
	restartHome := stopNodes(t, c, standbys[0].Name, standbys[1].Name, old.Name)
	restartFar()
	testkit.Eventually(t, "it says what it would do", func() error {
		if output, code := run(t, takeover...); code != 1 || !strings.Contains(output, "db4, db5, db6 would be promoted") || !strings.Contains(output, "Fence") {
			return errors.New(output)
		}
		return nil
	})
	// The second proxy's worker never hears of it, and the next knows nothing else.
	worker, err := os.FindProcess(local.WorkerPIDs(c.ConfigPath("proxy2"))[0])
	testkit.Must(t, err)
	testkit.Must(t, worker.Signal(syscall.SIGSTOP))
	output, code := run(t, accept...)
	_ = worker.Kill() // its keeper may have been quicker
	kept := regexp.MustCompile(`up to (\S+) on timeline (\d+)`).FindStringSubmatch(output)
	if code != 0 || kept == nil {
		t.Fatal(output)
	}
	for i, session := range sessions {
		_, err := session.Exec(testkit.Context(t), "select 1")
		if ended, _ := errors.AsType[*pgconn.PgError](err); ended == nil || ended.Code != "57P01" {
			t.Errorf("a session of proxy %d got %v", i+1, err)
		}
		execute(t, c.DSN(i), "insert into t values (100)")
	}
	expect(t, 1, "the cluster's last takeover kept the WAL "+kept[0], accept...)

	restartHome()
	c.Healthy(t)
	if s := status(t, c.Options.Dir); s.Regions.Home != "region2" || number(t, c.DSN(0), "select sum(n) from t") != 201 {
		t.Errorf("the rows are wrong, or the status: %+v", s)
	}
	dump, _ := exec.Command(testkit.PGBin(t, 18)+"/pg_waldump", "--path", old.DataDir+"/pg_wal/holdfast_diverged", // it fails at the log's end
		"--timeline", kept[2], "--start", kept[1], "--rmgr", "Transaction").CombinedOutput()
	if !regexp.MustCompile(fmt.Sprintf(`tx: +%d,.*COMMIT`, lost)).Match(dump) {
		t.Errorf("the lost commit %d is not in\n%s", lost, dump)
	}
	expect(t, 0, "region1 is the home", "switchover", "--config", c.ConfigPath("db4"), "--region", "region1")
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
	restart := stopNodes(t, c, "db4", "db5", "db6")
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
	restart()
	c.Healthy(t)
	awaitRegions(t, c, "it has caught up after the loss of "+old, func(s control.Status) bool { return s.Regions.Lag.Bytes == 0 && s.Regions.Home == "region1" })
}
