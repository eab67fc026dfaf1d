package netloop

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/tools/testkit"
)

func TestAcceptedSocketsInheritTheirOptions(t *testing.T) {
	r, got := newRig(t, newNativeDriver, false), make(chan [5]int, 1)
	l, _ := r.serve(func(d *Dialogue, _ net.Conn) {
		get := func(level, option int) int {
			value, _ := unix.GetsockoptInt(d.conn.link.(*epollLink).fd, level, option)
			return value
		}
		got <- [5]int{
			get(unix.IPPROTO_TCP, unix.TCP_NODELAY), get(unix.SOL_SOCKET, unix.SO_KEEPALIVE),
			get(unix.IPPROTO_TCP, unix.TCP_KEEPIDLE), get(unix.IPPROTO_TCP, unix.TCP_KEEPINTVL), get(unix.IPPROTO_TCP, unix.TCP_KEEPCNT),
		}
	})
	r.visit(l) // at once, so that it may be there before the loop has the listener
	if options, want := testkit.Receive(t, got), [5]int{1, 1, 15, 5, 3}; options != want {
		t.Errorf("no delay, keepalive, idle, interval and count are %v, want %v", options, want)
	}
}

func TestAClientsKeepaliveCanBeTuned(t *testing.T) {
	r, got := newRig(t, newNativeDriver, false), make(chan [4]int, 1)
	l, _ := r.serve(func(d *Dialogue, _ net.Conn) {
		d.conn.Tune(Keepalive{Idle: time.Second, Count: 2, Unacknowledged: 3 * time.Second})
		var options [4]int
		for i, option := range []int{unix.TCP_KEEPIDLE, unix.TCP_KEEPINTVL, unix.TCP_KEEPCNT, unix.TCP_USER_TIMEOUT} {
			options[i], _ = unix.GetsockoptInt(d.conn.link.(*epollLink).fd, unix.IPPROTO_TCP, option)
		}
		got <- options
	})
	r.visit(l)
	if options, want := testkit.Receive(t, got), [4]int{1, 5, 2, 3000}; options != want {
		t.Errorf("idle, interval, count and timeout are %v, want %v", options, want)
	}
}
