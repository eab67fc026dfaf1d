//go:build !race

package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Conn takes the results of a dial or an accept, and returns them for raw use if they are a socket.
func Conn(c net.Conn, err error) (net.Conn, error) {
	socket, is := c.(syscall.Conn)
	if err != nil || !is {
		return c, err
	}
	raw, err := socket.SyscallConn()
	return &conn{Conn: c, raw: raw}, err
}

type conn struct {
	net.Conn
	raw   syscall.RawConn
	apart *apart // nil unless it has been set apart
}

func (c *conn) wrapped() net.Conn { return c.Conn }

func (c *conn) Read(p []byte) (n int, err error) {
	if len(p) == 0 {
		return 0, nil
	}
	if c.apart != nil {
		return c.readApart(p)
	}
	var errno syscall.Errno
	err = c.raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_RECVFROM, fd, p, 0)
		return errno != unix.EAGAIN
	})
	if err = c.failure("read", err, errno); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *conn) Write(p []byte) (n int, err error) {
	var errno syscall.Errno
	err = c.raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && n < len(p); {
			var sent int
			sent, errno = transfer(unix.SYS_SENDTO, fd, p[n:], unix.MSG_NOSIGNAL|unix.MSG_DONTWAIT)
			n += sent
		}
		return errno != unix.EAGAIN || c.apart != nil
	})
	return n, c.failure("write", err, errno)
}

// failure returns the error of the wait, or else that of the call.
func (c *conn) failure(op string, waited error, errno syscall.Errno) error {
	if waited != nil || errno == 0 {
		return waited
	}
	return &net.OpError{Op: op, Net: c.LocalAddr().Network(), Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}

func transfer(call, fd uintptr, p []byte, flags uintptr) (int, syscall.Errno) {
	for {
		n, _, errno := unix.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), flags, 0, 0)
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}
