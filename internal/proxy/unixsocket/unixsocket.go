// Package unixsocket gives a proxy a listening Unix socket that goes from each worker to the next.
//
// Proxies that share a port may share the path. One listens there, and another takes its place when it stops.
package unixsocket

import (
	"context"
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/shared/wait"
)

// Socket is two files that a proxy has from its start, so that all of its processes share whatever one does with them later.
type Socket struct {
	path           string
	lock, listener *os.File
}

// Open takes the files from inherited, or else makes them. It adds them to lasting.
func Open(path string, inherited func(name string) *os.File, lasting map[string]syscall.Conn) (s *Socket, err error) {
	lockPath := path + ".holdfast-lock"
	s = &Socket{path: path, lock: inherited(lockPath), listener: inherited(path)}
	if s.lock == nil {
		if s.lock, err = os.OpenFile(lockPath, os.O_CREATE|os.O_RDONLY|unix.O_NOFOLLOW, 0o600); err != nil {
			return nil, err
		}
		fd, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
		if err != nil {
			return nil, os.NewSyscallError("socket", err)
		}
		s.listener = os.NewFile(uintptr(fd), path)
	}
	lasting[lockPath], lasting[path] = s.lock, s.listener
	return s, nil
}

// Listen waits until no other proxy has the path, and returns a copy of the listening socket.
func (s *Socket) Listen(ctx context.Context) (listening *os.File, err error) {
	for s.flock(unix.LOCK_EX|unix.LOCK_NB) != nil {
		if err := wait.Sleep(ctx, 50*time.Millisecond); err != nil {
			return nil, err
		}
	}
	err = withDescriptor(s.listener, func(fd int) error {
		if err := s.bind(fd); err != nil {
			return err
		}
		if err := errors.Join(os.Chmod(s.path, 0o777), unix.Listen(fd, unix.SOMAXCONN)); err != nil {
			return err
		}
		duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		if err == nil {
			listening = os.NewFile(uintptr(duplicate), s.path)
		}
		return err
	})
	return listening, err
}

// bind replaces a socket that a crash or an upgrade has left, and no other file.
func (s *Socket) bind(fd int) error {
	own, err := unix.Getsockname(fd)
	if err != nil || own.(*unix.SockaddrUnix).Name == s.path { // an earlier worker has done it
		return err
	}
	other, err := net.Dial("unix", s.path)
	if err == nil {
		if other.Close(); !s.isRelayed() {
			return errors.New("another server is listening there")
		}
	}
	if info, statErr := os.Lstat(s.path); statErr == nil && info.Mode()&os.ModeSocket != 0 && (err == nil || errors.Is(err, unix.ECONNREFUSED)) {
		_ = os.Remove(s.path) // or else Bind says why not
	}
	return os.NewSyscallError("bind", unix.Bind(fd, &unix.SockaddrUnix{Name: s.path}))
}

// isRelayed reports whether the socket is that of a keeper from before an upgrade, which passes its clients on as if they were on TCP.
func (s *Socket) isRelayed() bool {
	lock, err := os.Open(s.path + ".holdfast")
	if err != nil {
		return false
	}
	defer lock.Close()
	return errors.Is(unix.Flock(int(lock.Fd()), unix.LOCK_SH|unix.LOCK_NB), unix.EWOULDBLOCK)
}

// GiveUp follows a Listen that has succeeded, once the proxy is to take no more clients.
func (s *Socket) GiveUp() error { return errors.Join(os.Remove(s.path), s.flock(unix.LOCK_UN)) }

func (s *Socket) flock(how int) error {
	return withDescriptor(s.lock, func(fd int) error { return unix.Flock(fd, how) })
}

// withDescriptor does without Fd, which would make the file blocking in every process.
func withDescriptor(file *os.File, f func(fd int) error) error {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(fd uintptr) { err = f(int(fd)) })
	return errors.Join(controlErr, err)
}
