package pgservices

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"holdfast/internal/shared/control"
)

// stillLimit bounds how long a backend is held still. It might just have woken
// and taken a lock that our own query needs.
const stillLimit = 250 * time.Millisecond

const postmasterQuery = `select split_part(pg_read_file('postmaster.pid'), e'\n', 1)::int`

// stilling keeps one caller from letting a backend go on while another looks at it.
var stilling sync.Mutex

// signalStill signals a backend that holds its guard but is blocked short of its
// commit: the COMMIT has not arrived, or a deferred check waits for a lock. It
// could wake and commit between a look and a signal, so its process is stopped
// for both. When it goes on, it acts on the signal before anything else.
func signalStill(ctx context.Context, conn *pgx.Conn, b control.Backend, signal syscall.Signal) (sent bool, err error) {
	stilling.Lock()
	defer stilling.Unlock()
	err = WhileStill(ctx, conn, int(b.PID), func(look context.Context, process *os.Process) error {
		if state, err := stateOf(look, conn, b); err != nil || state != blocked {
			return err
		}
		sent = true
		return process.Signal(signal)
	})
	return sent, err
}

// WhileStill runs f while that process of conn's server is stopped, or does nothing if it cannot be stopped.
// Before look ends, f must find it in a wait or return.
func WhileStill(ctx context.Context, conn *pgx.Conn, pid int, f func(look context.Context, process *os.Process) error) error {
	var postmaster int
	if err := conn.QueryRow(ctx, postmasterQuery).Scan(&postmaster); err != nil {
		return err
	}
	process, err := os.FindProcess(pid) // a handle, which a reused PID does not fool
	if err != nil {
		return err
	}
	defer process.Release() //nolint:errcheck // it only closes the handle
	if stat, err := statOf(process); err != nil || stat.PPID != postmaster {
		return nil // it has gone, or the server's processes are out of our sight
	}
	thaw, err := freeze(process)
	if err != nil {
		return nil // it has gone, or is not ours to stop
	}
	defer thaw()

	ctx, cancel := context.WithTimeout(ctx, stillLimit)
	defer cancel()
	if err := awaitStopped(ctx, process); err != nil {
		return err
	}
	return f(ctx, process)
}

// freeze stops a process until thaw is called or this process ends, however that comes about.
//
// The kernel is told to send it SIGCONT when anything happens to a pipe that only
// we hold. Both ends are set up so, since the first to be closed is news to the other.
func freeze(process *os.Process) (thaw func(), err error) {
	var pipe [2]int
	if err := unix.Pipe2(pipe[:], unix.O_CLOEXEC); err != nil {
		return nil, err
	}
	thaw = func() {
		_ = process.Signal(syscall.SIGCONT) // it fails only if the process has gone
		for _, end := range pipe {
			// A child that is being forked shares it, and would send the signal at some later time.
			_, _ = unix.FcntlInt(uintptr(end), unix.F_SETOWN, 0)
		}
		unix.Close(pipe[0])
		unix.Close(pipe[1])
	}
	for _, end := range pipe {
		_, owner := unix.FcntlInt(uintptr(end), unix.F_SETOWN, process.Pid)
		_, signal := unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(syscall.SIGCONT))
		_, armed := unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
		err = errors.Join(err, owner, signal, armed)
	}
	if err == nil {
		err = process.Signal(syscall.SIGSTOP)
	}
	if err != nil {
		thaw()
	}
	return thaw, err
}

func statOf(process *os.Process) (procfs.ProcStat, error) {
	proc, err := procfs.NewProc(process.Pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return proc.Stat()
}

func awaitStopped(ctx context.Context, process *os.Process) error {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Microsecond) {
		if stat, err := statOf(process); err != nil || stat.State == "T" {
			return err
		}
	}
	return fmt.Errorf("backend %d did not stop: %w", process.Pid, ctx.Err())
}
