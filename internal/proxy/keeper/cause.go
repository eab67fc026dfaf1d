package keeper

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/checkpoint"
)

// A request on which two workers end is refused. But a worker that somebody has killed was only
// at some request by chance, so the keeper notes that in its arena, before the next worker reads it.

// noteCause takes the status with which a worker has ended. The keeper itself kills one that hangs, and the kernel one that exhausts memory.
func (w *worker) noteCause(status unix.WaitStatus) {
	if status.Signaled() && status.Signal() == syscall.SIGKILL && w.stillFor < hungTicks && w.oomKills >= 0 && oomKills() == w.oomKills {
		_, _ = unix.Pwrite(w.arena.fd, []byte{1}, checkpoint.KilledAt) // that page is in use, so there is room
	}
}

// exitStatus is that of a process which has closed its files and has not been reaped, or else zero.
// wait4 would have it only once the kernel has freed every socket, and only of a child.
func exitStatus(pid int) unix.WaitStatus {
	const afterName = 52 - 3 // exit_code in proc_pid_stat(5)
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= afterName {
		return 0
	}
	status, _ := strconv.ParseUint(string(fields[afterName]), 10, 32)
	return unix.WaitStatus(status)
}

// oomKills returns how many processes the kernel has killed for the host's or any cgroup's memory, or -1 if it does not say.
func oomKills() int {
	counters, _ := os.ReadFile("/proc/vmstat")
	_, rest, _ := bytes.Cut(counters, []byte("\noom_kill "))
	n := -1
	_, _ = fmt.Sscan(string(rest), &n)
	return n
}
