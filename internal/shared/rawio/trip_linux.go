package rawio

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RoundTrip is the shortest that the kernel has seen on a connection, so no busy process adds to it. It is zero if that is not known.
func RoundTrip(c net.Conn) (trip time.Duration) {
	if secure, is := c.(*tls.Conn); is {
		c = secure.NetConn()
	}
	if own, is := c.(interface{ wrapped() net.Conn }); is {
		c = own.wrapped()
	}
	socket, is := c.(syscall.Conn)
	if !is {
		return 0
	}
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // it fails only once the connection is closed
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				trip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // without a sample, the first is all ones
			}
		})
	}
	return trip
}
