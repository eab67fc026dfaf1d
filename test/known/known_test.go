// Package known shows bugs on whole clusters: in cases those that are still open, and in fixed some that are not.
// Each file states the right behaviour. scripts/test runs them with the rest, and scripts/cases by themselves.
package known

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// python is the one that Debian's drivers are for.
const python = "/usr/bin/python3"

// What a case exits with.
const (
	passed = iota
	showed // its bug
	undecided
)

// timed cases have a limit that takes free CPU to meet, so they run apart, one at a time.
var timed = []string{"displaced_write_never_runs_again", "many_local_settings_stall", "power_loss_behind_file_copy", "slow_link_empties_unlogged_tables", "starved_proxy_refuses_late", "tenants_migration_stalls_the_others"}

// heavy cases are open ones that take many cores and a real disk, so nothing runs beside them.
var heavy = []string{"bulk_load_stalls_every_commit", "failover_backlog_never_clears"}

func isTimed(name string) bool { return slices.Contains(timed, name) }

func cases(t *testing.T, folder string) (names []string) {
	files, err := filepath.Glob(folder + "/*.py")
	testkit.Must(t, err)
	for _, file := range files {
		if name := strings.TrimSuffix(filepath.Base(file), ".py"); name != "lib" {
			names = append(names, name)
		}
	}
	return names
}

func TestTheManualListsEachCase(t *testing.T) {
	var listed []string
	for _, page := range []string{"README.md", "docs/known-issues.md"} {
		text, err := os.ReadFile("../../" + page)
		testkit.Must(t, err)
		for _, link := range regexp.MustCompile(`test/known/cases/(\w+)\.py`).FindAllSubmatch(text, -1) {
			listed = append(listed, string(link[1]))
		}
	}
	present := cases(t, "cases")
	for _, name := range slices.Concat(listed, present) {
		if inManual, inFolder := slices.Contains(listed, name), slices.Contains(present, name); inManual != inFolder {
			t.Errorf("%s: among the known issues %t, in cases %t", name, inManual, inFolder)
		}
	}
}

// bothVersions is a line of the cases that run on PostgreSQL 15 too.
const bothVersions = "\nVersions: 15 and 18"

// play runs cases of a folder. status is the one that a case has exited with, or undecided.
func play(t *testing.T, folder string, names []string, judge func(t *testing.T, status int, output string)) {
	for _, name := range names {
		file := filepath.Join(folder, name+".py")
		text, err := os.ReadFile(file)
		testkit.Must(t, err)
		versions := map[string]int{name: 18}
		if strings.Contains(string(text), bothVersions) {
			versions[name+"_on_15"] = 15
		}
		for title, version := range versions {
			t.Run(title, func(t *testing.T) {
				if !isTimed(name) && !slices.Contains(heavy, name) {
					t.Parallel()
				}
				status, output := playOne(t, file, version)
				judge(t, status, output)
			})
		}
	}
}

func playOne(t *testing.T, file string, version int) (status int, output string) {
	run := exec.CommandContext(testkit.LongContext(t), python, "-B", file)
	run.Env = append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "PG") }),
		"HOLDFAST="+testkit.Binary(t), "PG_BIN="+testkit.PGBin(t, version), "PG_BIN_OLD="+testkit.PGBin(t, 15),
		fmt.Sprint("PORT=", testkit.Ports(t, local.PortSpan)))
	run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) } // the case then stops its cluster
	run.WaitDelay = testkit.Patience / 3
	printed, _ := run.CombinedOutput() // the status tells
	status, output = run.ProcessState.ExitCode(), strings.TrimSpace(string(printed))
	// Python also exits with 1 when a case has a mistake of its own.
	if status != passed && (status != showed || !strings.Contains(output, "AssertionError")) {
		status = undecided
	}
	return status, output
}

// verdict returns the line in which a case sums up.
func verdict(output string) string { return output[strings.LastIndex(output, "\n")+1:] }

func TestCasesThatAreOpenFail(t *testing.T) {
	expectFailures(t, slices.DeleteFunc(cases(t, "cases"), func(name string) bool { return slices.Contains(heavy, name) }))
}

func TestCasesThatOverloadADiskFail(t *testing.T) { expectFailures(t, heavy) }

// Some cases depend on a race, so a pass is reported and proves no fix. Nor does one missed verdict fail
// the test, but more than a fifth of the folder's do: the cases, or what they need, are then broken.
func expectFailures(t *testing.T, names []string) {
	var counts [undecided + 1]atomic.Int32
	t.Cleanup(func() {
		t.Logf("%d showed their bug, %d passed unexpectedly and %d reached no verdict", counts[showed].Load(), counts[passed].Load(), counts[undecided].Load())
		if int(counts[undecided].Load()) > len(cases(t, "cases"))/5 {
			t.Error("too many reached no verdict")
		}
	})
	play(t, "cases", names, func(t *testing.T, status int, output string) {
		switch counts[status].Add(1); status {
		case showed:
			t.Logf("expected failure: %s", verdict(output))
		case passed:
			t.Log("UNEXPECTED PASS of", t.Name())
		default:
			t.Logf("NO VERDICT from %s:\n%s", t.Name(), output)
		}
	})
}

func TestCasesThatAreFixedPass(t *testing.T) {
	play(t, "fixed", slices.DeleteFunc(cases(t, "fixed"), isTimed), mustPass)
}

func TestCasesThatNeedFreeCoresPass(t *testing.T) { play(t, "fixed", timed, mustPass) }

func mustPass(t *testing.T, status int, output string) {
	if status != passed {
		t.Errorf("status %d: %s\n%s", status, verdict(output), output)
	}
}
