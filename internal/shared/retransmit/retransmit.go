// Package retransmit keeps TCP from backing off between the members of a cluster.
//
// By default each lost retransmission doubles the wait for the next, so on a link that comes and goes one
// segment can take over 12 s while all other connections work.
package retransmit

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// tcpRTOMaxMs is TCP_RTO_MAX_MS of Linux 6.15, and longestWaitMs the least that it takes.
const tcpRTOMaxMs, longestWaitMs = 44, 1000

// Promptly has a socket, or those that it accepts, repeat a lost segment six times at the first interval, and then at least once a second.
func Promptly(fd int) {
	// A socket or a kernel without these works as it did.
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, tcpRTOMaxMs, longestWaitMs)
}

// Control is Promptly for a net.Dialer or a net.ListenConfig.
func Control(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) { Promptly(int(fd)) })
}
