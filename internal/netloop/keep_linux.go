package netloop

import (
	"net"

	"golang.org/x/sys/unix"
)

func (k *epollLink) descriptor() int { return k.fd }

func (e *epoll) attachDescriptor(c *Conn, fd int) (link, error) { return e.watch(c, fd) }

// cookieOf returns a number that no other socket has had since the host started.
func cookieOf(fd int) (uint64, error) {
	return unix.GetsockoptUint64(fd, unix.SOL_SOCKET, unix.SO_COOKIE)
}

// kernelCounts returns how many bytes were ever read from a TCP socket, and written to it. A packet can
// arrive between the calls, so they are repeated until none has. A FIN counts as a byte, so the connection must be whole.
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
		case after.State != unix.BPF_TCP_ESTABLISHED:
			err = net.ErrClosed
		case after.Bytes_received == before.Bytes_received && after.Bytes_acked == before.Bytes_acked:
			return after.Bytes_received - uint64(unread), after.Bytes_acked + uint64(unacknowledged), nil
		}
		before = after
	}
	return 0, 0, err
}
