package cli

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	_ "github.com/lib/pq"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func eachEngine(t *testing.T, test func(t *testing.T, flags ...string)) {
	t.Parallel()
	for name, flags := range map[string][]string{"builtin": nil, "postgres": {"--engine", "postgres", "--pg-bin", testkit.PGBin(t, 18)}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, flags...)
		})
	}
}

func status(t *testing.T, dir string) (s control.Status) {
	t.Helper()
	testkit.Eventually(t, "a primary serves", func() error {
		output, _ := run(t, "status", "--dir", dir, "--json")
		return json.Unmarshal([]byte(output), &s) // without a primary, an error follows the JSON
	})
	return s
}

func primaryOf(t *testing.T, dir string, info local.Info) (int, local.NodeInfo) {
	name := status(t, dir).Primary
	for i, n := range info.Nodes {
		if n.Name == name {
			return i, n
		}
	}
	t.Fatalf("cluster.json lacks the primary %s", name)
	panic("unreachable")
}

// leftovers lists the processes of the cluster that still run.
func leftovers(info local.Info) (pids []int) {
	alive := func(pid int) {
		if command, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)); len(command) > 0 {
			pids = append(pids, pid)
		}
	}
	for _, p := range info.Proxies {
		pids = append(pids, local.ProxyPIDs(p.Config)...)
	}
	for _, n := range info.Nodes {
		alive(n.AgentPID)
		pids = append(pids, local.ServerPIDs(n.DataDir)...)
	}
	return pids
}

func TestUpRestartsStopsAndReopens(t *testing.T) {
	eachEngine(t, func(t *testing.T, flags ...string) {
		private := testkit.Dir(t)
		testkit.Must(t, os.Chmod(private, 0o700))
		dir, port := filepath.Join(private, "Zoë's cluster"), testkit.Ports(t, local.PortSpan)
		p, info := up(t, dir, port, flags...)
		if len(info.Proxies) != 2 || len(info.Nodes) != 3 {
			t.Fatalf("cluster.json has %+v", info)
		}
		execute(t, info.Proxies[0].DSN, "create table t (id int primary key); insert into t values (1)")
		expect(t, 1, "already running", "up", "--dir", dir)
		expect(t, 0, info.Proxies[0].DSN, "status", "--dir", dir, "--dsn")

		i, primary := primaryOf(t, dir, info)
		testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGKILL))
		local.KillServer(primary.DataDir)
		local.KillProxy(info.Proxies[0].Config)
		execute(t, info.Proxies[1].DSN, "insert into t values (2)")
		killed := info
		info = awaitInfo(t, dir, "both are restarted", func(now local.Info) bool {
			agent, proxy := now.Nodes[i].AgentPID, now.Proxies[0].PID
			return agent != 0 && agent != primary.AgentPID && proxy != 0 && proxy != killed.Proxies[0].PID
		})
		expect(t, 0, "REASON", "status", "--dir", dir)

		testkit.Freeze(t, local.ProxyPIDs(info.Proxies[1].Config)...)
		if code := p.stop(syscall.SIGTERM); code != 0 || leftovers(info) != nil {
			t.Fatalf("it exited with %d and left %v", code, leftovers(info))
		}
		if mode, err := os.Stat(private); err != nil || mode.Mode().Perm() != 0o700 {
			t.Errorf("the parent folder is now %v, %v", mode.Mode(), err)
		}
		password, _, _ := strings.Cut(strings.TrimPrefix(info.Nodes[0].DSN, "postgres://postgres:"), "@")
		if strings.Contains(p.output()+local.LogTails(dir, 10_000), password) {
			t.Error("the password is in a log")
		}

		if len(flags) > 0 {
			expect(t, 1, "was made by PostgreSQL 18", "up", "--dir", dir, "--port", strconv.Itoa(port), "--pg-bin", testkit.PGBin(t, 15))
		}

		// The folder remembers its engine and its programs. This time the parent is killed outright.
		p, reopened := up(t, dir, port)
		if n := number(t, info.Proxies[0].DSN, "select count(*) from t"); n != 2 {
			t.Fatalf("%d of 2 rows are left", n)
		}
		p.stop(syscall.SIGKILL)
		testkit.Eventually(t, "its members follow it", func() error {
			if pids := leftovers(reopened); pids != nil {
				return fmt.Errorf("%v still run", pids)
			}
			return nil
		})

		_, moved := up(t, dir, testkit.Ports(t, local.PortSpan))
		execute(t, moved.Proxies[0].DSN, "insert into t values (3)")
		if n := number(t, moved.Proxies[1].DSN, "select count(*) from t"); n != 3 {
			t.Fatalf("on other ports, %d of 3 rows are left", n)
		}
	})
}

func TestNoRestartLeavesANodeDownAndStillStopsItsServer(t *testing.T) {
	eachEngine(t, func(t *testing.T, flags ...string) {
		dir := testkit.Dir(t)
		p, info := up(t, dir, testkit.Ports(t, local.PortSpan), append(flags, "--no-restart", "--proxies", "1")...)
		i, primary := primaryOf(t, dir, info)
		testkit.Must(t, syscall.Kill(primary.AgentPID, syscall.SIGKILL))
		execute(t, info.Proxies[0].DSN, "create table t (id int primary key)")
		time.Sleep(time.Second) // well past the delay of a restart
		if now, err := local.ReadInfo(dir); err != nil || now.Nodes[i].AgentPID != 0 {
			t.Errorf("cluster.json has %+v, %v", now, err)
		}
		if code := p.stop(syscall.SIGINT); code != 0 || leftovers(info) != nil {
			t.Fatalf("it exited with %d and left %v", code, leftovers(info))
		}
		other := map[bool]string{true: "postgres", false: "builtin"}[len(flags) == 0]
		expect(t, 1, "engine, not "+other, "up", "--dir", dir, "--engine", other)
	})
}

func TestASingleNodeServes(t *testing.T) {
	eachEngine(t, func(t *testing.T, flags ...string) {
		_, info := up(t, testkit.Dir(t), testkit.Ports(t, local.PortSpan), append(flags, "--replicas", "0", "--backends", "1", "--proxies", "3")...)
		execute(t, info.Proxies[0].DSN, "create table t (id int primary key)")
		for i, p := range info.Proxies {
			execute(t, p.DSN, fmt.Sprintf("insert into t values (%d)", i))
		}
		if n := number(t, info.Nodes[0].DSN, "select count(*) from t"); n != 3 {
			t.Fatalf("%d of 3 rows are there", n)
		}
	})
}

func TestAFailedFirstStartSaysWhyAndBindsNothing(t *testing.T) {
	t.Parallel()
	dir, port := testkit.Dir(t), testkit.Ports(t, local.PortSpan)
	base := filepath.Join(t.TempDir(), "base.toml")
	testkit.Must(t, os.WriteFile(base, []byte("[agent.settings]\nfsync = false\n"), 0o600))
	expect(t, 1, "fsync is Holdfast's to choose", "up", "--dir", dir, "--port", strconv.Itoa(port), "--engine", "postgres", "--config", base)

	_, info := up(t, dir, port, "--engine", "builtin")
	for _, dsn := range []string{info.Proxies[0].DSN, info.Nodes[0].DSN} {
		db, err := sql.Open("postgres", dsn) // lib/pq wants TLS unless the URL says otherwise
		testkit.Must(t, err)
		testkit.Must(t, errors.Join(db.Ping(), db.Close()))
	}
}

func TestATakenPortIsNamed(t *testing.T) {
	t.Parallel()
	port := testkit.Ports(t, local.PortSpan)
	taken, err := net.Listen("tcp", testkit.Addr(port+1))
	testkit.Must(t, err)
	defer taken.Close()
	expect(t, 1, testkit.Addr(port+1), "up", "--dir", t.TempDir(), "--port", strconv.Itoa(port))
}
