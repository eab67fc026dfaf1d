package loggate

import (
	"errors"
	"slices"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// listener is told of each write to standard error under a seccomp filter: see seccomp_unotify(2).
type listener struct{ fd uintptr }

// notification and response are the kernel's seccomp_notif and seccomp_notif_resp.
type notification struct {
	id  uint64
	pid uint32
	_   uint32

	number    int32 // of the system call
	_         [12]byte
	arguments [6]uint64
}

type response struct {
	id    uint64
	_     int64
	errno int32 // negative
	flags uint32
}

// trapStderr puts the calling thread, and all that it starts, under the filter. That takes in its truncations, and perhaps its renames.
//
// A signal interrupts a write that waits, so an immediate shutdown is not held up. After any other the write begins again.
func trapStderr(renames bool) (*listener, error) {
	const load, equals, verdict = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const number, firstArgument = 0, 16 // in seccomp_data, on a little-endian machine
	filter := []unix.SockFilter{
		{Code: load, K: number},
		{Code: equals, K: unix.SYS_FTRUNCATE, Jt: 3},
		{Code: equals, K: unix.SYS_WRITE, Jf: 3},
		{Code: load, K: firstArgument},
		{Code: equals, K: uint32(syscall.Stderr), Jf: 1},
		{Code: verdict, K: unix.SECCOMP_RET_USER_NOTIF},
		{Code: verdict, K: unix.SECCOMP_RET_ALLOW},
	}
	if renames {
		filter = slices.Insert(filter, 1, unix.SockFilter{Code: equals, K: renameCall, Jt: 4})
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return nil, err
	}
	// Kernels before 5.16 would otherwise slow the whole server down against speculative execution.
	// The last flag changes nothing here, but has kernels before 5.7 refuse. Those before 5.5 could not resume a write.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return nil, errno
	}
	// The server inherits the descriptor. If the last one were closed, as by the gate's death, every held process would go on.
	_, _ = unix.FcntlInt(fd, unix.F_SETFD, 0) // it is open
	return &listener{fd}, nil
}

func (l *listener) control(request uintptr, argument unsafe.Pointer) bool {
	for {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, l.fd, request, uintptr(argument)); errno != unix.EINTR {
			return errno == 0
		}
	}
}

// serve never returns.
func (l *listener) serve(judge func(write), judgeRename func(call write, source uint64), judgeTruncation func(call write, fd uint64)) {
	for {
		var n notification
		switch {
		case !l.control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&n)): // a signal has interrupted the call
		case n.number == renameCall:
			judgeRename(write{l, n.id, int(n.pid)}, n.arguments[renameSource])
		case n.number == unix.SYS_FTRUNCATE:
			judgeTruncation(write{l, n.id, int(n.pid)}, n.arguments[0])
		default:
			judge(write{l, n.id, int(n.pid)})
		}
	}
}

// awaitLastUser returns once no process is under the filter.
func (l *listener) awaitLastUser() {
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(l.fd)}}, -1); !errors.Is(err, unix.EINTR) {
			return
		}
	}
}

// write is a system call that waits for the gate.
type write struct {
	*listener
	id  uint64
	pid int
}

// waits is false once a signal has interrupted it.
func (w write) waits() bool {
	return w.control(unix.SECCOMP_IOCTL_NOTIF_ID_VALID, unsafe.Pointer(&w.id))
}

func (w write) resume() {
	w.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{id: w.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
}

// end has the call return without being carried out.
func (w write) end(errno syscall.Errno) {
	w.control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&response{id: w.id, errno: -int32(errno)}))
}
