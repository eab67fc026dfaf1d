package subscription

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"holdfast/internal/agent/postgres/pgnode"
)

// Two things end a worker's wait for the standbys and leave it alive to confirm the commit: a cancel, and its postmaster's death.
// A server that the agent starts has the gate and the lifeline against them. On any other, the agent does the like to each worker
// as it waits at its turnstile. It blocks the signal of a cancel, which then never arrives, with or without an agent.
// And it keeps the postmaster's pipe open until the workers have been terminated. journal/bugs/cancelled-worker-confirms.md has more.

// Before 16.11, 17.7 and 18.1, that signal is how a parallel worker is told to end. It cuts no wait there, and must arrive.
const workersQuery = `select split_part(pg_read_file('postmaster.pid'), e'\n', 1)::int, array(
  select pid from pg_stat_get_subscription(null) w where to_jsonb(w) ->> 'leader_pid' is null
      or current_setting('server_version_num')::int <@ '{[160011,170000), [170007,180000), [180001,)}'::int4multirange)`

// shield is that protection, for one server. A nil one does nothing.
type shield struct {
	duty    context.Context
	log     *slog.Logger
	trouble atomic.Pointer[error] // with the latest worker

	mu      sync.Mutex
	workers map[int]*os.Process // handles, which a reused process id does not fool
	tied    bool
}

// cover protects the workers that are new.
func (s *shield) cover(ctx context.Context, conn *pgx.Conn) {
	var postmaster int
	var pids []int
	if s == nil || conn.QueryRow(ctx, workersQuery).Scan(&postmaster, &pids) != nil { // the turnstile's next query fails too
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.workers, func(_ int, worker *os.Process) bool {
		return worker.Signal(syscall.Signal(0)) != nil && worker.Release() == nil
	})
	for _, pid := range pids {
		if s.workers[pid] != nil {
			continue
		}
		err := errors.New("the server's processes are out of the agent's sight")
		if IsChild(int(conn.PgConn().PID()), postmaster) {
			if err = s.add(pid, postmaster); !IsChild(pid, postmaster) {
				continue // it has ended
			}
		}
		if last := s.trouble.Swap(&err); err != nil && (last == nil || *last == nil) {
			s.log.Error("cannot keep a subscription's worker waiting for the standbys when it is cancelled", "error", err)
		}
	}
}

func (s *shield) add(pid, postmaster int) (err error) {
	worker, _ := os.FindProcess(pid) // it cannot fail on Linux
	if !IsChild(pid, postmaster) {
		return worker.Release()
	}
	if s.workers[pid] = worker; !s.tied {
		err = s.tie(postmaster)
		s.tied = err == nil
	}
	return errors.Join(err, blockCancels(pid))
}

// tie keeps the server's processes from noticing the postmaster's death before the workers have SIGTERM, on which they act before they report.
func (s *shield) tie(postmaster int) error {
	pidfd, err := unix.PidfdOpen(postmaster, 0)
	if err != nil {
		return err
	}
	pipes, err := pgnode.OpenPipes(postmaster)
	if err != nil {
		unix.Close(pidfd)
		return fmt.Errorf("the postmaster: %w", err)
	}
	go func() {
		defer pgnode.CloseAll(append(pipes, pidfd))
		for s.duty.Err() == nil && !hasEnded(pidfd, int(pgnode.RetryPause.Milliseconds())) {
		}
		if hasEnded(pidfd, 0) {
			s.mu.Lock()
			defer s.mu.Unlock()
			for _, worker := range s.workers {
				_ = worker.Signal(syscall.SIGTERM) // it may have ended
			}
		}
	}()
	return nil
}

func hasEnded(pidfd, milliseconds int) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, milliseconds) // a signal only shortens the wait
	return ready > 0
}

// IsChild is false of a process that is ending, which has no memory any more.
func IsChild(pid, parent int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, err := process.Stat()
	return err == nil && stat.PPID == parent && stat.VSize > 0
}
