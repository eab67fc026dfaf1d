package pgservices

import (
	"context"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"holdfast/internal/control"
)

// stillLimit bounds how long a backend is held still. It might just have woken
// and taken a lock that our own query needs.
const stillLimit = 250 * time.Millisecond

const postmasterQuery = `select split_part(pg_read_file('postmaster.pid'), e'\n', 1)::int`

// signalStill signals a backend that holds its guard but is blocked short of its
// commit: the COMMIT has not arrived, or a deferred check waits for a lock. It
// could wake and commit between a look and a signal, so its process is stopped
// for both. When it goes on, it acts on the signal before anything else.
func signalStill(ctx context.Context, conn *pgx.Conn, b control.Backend, signal syscall.Signal) (sent bool, err error) {
	var postmaster int
	if err := conn.QueryRow(ctx, postmasterQuery).Scan(&postmaster); err != nil {
		return false, err
	}
	process, err := os.FindProcess(int(b.PID)) // a handle, which a reused PID does not fool
	if err != nil {
		return false, err
	}
	defer process.Release() //nolint:errcheck // it only closes the handle
	if stat, err := statOf(process); err != nil || stat.PPID != postmaster {
		return false, nil // it has gone, or the server's processes are out of our sight
	}
	if process.Signal(syscall.SIGSTOP) != nil {
		return false, nil // it has gone, or is not ours to stop
	}
	defer process.Signal(syscall.SIGCONT) //nolint:errcheck // it fails only if the process has gone

	ctx, cancel := context.WithTimeout(ctx, stillLimit)
	defer cancel()
	if err := awaitStopped(ctx, process); err != nil {
		return false, err
	}
	if state, err := stateOf(ctx, conn, b); err != nil || state != blocked {
		return false, err
	}
	return true, process.Signal(signal)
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
