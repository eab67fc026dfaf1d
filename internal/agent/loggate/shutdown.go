package loggate

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// A clean shutdown waits for every session, and so for a held commit whose standbys may have stopped already.
// That one can be let go once nobody is left to learn of it: neither another session nor its own client.

// untilShutdown shortens the hold of a commit.
func untilShutdown(p process, whole hold) hold {
	if whole == nil {
		return nil
	}
	return func(waited time.Duration) bool { return whole(waited) || hasNoReaders(p.symbols) && p.hangUp() }
}

// BeginShutdown starts a fast shutdown that looks like a kill to every client. In a plain one the sessions end one by one, each with a FATAL, and the last
// may be given the locks of the first. So nobody could claim to have kept a lock, or replay a transaction. Here none runs until all have been cut off.
// A process that it cannot reach is left to the postmaster.
func BeginShutdown(postmaster int) error {
	if err := unix.Kill(postmaster, unix.SIGSTOP); err != nil {
		return err
	}
	signal := func(number unix.Signal, pids ...int) {
		for _, pid := range pids {
			_ = unix.Kill(pid, number) // it may have ended, but its parent cannot have reaped it
		}
	}
	var sessions []int
	if symbols, err := findSymbols(postmaster); err == nil {
		sessions = slices.DeleteFunc(childrenOf(strconv.Itoa(postmaster)), func(pid int) bool { return !process{pid, symbols}.has(myDatabase, 4) })
	}
	signal(unix.SIGSTOP, sessions...)
	for _, pid := range sessions {
		process{pid: pid}.hangUp()
	}
	signal(unix.SIGTERM, sessions...)
	signal(unix.SIGINT, postmaster)
	signal(unix.SIGCONT, append(sessions, postmaster)...)
	return nil
}

// hangUp ends a process's connections: a session's to its client, and a subscription's worker's to its publisher.
// That it has been terminated is not enough: one that was cancelled first still answers.
func (p process) hangUp() bool {
	numbers, listErr := socketsOf(p.pid)
	pidfd, err := unix.PidfdOpen(p.pid, 0)
	if err != nil {
		return false
	}
	defer unix.Close(pidfd)
	return listErr == nil && !slices.ContainsFunc(numbers, func(number int) bool { return shutStream(pidfd, number) != nil })
}

// shutStream leaves the datagram sockets alone, which all of the server's processes share.
func shutStream(pidfd, number int) error {
	fd, err := unix.PidfdGetfd(pidfd, number, 0)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if kind, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TYPE); kind != unix.SOCK_STREAM {
		return err
	}
	if err := unix.Shutdown(fd, unix.SHUT_RDWR); !errors.Is(err, unix.ENOTCONN) { // or else the peer has reset the connection
		return err
	}
	return nil
}

// hasNoReaders is true of a server that admits nobody, and in whose databases are only WAL senders and commits that will not be followed.
func hasNoReaders(symbols symbols) bool {
	children := childrenAtShutdown(os.Getenv(dataVariable))
	return children != nil && !slices.ContainsFunc(children, func(pid int) bool {
		p := process{pid, symbols}
		_, waits := awaitedPosition(titleOf(pid))
		return p.mayWork() && !p.has(isSender, 1) && (!waits || !p.has(isDying, 4))
	})
}

// StuckExits returns the checkpointer of a server whose shutdown waits only for sessions that are exiting, and otherwise zero.
// Those commit as they drop their temporary tables, and no signal ends that wait. They tell nobody, so it may be turned off.
func StuckExits(dataDir string) (checkpointer int) {
	var waits bool
	children := childrenAtShutdown(dataDir)
	for _, pid := range children {
		title := titleOf(pid)
		if _, commits := awaitedPosition(title); commits {
			waits = true
		} else if bytes.HasSuffix(title, []byte(": checkpointer")) {
			checkpointer = pid
		}
	}
	if !waits {
		return 0
	}
	symbols, err := findSymbols(checkpointer)
	if err != nil || slices.ContainsFunc(children, func(pid int) bool { return process{pid, symbols}.mayWork() }) {
		return 0
	}
	return checkpointer
}

// LogicalSenders lists those of a server that is shutting down. It would wait until their consumers confirm all of the log, which some never do.
func LogicalSenders(dataDir string) []int {
	return slices.DeleteFunc(childrenAtShutdown(dataDir), func(pid int) bool {
		if !bytes.Contains(titleOf(pid), []byte("walsender")) {
			return true
		}
		symbols, err := findSymbols(pid)
		p := process{pid, symbols}
		return err != nil || !p.has(isSender, 1) || !p.has(myDatabase, 4)
	})
}

// childrenAtShutdown is nil unless the postmaster has been told to stop.
func childrenAtShutdown(dataDir string) []int {
	const statusLine = 7
	text, _ := os.ReadFile(filepath.Join(dataDir, "postmaster.pid")) // without it nothing is let go
	lines := strings.Split(string(text), "\n")
	if len(lines) <= statusLine || !strings.HasPrefix(lines[statusLine], "stopping") {
		return nil
	}
	return childrenOf(lines[0])
}

func childrenOf(parent string) (pids []int) {
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%s/task/%[1]s/children", parent)) // one that has gone has none
	for child := range strings.FieldsSeq(string(children)) {
		pid, _ := strconv.Atoi(child) // the kernel has written it
		pids = append(pids, pid)
	}
	return pids
}

func titleOf(pid int) []byte {
	title, _ := os.ReadFile("/proc/" + strconv.Itoa(pid) + "/cmdline") // the server's own programs may hide theirs
	return bytes.TrimRight(title, "\x00 ")
}

// mayWork is false of a process that is in no database, or is exiting.
func (p process) mayWork() bool {
	database, err := p.number(myDatabase, 4)
	return err != nil || database != 0 && !p.has(isExiting, 1)
}

// has is false after an error.
func (p process) has(flag string, size int) bool {
	value, _ := p.number(flag, size)
	return value != 0
}
