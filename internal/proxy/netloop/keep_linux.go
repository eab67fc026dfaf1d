package netloop

import (
	"errors"
	"net"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

func (k *epollLink) descriptor() int { return k.fd }

func (e *epoll) attachDescriptor(c *Conn, fd int) (link, error) { return e.watch(c, fd, false) }

// cookieOf returns a number that no other socket has had since the host started.
func cookieOf(fd int) (uint64, error) {
	return unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
}

// kernelCounts returns how many bytes were ever read from a TCP socket, and written to it. A packet can
// arrive between the calls, so they are repeated until none has. The peer's FIN counts as a byte. Our own side must be open.
func kernelCounts(fd int) (read, written uint64, err error) {
	before, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	for err == nil {
		var unread, unacknowledged uint32
		var after *unix.TCPInfo
		if unread, err = unix.IoctlGetUint32(fd, unix.SIOCINQ); err != nil {
			break
		}
		if unacknowledged, err = unix.IoctlGetUint32(fd, unix.SIOCOUTQ); err != nil {
			break
		}
		switch after, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO); {
		case err != nil:
		case after.State == unix.BPF_TCP_CLOSE:
			err = errReset
		case after.State != unix.BPF_TCP_ESTABLISHED && after.State != unix.BPF_TCP_CLOSE_WAIT:
			err = net.ErrClosed
		case after.Bytes_received == before.Bytes_received && after.Bytes_acked == before.Bytes_acked:
			if after.State == unix.BPF_TCP_CLOSE_WAIT {
				unread++
			}
			return after.Bytes_received - uint64(unread), after.Bytes_acked + uint64(unacknowledged), nil
		}
		before = after
	}
	return 0, 0, err
}

func isUnix(fd int) bool {
	domain, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DOMAIN)
	return err == nil && domain == unix.AF_UNIX
}

// run makes the call, which is recvmmsg or sendmmsg.
func (c *call) run(number uintptr, fd int, p []byte, flags uintptr) unix.Errno {
	c.iov, c.iovLen, c.base, c.length = uintptr(unsafe.Pointer(&c.base)), 1, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p))
	_, _, errno := unix.RawSyscall6(number, uintptr(fd), uintptr(unsafe.Pointer(c)), 1, flags, 0, 0)
	runtime.KeepAlive(p)
	return errno
}

func (k *epollLink) read(p []byte) (int, unix.Errno) {
	t := k.conn.tally()
	if t == nil {
		return transfer(unix.SYS_RECVFROM, k.fd, p, 0)
	}
	errno := t.in.run(unix.SYS_RECVMMSG, k.fd, p, 0)
	if errno == unix.ECONNRESET { // this call reports that ahead of the input that is left, and only once
		k.failed, errno = true, t.in.run(unix.SYS_RECVMMSG, k.fd, p, 0)
	}
	return t.in.settle(), errno
}

func (k *epollLink) write(p []byte) (int, unix.Errno) {
	t := k.conn.tally()
	if t == nil {
		return transfer(unix.SYS_SENDTO, k.fd, p, unix.MSG_NOSIGNAL)
	}
	errno := t.out.run(unix.SYS_SENDMMSG, k.fd, p, unix.MSG_NOSIGNAL)
	return t.out.settle(), errno
}

// readBeforeReset is the first of kernelCounts for a socket that has been reset. Only its pending error
// tells whether a FIN came first, and that is given once, so it is not known if anybody has had that.
func readBeforeReset(fd int) (read uint64, known bool) {
	info, infoErr := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	unread, unreadErr := unix.IoctlGetUint32(fd, unix.SIOCINQ)
	pending, err := unix.GetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_ERROR)
	switch {
	case errors.Join(infoErr, unreadErr, err) != nil:
	case unix.Errno(pending) == unix.ECONNRESET:
		return info.Bytes_received - uint64(unread), true
	case unix.Errno(pending) == unix.EPIPE:
		return info.Bytes_received - uint64(unread) - 1, true
	}
	return 0, false
}

// inputCame returns a time by which a socket had all of its input, or zero if that is no more than so many bytes.
func inputCame(fd int, known uint64) time.Time {
	const longestTick = 10 * time.Millisecond // of the kernel's clock
	info, err := unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil || info.Bytes_received <= known {
		return time.Time{}
	}
	return time.Now().Add(min(0, longestTick-time.Duration(info.Last_data_recv)*time.Millisecond))
}

func hasInput(fd int) bool {
	unread, err := unix.IoctlGetUint32(fd, unix.SIOCINQ)
	return err == nil && unread > 0
}
