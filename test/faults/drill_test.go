// Package faults_test breaks running clusters under load, and holds them to the
// promises. It asserts what must be true on any machine. Waits that depend on
// the machine's speed are logged; docs/performance.md has them measured.
package faults_test

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/drill/fault"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// builtin stands for the built-in engine among PostgreSQL's versions.
const builtin = 0

func engineFlags(t *testing.T, version int) []string {
	flags := []string{"--port", fmt.Sprint(testkit.Ports(t, local.PortSpan))}
	if version == builtin {
		return append(flags, "--engine", "builtin")
	}
	return append(flags, "--engine", "postgres", "--pg-bin", testkit.PGBin(t, version))
}

// sized scales a figure meant for 16 cores or more down to this machine.
func sized(full int) string { return fmt.Sprint(full * min(16, runtime.NumCPU()) / 16) }

// runDrill runs the program as a user would, and requires a clean verdict.
func runDrill(t *testing.T, version int, args ...string) *report.Report {
	t.Helper()
	dir := testkit.Dir(t)
	cluster, result := filepath.Join(dir, "cluster"), filepath.Join(dir, "report.json")
	if at := slices.Index(args, "--dir"); at >= 0 {
		cluster = args[at+1]
	}
	args = slices.Concat([]string{"drill", "--dir", cluster, "--json", result}, engineFlags(t, version), args)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("--- the causes of clients' errors\n%s", loggedFailures(t, cluster))
		}
	})
	machine := watchMachine(t)
	output, err := testkit.Command(t, testkit.Binary(t), args...).CombinedOutput()
	t.Logf("holdfast %s\n%s%s", strings.Join(args, " "), output, machine())
	if err != nil {
		t.Fatalf("%v\n%s", err, local.LogTails(cluster, 40))
	}
	r, err := report.Load(result)
	testkit.Must(t, err)
	for _, verdict := range r.Verdicts {
		if verdict.Checked == 0 {
			t.Errorf("nothing put %s to the test", verdict.Promise)
		}
	}
	if dropped := r.Dropped - r.DroppedForASet; dropped > 0 {
		t.Errorf("%d sessions were dropped by a proxy that stayed up", dropped)
	}
	if r.DroppedForASet > r.Errors["57P03"]+r.Errors["53300"] {
		t.Errorf("%d sessions were ended for a refused SET, with only the errors %v", r.DroppedForASet, r.Errors)
	}
	return r
}

// loggedFailures returns the lines in which a cluster's proxies say why a client got an error.
func loggedFailures(t *testing.T, cluster string) string {
	logs, err := filepath.Glob(filepath.Join(cluster, "logs", "*"))
	testkit.Must(t, err)
	var found strings.Builder
	for _, path := range logs {
		text, err := os.ReadFile(path)
		testkit.Must(t, err)
		for line := range strings.Lines(string(text)) {
			if strings.Contains(line, "sqlstate=") {
				fmt.Fprintf(&found, "%s: %s", filepath.Base(path), line)
			}
		}
	}
	return found.String()
}

const slowPrimary = "slow-primary-disk,slow-replication"

// What clients may be told, beyond what the promises themselves allow.
var (
	// unnoticed faults cause no failover, and no error for an autocommit read.
	unnoticed = []string{"replica", "proxy", "lose-etcd-quorum", "isolate-replica", "strand-replica", "add-standby", "slow-replica-disk", "hide-replica", "flap-replica"}
	// decided faults end in a failover that leaves no commit in doubt and no
	// statement refused.
	decided = []string{
		"crash-primary", "crash-postmaster", "crash-backend", "stop-primary-server", "kill-primary-host", "restart-primary",
		"freeze-primary-host", "freeze-primary-server", "freeze-primary-agent", "isolate-primary", "mute-primary", "deafen-primary",
		"depose-primary", "lose-tail", "lose-tail-after-reconnect", "crash-primary-while-lagging", "crash-primary-during-long-query", "switchover",
		"kill-agent-and-postmaster", "orphan-unreplicated-commits", "stall-primary-disk", "cut-replication", tailFaults, slowPrimary,
	}
)

func among(t *testing.T, name string, list []string) bool {
	faults, err := fault.Select(strings.Join(list, ","))
	testkit.Must(t, err)
	return slices.ContainsFunc(faults, func(f fault.Fault) bool { return f.Name == name })
}

func checkImpact(t *testing.T, f report.Fault) {
	t.Helper()
	switch {
	case among(t, f.Name, unnoticed) && (f.Failovers > 0 || f.ReadErrors > 0):
		t.Errorf("%s caused %d failovers, and %d errors for readers", f.Name, f.Failovers, f.ReadErrors)
	case among(t, f.Name, unnoticed) && f.DroppedWithState > 0:
		t.Errorf("%s ended %d sessions", f.Name, f.DroppedWithState)
	case among(t, f.Name, decided) && (f.Failovers == 0 || f.ReadErrors+f.Errors["08007"]+f.Errors["57P03"] > 0):
		t.Errorf("%s caused %d failovers, and the errors %v (%d for readers)", f.Name, f.Failovers, f.Errors, f.ReadErrors)
	case f.Name == "hide-replica" && f.LongestWait >= 5000: // when TCP gives up
		t.Errorf("a replica that could not be reached cost %v", f.LongestWait)
	case f.Name == "switchover" && len(f.Errors) > 0:
		t.Errorf("a switchover gave clients the errors %v", f.Errors)
	}
}

// Every fault is played once on 1+2. Those whose logic differs with a wider
// quorum or another engine are played there too.
func TestPromisesHoldUnderFaults(t *testing.T) {
	t.Parallel()
	const core = "crash-primary,kill-primary-host,freeze-primary-host,crash-winner,lose-tail,cancel-commits,strand-minority,strand-unattended-primary,old-witness-disk"
	played := []string{tailFaults, fault.HazardGroup, fault.ZoneGroup}
	for _, c := range []struct {
		name              string
		version, replicas int
		// With fewer backends than sessions, clients queue. With more, readers
		// still get through while writers are stuck, and can be answered wrongly.
		backends int
		faults   string
	}{
		{"network", 15, 2, 300, "network"},
		{"double", 18, 2, 50, "double,planned"},
		{"disk", 15, 2, 100, "disk"},
		{"primary", 18, 2, 100, "primary,etcd"},
		{"others", 15, 2, 50, "replica,proxy"},
		{"slow primary", 15, 2, 50, slowPrimary + ",crash-beside-slow-disk,crash-with-slow-disks"},
		{"slow links", 18, 2, 50, "slow-replica-disk,hide-replica,flap-primary,flap-replica,flap-proxy"},
		{"keeper", 18, 2, 50, fault.KeeperGroup},
		{"wide", 18, 6, 300, core + ",lose-tail-after-reconnect"},
		{"builtin", builtin, 2, 300, core + ",lag-replica,empty-replica-disk,switchover"},
	} {
		if c.version != builtin && c.replicas == 2 {
			played = append(played, c.faults)
		}
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := runDrill(t, c.version, "--faults", c.faults, "--replicas", fmt.Sprint(c.replicas), "--duration", "1s", "--calm", "300ms",
				"--mix", "busy", fmt.Sprint("--varied=", c.version != builtin), "--hazards", "reread", "--think", "3ms", "--sessions", "150", "--backends", fmt.Sprint(c.backends), "--rate", sized(800))
			for _, f := range r.Faults {
				checkImpact(t, f)
			}
			if r.ReplicaReads == 0 {
				t.Error("no read went to a replica")
			}
		})
	}
	for _, f := range fault.Catalog() {
		if !among(t, f.Name, played) {
			t.Errorf("no test plays %s", f.Name)
		}
	}
}

func TestTheDrillTellsWhereReadsWent(t *testing.T) {
	t.Parallel()
	for _, onReplicas := range []bool{false, true} {
		t.Run(fmt.Sprint("replica_reads=", onReplicas), func(t *testing.T) {
			t.Parallel()
			path := filepath.Join(t.TempDir(), "holdfast.toml")
			testkit.Must(t, os.WriteFile(path, fmt.Append(nil, "[proxy]\nreplica_reads = ", onReplicas), 0o600))
			r := runDrill(t, builtin, "--config", path, "--faults", "none", "--duration", "1s", "--mix", "busy", "--sessions", "40", "--rate", "400")
			if !r.ReadsCounted || (r.ReplicaShare > 0) != onReplicas {
				t.Errorf("%.2f of the reads are said to be on replicas; counted: %t", r.ReplicaShare, r.ReadsCounted)
			}
		})
	}
}

// Applications ignore errors, guard work with locks, keep ids and give up on commits.
func TestPromisesHoldForRiskyHabits(t *testing.T) {
	t.Parallel()
	for name, version := range map[string]int{"builtin": builtin, "postgres": 18} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := runDrill(t, version, "--faults", fault.HazardGroup+",freeze-proxy-across-failover", "--duration", "1s", "--calm", "500ms",
				"--mix", "busy", "--think", "3ms", "--sessions", "60", "--backends", "300", "--rate", sized(400))
			for _, h := range history.Hazards() {
				if played := r.Hazards[h.String()]; version == builtin && h.NeedsPostgres() {
					if played != nil || !slices.Contains(r.LeftOut, h.String()) {
						t.Errorf("the report does not say that %s was left out", h)
					}
				} else if played == nil || played.Acknowledged == 0 {
					t.Errorf("no operation of %s succeeded", h)
				}
			}
		})
	}
}

// A trial has none of these settings, and a failover must not care.
func TestPromisesHoldWithAProductionServersSettings(t *testing.T) {
	t.Parallel()
	for _, version := range testkit.Versions {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			t.Parallel()
			cluster := filepath.Join(testkit.Dir(t), "cluster")
			r := runDrill(t, version, "--production", "--hazards", "all", "--dir", cluster, "--faults", "crash-primary,kill-primary-host,switchover",
				"--duration", "1s", "--calm", "300ms", "--mix", "busy", "--varied", "--think", "3ms", "--sessions", "100", "--rate", sized(800))
			for _, f := range r.Faults {
				checkImpact(t, f)
			}
			for _, trace := range []string{"archive/*.history", "db?/data/log/*.csv", "db?/data/pg_stat*/*pg_stat_statements.stat"} {
				if found, _ := filepath.Glob(filepath.Join(cluster, trace)); len(found) == 0 {
					t.Errorf("the settings left no %s", trace)
				}
			}
		})
	}
}

// This one has a limit on the wait, so it runs with no other test of the package.
func TestTwoThousandSessionsRideThroughACrash(t *testing.T) {
	for _, version := range testkit.Versions {
		r := runDrill(t, version, "--faults", "crash-primary", "--calm", "3s", "--duration", "8s",
			"--sessions", "2000", "--rate", sized(4000), "--drivers", "pgx-prepared,pgx-describe,pq")
		checkImpact(t, r.Faults[0])
		if r.LongestWait >= 2000 {
			t.Errorf("on PostgreSQL %d a client waited %v", version, r.LongestWait)
		}
	}
}

// The demo sizes its load for a whole machine, so each runs with no other test of the package.
func TestDemoPassesAndCleansUp(t *testing.T) {
	for name, version := range map[string]int{"builtin": builtin, "postgres": 15} {
		t.Run(name, func(t *testing.T) {
			temporary, record := testkit.Dir(t), filepath.Join(t.TempDir(), "record")
			demo := testkit.Command(t, testkit.Binary(t), append([]string{"demo", "--record", record}, engineFlags(t, version)...)...)
			demo.Env = append(os.Environ(), "TMPDIR="+temporary)
			output, err := demo.CombinedOutput()
			if err != nil || !strings.Contains(string(output), "PASSED: no violation across 1 failover") {
				t.Fatalf("%v\n%s", err, output)
			}
			if left, _ := os.ReadDir(temporary); len(left) > 0 {
				t.Errorf("the demo left %v behind", left)
			}
			checkThatALostRowFails(t, record)
		})
	}
}

func checkThatALostRowFails(t *testing.T, path string) {
	record, err := history.Load(path)
	testkit.Must(t, err)
	record.After.Pings = record.After.Pings[1:]
	testkit.Must(t, record.Save(path))
	check := testkit.Command(t, testkit.Binary(t), "drill", "check", path)
	if output, _ := check.CombinedOutput(); check.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), "VIOLATED") {
		t.Errorf("with a row taken out of the record: %v\n%s", check.ProcessState, output)
	}
}

func TestDrillRefusesBadArguments(t *testing.T) {
	t.Parallel()
	used := t.TempDir()
	testkit.Must(t, os.WriteFile(filepath.Join(used, "precious"), nil, 0o600))
	for args, want := range map[string]string{
		"--faults crash":           `no fault or group "crash"`,
		"--faults disk,-disk":      "leaves no fault",
		"--settings 257":           "0 to 256 settings",
		"--shard 2/2":              "shards count from 0",
		"--mix all":                "unknown mix",
		"--drivers jdbc":           "unknown driver",
		"--rate NaN":               "the rate must be",
		"--replicas 1":             "two replicas or more",
		"--production":             "need --engine postgres",
		"--hazards lock":           "unknown hazard",
		"load":                     "--dsn",
		"merge " + used + "/none":  "no such file",
		"--dir " + used:            "is not empty",
		"check " + used + "/none ": "no such file",
	} {
		output, err := testkit.Command(t, testkit.Binary(t), strings.Fields("drill "+args)...).CombinedOutput()
		if err == nil || !strings.Contains(string(output), want) {
			t.Errorf("drill %s: %v: %s", args, err, output)
		}
	}
	_, err := os.Stat(filepath.Join(used, "precious"))
	testkit.Must(t, err)
}
