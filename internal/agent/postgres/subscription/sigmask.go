package subscription

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	cancelBit = 1 << (unix.SIGINT - 1)
	latchBit  = 1 << (unix.SIGURG - 1) // always blocked, since the server reads it from a descriptor

	maskTries = 1000 // a millisecond apart
)

// blockCancels adds SIGINT to the signal mask of a server's process, for the rest of its life.
// A process that is starting, or is in a handler, blocks other signals too and is about to replace its mask. That is waited out.
func blockCancels(pid int) error {
	for range maskTries {
		var mask uint64
		err := whileTraced(pid, func() error {
			if err := accessMask(unix.PTRACE_GETSIGMASK, pid, &mask); err != nil || mask&^latchBit != 0 {
				return err
			}
			mask |= cancelBit
			return accessMask(unix.PTRACE_SETSIGMASK, pid, &mask)
		})
		if err != nil {
			return fmt.Errorf("ptrace: %w", err)
		}
		if mask&^latchBit == cancelBit {
			return nil
		}
		time.Sleep(time.Millisecond)
	}
	return fmt.Errorf("process %d keeps its signals blocked", pid)
}

// whileTraced runs f with the process stopped. The kernel lets it go on if the agent dies meanwhile.
func whileTraced(pid int, f func() error) error {
	runtime.LockOSThread() // the tracer is a thread
	defer runtime.UnlockOSThread()
	if err := unix.PtraceSeize(pid); err != nil {
		return err
	}
	_ = unix.PtraceInterrupt(pid) // if it has ended, the wait passes that on to its parent
	var status unix.WaitStatus
	if _, err := unix.Wait4(pid, &status, unix.WALL, nil); err != nil {
		return err
	}
	var signal unix.Signal
	if status.Stopped() && status>>16 != unix.PTRACE_EVENT_STOP { // it has stopped for a signal, which it must still get
		signal = status.StopSignal()
	}
	defer unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_DETACH, uintptr(pid), 0, uintptr(signal), 0, 0) //nolint:errcheck // it may have been killed
	return f()
}

func accessMask(request uintptr, pid int, mask *uint64) error {
	if _, _, errno := unix.Syscall6(unix.SYS_PTRACE, request, uintptr(pid), unsafe.Sizeof(*mask), uintptr(unsafe.Pointer(mask)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}
