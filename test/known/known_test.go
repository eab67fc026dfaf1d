// Package known shows bugs on whole clusters: in cases those that are still open, and in fixed some that are not.
// Each file states the right behaviour. scripts/test runs them last, and scripts/cases by themselves.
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

	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

// python is the one that Debian's drivers are for.
const python = "/usr/bin/python3"

// What a case exits with.
const (
	passed = iota
	showed // its bug
	undecided
)

// timed cases have a limit that takes free CPU to meet, so each runs ahead of the rest of its folder.
var timed = []string{"power_loss_behind_file_copy", "starved_proxy_refuses_late"}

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

func TestTheReadmeListsEachCase(t *testing.T) {
	readme, err := os.ReadFile("../../README.md")
	testkit.Must(t, err)
	var listed []string
	for _, link := range regexp.MustCompile(`test/known/cases/(\w+)\.py`).FindAllSubmatch(readme, -1) {
		listed = append(listed, string(link[1]))
	}
	present := cases(t, "cases")
	for _, name := range slices.Concat(listed, present) {
		if inReadme, inFolder := slices.Contains(listed, name), slices.Contains(present, name); inReadme != inFolder {
			t.Errorf("%s: in the README's known issues %t, in cases %t", name, inReadme, inFolder)
		}
	}
}

// play runs the cases of a folder side by side. status is the one that a case has exited with, or undecided.
func play(t *testing.T, folder string, judge func(t *testing.T, status int, output string)) {
	environment := append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "PG") }),
		"HOLDFAST="+testkit.Binary(t), "PG_BIN="+testkit.PGBin(t, 18), "PG_BIN_OLD="+testkit.PGBin(t, 15))
	for _, name := range cases(t, folder) {
		t.Run(name, func(t *testing.T) {
			if !slices.Contains(timed, name) {
				t.Parallel()
			}
			run := exec.CommandContext(testkit.LongContext(t), python, "-B", filepath.Join(folder, name+".py"))
			run.Env = append(slices.Clip(environment), fmt.Sprint("PORT=", testkit.Ports(t, local.PortSpan)))
			run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) } // the case then stops its cluster
			run.WaitDelay = testkit.Patience / 3
			output, _ := run.CombinedOutput() // the status tells
			status := run.ProcessState.ExitCode()
			// Python also exits with 1 when a case has a mistake of its own.
			if status != passed && (status != showed || !strings.Contains(string(output), "AssertionError")) {
				status = undecided
			}
			judge(t, status, strings.TrimSpace(string(output)))
		})
	}
}

// verdict returns the line in which a case sums up.
func verdict(output string) string { return output[strings.LastIndex(output, "\n")+1:] }

// Some cases depend on a race, so a pass is reported and proves no fix. Nor does one missed verdict fail
// the test, but more than a fifth do: the cases, or what they need, are then broken.
func TestCasesThatAreOpenFail(t *testing.T) {
	var counts [undecided + 1]atomic.Int32
	t.Cleanup(func() {
		t.Logf("%d showed their bug, %d passed unexpectedly and %d reached no verdict", counts[showed].Load(), counts[passed].Load(), counts[undecided].Load())
		if int(counts[undecided].Load()) > len(cases(t, "cases"))/5 {
			t.Error("too many reached no verdict")
		}
	})
	play(t, "cases", func(t *testing.T, status int, output string) {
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
	play(t, "fixed", func(t *testing.T, status int, output string) {
		if status != passed {
			t.Errorf("status %d: %s\n%s", status, verdict(output), output)
		}
	})
}
