package testkit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"syscall"
)

// Freeze stops processes until thaw, and returns once they stand still.
func Freeze(t T, pids ...int) (thaw func()) {
	t.Helper()
	if len(pids) == 0 {
		t.Fatalf("there is no process to freeze")
	}
	for _, pid := range pids {
		Must(t, syscall.Kill(pid, syscall.SIGSTOP))
	}
	AwaitStopped(t, pids...)
	return func() { resumeAll(pids) }
}

var running = regexp.MustCompile(`State:\s+[RSD]`)

// AwaitStopped returns once no thread of the processes runs. Others go on until the one that got the signal has had its turn.
func AwaitStopped(t T, pids ...int) {
	t.Helper()
	for _, pid := range pids {
		Eventually(t, "a process has stopped", func() error {
			threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
			for _, path := range threads {
				if status, _ := os.ReadFile(path); running.Match(status) {
					return errors.New(path + " says that it runs")
				}
			}
			return err
		})
	}
}
