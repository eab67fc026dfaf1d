// Package known shows the bugs that are still open. Each file in cases states the right behaviour, and
// exits with 1 while its bug is there, with 0 if it did not show, and with 2 if it reached no verdict.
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

func cases(t *testing.T) (names []string) {
	files, err := filepath.Glob("cases/*.py")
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
	present := cases(t)
	for _, name := range slices.Concat(listed, present) {
		if inReadme, inFolder := slices.Contains(listed, name), slices.Contains(present, name); inReadme != inFolder {
			t.Errorf("%s: in the README's known issues %t, in cases %t", name, inReadme, inFolder)
		}
	}
}

// Some cases depend on a race, so a pass is reported and proves no fix. Nor does one missed verdict fail
// the test, but more than a fifth do: the cases, or what they need, are then broken.
func TestExpectedFailures(t *testing.T) {
	names := cases(t)
	environment := append(slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "PG") }),
		"HOLDFAST="+testkit.Binary(t), "PG_BIN="+testkit.PGBin(t, 18), "PG_BIN_OLD="+testkit.PGBin(t, 15))
	var shown, passed, undecided atomic.Int32
	t.Cleanup(func() {
		t.Logf("of %d cases, %d showed their bug, %d passed unexpectedly and %d reached no verdict", len(names), shown.Load(), passed.Load(), undecided.Load())
		if int(undecided.Load()) > len(names)/5 {
			t.Error("too many reached no verdict")
		}
	})
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run := exec.CommandContext(testkit.LongContext(t), python, "-B", filepath.Join("cases", name+".py"))
			run.Env = append(slices.Clip(environment), fmt.Sprint("PORT=", testkit.Ports(t, local.PortSpan)))
			run.Cancel = func() error { return run.Process.Signal(syscall.SIGTERM) } // the case then stops its cluster
			run.WaitDelay = testkit.Patience / 3
			output, err := run.CombinedOutput()
			lines := strings.Split(strings.TrimSpace(string(output)), "\n")
			// Python also exits with 1 when a case has a mistake of its own.
			switch code := run.ProcessState.ExitCode(); {
			case code == 1 && strings.Contains(string(output), "AssertionError"):
				shown.Add(1)
				t.Logf("expected failure: %s", lines[len(lines)-1])
			case code == 0:
				passed.Add(1)
				t.Log("UNEXPECTED PASS")
			default:
				undecided.Add(1)
				t.Logf("NO VERDICT: %v\n%s", err, output)
			}
		})
	}
}
