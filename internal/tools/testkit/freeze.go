package testkit

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/agent/engine"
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

// FreezeAtRest is Freeze for some processes of a PostgreSQL server whose others are to go on.
// Each stops in a wait for its latch or socket, where it has no lock in shared memory.
func FreezeAtRest(t T, pids ...int) (thaw func()) {
	t.Helper()
	if len(pids) == 0 {
		t.Fatalf("there is no process to freeze")
	}
	for _, pid := range pids {
		Must(t, stopAtRest(pid))
	}
	return func() { resumeAll(pids) }
}

// stopAtRest gives ESRCH if the process has ended.
func stopAtRest(pid int) error {
	for start := time.Now(); time.Since(start) < Patience; time.Sleep(100 * time.Microsecond) {
		if err := syscall.Kill(pid, syscall.SIGSTOP); err != nil {
			return err
		}
		if state := engine.State(pid); state != 'T' && state != 't' {
			continue
		}
		if atRest(pid) {
			return nil
		}
		resumeAll([]int{pid})
		time.Sleep(time.Millisecond)
	}
	return fmt.Errorf("process %d does not come to rest", pid)
}

// atRest reports whether a process has stopped in epoll_wait. Without the right to trace it, that is assumed.
func atRest(pid int) bool {
	const epollWaitOnAMD64 = "232"
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/syscall", pid))
	call, _, _ := strings.Cut(string(text), " ")
	return err != nil || call == strconv.Itoa(unix.SYS_EPOLL_PWAIT) || runtime.GOARCH == "amd64" && call == epollWaitOnAMD64
}
