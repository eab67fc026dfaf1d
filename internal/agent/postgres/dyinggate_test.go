package postgres_test

import (
	"errors"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/testkit"
)

// holdAtExit keeps a process from finishing its death, until the result is called.
func holdAtExit(t *testing.T, pid int) (release func()) {
	seized, released := make(chan error), make(chan struct{})
	go func() {
		runtime.LockOSThread() // the tracer is this thread, which ends with the goroutine
		var err error
		if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(pid), 0, unix.PTRACE_O_TRACEEXIT, 0, 0); errno != 0 {
			err = errno
		}
		seized <- err
		<-released
		_ = unix.PtraceDetach(pid) // it may be gone
	}()
	testkit.Must(t, <-seized)
	return func() { close(released) }
}

func TestAServerThatDiesWithItsGateUnlistsNoSlot(t *testing.T) {
	t.Parallel()
	const listed = "(select count(*) from pg_replication_origin where roname ~ '^holdfast slot 2 feed ')"
	a := newNode(t, 18, "a", decodes)
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	a.exec("select pg_create_logical_replication_slot('feed', 'pgoutput', failover => true)")
	a.tendUntil(listed + " = 1")
	conn, relist := a.connect(), a.Relister()
	testkit.Must(t, relist(a.ctx))

	postmaster := a.Process().PID()
	defer holdAtExit(t, postmaster)()
	testkit.Must(t, syscall.Kill(loggate.Above(postmaster), syscall.SIGKILL))
	testkit.Eventually(t, "the postmaster is an orphan", func() error {
		if a.Ungated() == "" {
			return errors.New("it has its gate")
		}
		return nil
	})
	failure := relist(a.ctx)
	if err := holds(a.ctx, conn, listed+" = 1"); err != nil || failure == nil {
		t.Errorf("the listing: %v; the look at the slots: %v", err, failure)
	}
}
