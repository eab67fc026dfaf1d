package local

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

// killPatience is how long processes may take to die.
const killPatience = 5 * time.Second

// ServerPIDs lists the processes of the database server whose data is in
// dataDir, the main one first. It finds a dead server's children too.
func ServerPIDs(dataDir string) []int {
	want, err := os.Stat(dataDir)
	if err != nil {
		return nil
	}
	pidFile, _ := os.ReadFile(filepath.Join(dataDir, "postmaster.pid")) // absent once the server has stopped
	mainPID, _, _ := strings.Cut(string(pidFile), "\n")

	var pids []int
	processes, _ := os.ReadDir("/proc")
	for _, p := range processes {
		pid, err := strconv.Atoi(p.Name())
		if err != nil {
			continue
		}
		// A server works in its data directory, but so may somebody's shell.
		name, _ := os.ReadFile("/proc/" + p.Name() + "/comm")
		if p.Name() != mainPID && string(name) != "postgres\n" {
			continue
		}
		if cwd, err := os.Stat("/proc/" + p.Name() + "/cwd"); err != nil || !os.SameFile(cwd, want) {
			continue
		}
		if p.Name() == mainPID {
			pids = slices.Insert(pids, 0, pid)
		} else {
			pids = append(pids, pid)
		}
	}
	return pids
}

// KillServer ends every process of a server as a crash would, and waits until they are gone.
func KillServer(dataDir string) {
	for start := time.Now(); time.Since(start) < killPatience; time.Sleep(5 * time.Millisecond) {
		pids := ServerPIDs(dataDir)
		if len(pids) == 0 {
			return
		}
		signalEach(pids, syscall.SIGKILL)
	}
}
