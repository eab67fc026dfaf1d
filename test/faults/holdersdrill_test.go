package faults_test

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"holdfast/internal/tools/drill/report"
	"holdfast/internal/tools/testkit"
)

// These faults leave the hosts up, and all of this traffic's notifications have copies. So none of the reasons
// in docs/session-state.md is left but lateness, which the logs would show.
func TestTheDrillsHoldersAndListenersGoOn(t *testing.T) {
	t.Parallel()
	cluster := filepath.Join(testkit.Dir(t), "cluster")
	r := runDrill(t, 18, "--dir", cluster, "--hazards", "leaders,listeners", "--faults", "crash-primary,crash-postmaster,crash-backend,switchover",
		"--duration", "1s", "--calm", "1s", "--mix", "busy", "--sessions", "30", "--rate", "200")
	if r.Hazards["leaders"].Acknowledged == 0 || r.Hazards["listeners"].Acknowledged == 0 {
		t.Fatal("nobody held a lock, or nobody listened")
	}
	for i, f := range r.Faults {
		until := time.Now()
		if i+1 < len(r.Faults) {
			until = time.UnixMilli(r.Faults[i+1].Start)
		}
		if f.DroppedWithState > 0 {
			t.Errorf("%s ended %d holders and %d listeners; sign of lateness: %q", f.Name, f.DroppedHolders(), f.DroppedListeners, signOfLateness(t, cluster, f, until))
		}
	}
}

var (
	loggedAt   = regexp.MustCompile(`^time=(\S+)`)
	workWaited = regexp.MustCompile(`other_work_waited=(\S+)`)
)

// signOfLateness returns a line of the logs, from the fault until then, which shows that the fleet may have gone on without a proxy, or that an agent was too slow.
func signOfLateness(t *testing.T, cluster string, f report.Fault, until time.Time) string {
	const silence = 250 * time.Millisecond // for which other work waits at least
	logs, err := filepath.Glob(filepath.Join(cluster, "logs", "*"))
	testkit.Must(t, err)
	for _, path := range logs {
		text, err := os.ReadFile(path)
		testkit.Must(t, err)
		for line := range strings.Lines(string(text)) {
			late := strings.Contains(line, "cannot keep advisory locks for their holders") || strings.Contains(line, "the search of the log failed") && strings.Contains(line, "deadline exceeded")
			if match := workWaited.FindStringSubmatch(line); match != nil {
				waited, err := time.ParseDuration(match[1])
				testkit.Must(t, err)
				late = waited >= silence
			}
			if !late {
				continue
			}
			at, err := time.Parse(time.RFC3339Nano, loggedAt.FindStringSubmatch(line)[1])
			testkit.Must(t, err)
			if at.UnixMilli() >= f.Start && at.Before(until) {
				return strings.TrimSpace(line)
			}
		}
	}
	return ""
}
