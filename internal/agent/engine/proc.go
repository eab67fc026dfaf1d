package engine

import (
	"cmp"
	"errors"
	"os"
	"regexp"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// stat returns the fields of /proc/PID/stat that follow the name, or none.
func stat(pid int) []string {
	text, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/stat")
	return strings.Fields(string(text)[strings.LastIndexByte(string(text), ')')+1:])
}

// State is the kernel's letter for a process, such as 'S' for sleeping and 'T'
// for stopped, or zero if it cannot be told.
func State(pid int) byte {
	if fields := stat(pid); len(fields) > 0 {
		return fields[0][0]
	}
	return 0
}

// session is the process that leads this one's session, or zero.
func session(pid int) (leader int) {
	const sessionField = 3
	if fields := stat(pid); len(fields) > sessionField {
		leader, _ = strconv.Atoi(fields[sessionField]) // digits
	}
	return leader
}

// parent is zero if it cannot be told.
func parent(pid int) (ppid int) {
	if fields := stat(pid); len(fields) > 1 {
		ppid, _ = strconv.Atoi(fields[1]) // digits
	}
	return ppid
}

// awaitExit returns once a process that is no child has ended.
func awaitExit(process *os.Process) error {
	var err error = unix.EINTR
	handleErr := process.WithHandle(func(handle uintptr) {
		for errors.Is(err, unix.EINTR) {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(handle), Events: unix.POLLIN}}, -1)
		}
	})
	return cmp.Or(handleErr, err)
}

// exiting reports whether the kernel has begun to take a process apart, or will as soon as that gets a core.
func exiting(pid int) bool {
	const flagsField, pendingField, pfExiting = 6, 28, 0x4
	fields := stat(pid)
	if len(fields) <= pendingField {
		return false
	}
	flags, _ := strconv.ParseUint(fields[flagsField], 10, 64)     // digits
	pending, _ := strconv.ParseUint(fields[pendingField], 10, 64) // likewise
	return flags&pfExiting != 0 || pending&(1<<(unix.SIGKILL-1)) != 0
}

// Child returns a process's oldest child that has such a command line, or zero.
func Child(parent int, title *regexp.Regexp) int {
	for _, pid := range Children(parent) {
		if line, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline"); title.Match(line) {
			return pid
		}
	}
	return 0
}

// Children lists none if they cannot be told.
func Children(parent int) (pids []int) {
	children, _ := os.ReadFile("/proc/" + strconv.Itoa(parent) + "/task/" + strconv.Itoa(parent) + "/children")
	for child := range strings.FieldsSeq(string(children)) {
		pid, _ := strconv.Atoi(child) // digits
		pids = append(pids, pid)
	}
	return pids
}
