package local

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
)

// ProxyPIDs lists the processes of the proxy that was started with --config path: its keeper, its
// worker, and any that an upgrade has left. Their descent says nothing, since they replace each other.
func ProxyPIDs(path string) (pids []int) {
	command := "\x00proxy\x00--config\x00" + path + "\x00"
	processes, _ := os.ReadDir("/proc")
	for _, p := range processes {
		if pid, err := strconv.Atoi(p.Name()); err == nil && strings.HasSuffix(about(pid, "cmdline"), command) {
			pids = append(pids, pid)
		}
	}
	return pids
}

// WorkerPIDs is ProxyPIDs without the keeper.
func WorkerPIDs(path string) []int {
	return slices.DeleteFunc(ProxyPIDs(path), func(pid int) bool { return !isWorker(pid) })
}

// KeeperPIDs is ProxyPIDs without the workers.
func KeeperPIDs(path string) []int { return slices.DeleteFunc(ProxyPIDs(path), isWorker) }

func isWorker(pid int) bool {
	return strings.Contains("\x00"+about(pid, "environ"), "\x00HOLDFAST_WORKER=")
}

// about is empty for a process that has ended.
func about(pid int, file string) string {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, file))
	return string(text)
}

// SignalProxy sends a signal to every process of a proxy, and returns their ids.
func SignalProxy(path string, signal syscall.Signal) []int {
	pids := ProxyPIDs(path)
	signalEach(pids, signal)
	return pids
}

func signalEach(pids []int, signal syscall.Signal) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, signal) // it may have just ended
	}
}

// KillProxy ends every process of a proxy as the crash of its host would, and waits until its ports are free.
func KillProxy(path string) {
	for deadline := time.Now().Add(killPatience); time.Now().Before(deadline); {
		// None may live to replace another. A child in the middle of its exec has no command line.
		var pids []int
		for found := true; found; {
			more := slices.DeleteFunc(WithDescendants(append(ProxyPIDs(path), pids...)), func(pid int) bool { return slices.Contains(pids, pid) })
			signalEach(more, syscall.SIGSTOP)
			pids, found = append(pids, more...), len(more) > 0
		}
		if len(pids) == 0 {
			return
		}
		signalEach(pids, syscall.SIGKILL)
		for slices.ContainsFunc(pids, hasFiles) && time.Now().Before(deadline) {
			time.Sleep(time.Millisecond)
		}
	}
}

// WithDescendants adds them to a list of processes.
func WithDescendants(pids []int) []int {
	for i := 0; i < len(pids); i++ {
		lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pids[i])) // the pattern is valid
		for _, list := range lists {
			children, _ := os.ReadFile(list) // the thread may have just ended
			for word := range strings.FieldsSeq(string(children)) {
				if child, err := strconv.Atoi(word); err == nil && !slices.Contains(pids, child) {
					pids = append(pids, child)
				}
			}
		}
	}
	return pids
}

// hasFiles is true until the last thread of a process has ended.
func hasFiles(pid int) bool {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	return len(threads) > 1 || len(threads) == 1 && engine.State(pid) != 'Z'
}

// ProxyPIDs lists the processes of the named proxy.
func (c *Cluster) ProxyPIDs(name string) []int { return ProxyPIDs(c.ConfigPath(name)) }
