//go:build !race

package rawio

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// briefWait is how long a goroutine waits for input on its own thread, and keeps its processor.
const briefWait = 4 * time.Millisecond

// apart is a socket that the runtime's poller does not watch, so that its input wakes only the thread that waits for it.
type apart struct {
	net.Conn          // closed, and kept for its addresses
	file     *os.File // counts the users of fd
	fd       int
	bell     *bell
	brisk    bool
	drained  bool // Receive has had what the socket held

	mu           sync.Mutex
	lent, closed bool // lent changes only while nobody reads
}

// Apart takes the results of a dial, and returns them for short questions whose answers come quickly.
// A write that does not fit in the socket fails.
func Apart(c net.Conn, err error) (net.Conn, error) {
	c, err = Conn(c, err)
	if raw, is := c.(*conn); is && err == nil {
		if err = raw.setApart(); err == nil {
			raw.apart.brisk = true
		}
	}
	return c, err
}

// SetApart prepares a connection of Conn's for a Desk, with or without TLS. Nobody else may be using it.
// From then on a write that does not fit in the socket fails.
func SetApart(c net.Conn) error {
	if raw := unwrap(c); raw != nil {
		return raw.setApart()
	}
	return nil
}

func unwrap(c net.Conn) *conn {
	if secure, is := c.(interface{ NetConn() net.Conn }); is {
		c = secure.NetConn()
	}
	raw, _ := c.(*conn)
	return raw
}

// setApart goes by way of a duplicate, and closes the connection on failure.
func (c *conn) setApart() error {
	a := &apart{Conn: c.Conn}
	defer a.Conn.Close()
	var err error
	if failed := c.raw.Control(func(fd uintptr) { a.fd, err = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) }); failed != nil || err != nil {
		return errors.Join(failed, err)
	}
	err = unix.SetNonblock(a.fd, false) // or NewFile would give it to the poller; each call says that it must not block
	if a.file = os.NewFile(uintptr(a.fd), "socket"); err == nil {
		c.raw, _ = a.file.SyscallConn() // it fails only without a file
		a.bell, err = newBell(a.fd)
	}
	if err != nil {
		return errors.Join(err, a.file.Close())
	}
	c.Conn, c.apart = a, a
	return nil
}

// errNoInput is temporary, which leaves TLS able to go on where it was.
var errNoInput net.Error = unix.EAGAIN

// Receive appends input to dst. It waits for some unless the connection is at a desk, and leaves none in TLS where a desk would miss it.
func Receive(c net.Conn, dst []byte) ([]byte, error) {
	raw := unwrap(c)
	if raw == nil || raw.apart == nil {
		return appendRead(c, dst)
	}
	defer func() { raw.apart.drained = false }()
	for {
		var err error
		if dst, err = appendRead(c, dst); errors.Is(err, errNoInput) {
			return dst, nil
		} else if err != nil {
			return dst, err
		}
		raw.apart.drained = true
	}
}

func (c *conn) readApart(p []byte) (n int, err error) {
	a, errno := c.apart, unix.EAGAIN
	if a.drained {
		return 0, errNoInput
	}
	receive := func(fd uintptr) { n, errno = transfer(unix.SYS_RECVFROM, fd, p, unix.MSG_DONTWAIT) }
	err = c.raw.Control(func(fd uintptr) {
		if a.brisk {
			awaitBriefly(a.fd)
		}
		receive(fd)
	})
	for err == nil && errno == unix.EAGAIN {
		if a.lent {
			return 0, errNoInput
		}
		if err = a.bell.await(); err == nil {
			err = c.raw.Control(receive)
		}
	}
	if err = c.failure("read", err, errno); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

func (a *apart) SetDeadline(t time.Time) error     { return a.SetReadDeadline(t) }
func (a *apart) SetReadDeadline(t time.Time) error { return a.bell.file.SetReadDeadline(t) }
func (a *apart) SetWriteDeadline(time.Time) error  { return nil }

// Close leaves the descriptor to a desk that has it, which finds the input ended.
func (a *apart) Close() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed {
		return net.ErrClosed
	}
	a.closed = true
	_ = unix.Shutdown(a.fd, unix.SHUT_RDWR) // it may have been reset
	return a.release()
}

// release needs mu.
func (a *apart) release() error {
	if !a.closed || a.lent {
		return nil
	}
	return errors.Join(a.bell.file.Close(), a.file.Close())
}

// setLent reports whether the connection is open.
func (a *apart) setLent(lent bool) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.closed && lent {
		return false
	}
	a.lent = lent
	_ = a.release() // nobody is left to tell
	return !a.closed
}

// bell lets a goroutine wait for a descriptor in the runtime's poller, which hears nothing of it at other times.
type bell struct {
	file *os.File // an epoll
	of   int
}

func newBell(of int) (*bell, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	if err := errors.Join(unix.SetNonblock(fd, true), unix.EpollCtl(fd, unix.EPOLL_CTL_ADD, of, &unix.EpollEvent{Events: unix.EPOLLONESHOT})); err != nil {
		return nil, errors.Join(err, unix.Close(fd))
	}
	return &bell{os.NewFile(uintptr(fd), "epoll"), of}, nil
}

// await returns once the descriptor has input.
func (b *bell) await() error {
	raw, _ := b.file.SyscallConn() // it fails only without a file
	var errno unix.Errno
	armed := false
	err := raw.Read(func(fd uintptr) bool {
		event := [1]unix.EpollEvent{{Events: unix.EPOLLIN | unix.EPOLLONESHOT}}
		if !armed {
			_, _, errno = unix.RawSyscall6(unix.SYS_EPOLL_CTL, fd, unix.EPOLL_CTL_MOD, uintptr(b.of), uintptr(unsafe.Pointer(&event)), 0, 0)
			armed = true
		}
		return errno != 0 || len(poll(int(fd), event[:])) > 0
	})
	if err == nil && errno != 0 {
		return os.NewSyscallError("epoll_ctl", errno)
	}
	return err
}

// poll does not wait.
func poll(epoll int, into []unix.EpollEvent) []unix.EpollEvent {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&into[0])), uintptr(len(into)), 0, 0, 0)
	if errno != 0 {
		return into[:0]
	}
	return into[:n]
}

// awaitBriefly reports whether input has come to fd within briefWait.
func awaitBriefly(fd int) bool { return keepProcessor(fd, briefWait) }

// keepProcessor waits for input on fd, or with a negative one for the time alone. It never takes the only processor.
// The runtime can still interrupt it by a signal.
func keepProcessor(fd int, d time.Duration) (input bool) {
	if runtime.GOMAXPROCS(0) < 2 {
		return false
	}
	watched, left := unix.PollFd{Fd: int32(fd), Events: unix.POLLIN}, unix.NsecToTimespec(int64(d))
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watched)), 1, uintptr(unsafe.Pointer(&left)), 0, 0, 0)
	return errno == 0 && n > 0
}
