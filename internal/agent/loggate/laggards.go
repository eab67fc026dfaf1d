package loggate

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A clean shutdown waits for every process, and cannot be taken back. These find those that would keep it waiting.

// OwesReport reports whether a backend has yet to act on pg_log_backend_memory_contexts, which it does when it next looks for interrupts.
func OwesReport(pid int) bool {
	symbols, err := findSymbols(pid)
	return err == nil && process{pid, symbols}.has(owesReport, 4)
}

// SilentPeers watches the WAL senders of a server that is shutting down. The checkpoint waits for one that cannot send.
type SilentPeers map[int]progress

type progress struct {
	acknowledged uint64
	since        time.Time
}

// HangUp cuts off each whose peer has taken none of what waits for it, for that long.
func (seen SilentPeers) HangUp(dataDir string, patience time.Duration) {
	for _, pid := range childrenAtShutdown(dataDir) {
		if !bytes.Contains(titleOf(pid), []byte("walsender")) {
			continue
		}
		acknowledged, waiting := outputOf(pid)
		if last, known := seen[pid]; !known || !waiting || last.acknowledged != acknowledged {
			seen[pid] = progress{acknowledged, time.Now()}
		} else if time.Since(last.since) > patience {
			process{pid: pid}.hangUp()
		}
	}
}

// outputOf sums up a process's TCP sockets. What it cannot read counts as nothing.
func outputOf(pid int) (acknowledged uint64, waiting bool) {
	pidfd, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return 0, false
	}
	defer unix.Close(pidfd)
	numbers, _ := socketsOf(pid)
	for _, number := range numbers {
		fd, err := unix.PidfdGetfd(pidfd, number, 0)
		if err != nil {
			continue
		}
		if info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
			acknowledged, waiting = acknowledged+info.Bytes_acked, waiting || info.Notsent_bytes > 0
		}
		_ = unix.Close(fd)
	}
	return acknowledged, waiting
}

// socketsOf returns the descriptors of a process's own.
func socketsOf(pid int) (numbers []int, err error) {
	files, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", pid))
	for _, file := range files {
		number, _ := strconv.Atoi(file.Name())                               // the kernel has written it
		target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, number)) // it may just have been closed
		if number > unix.Stderr && strings.HasPrefix(target, "socket:") {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}
