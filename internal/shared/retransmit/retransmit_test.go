package retransmit_test

import (
	"net"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"holdfast/internal/shared/retransmit"
	"holdfast/internal/tools/testkit"
)

func TestConnectionsTakeTheOptionsOfAProcessesListener(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	testkit.Must(t, err)
	defer listener.Close()
	testkit.Must(t, retransmit.InProcess(os.Getpid()))
	client, err := net.Dial("tcp", listener.Addr().String())
	testkit.Must(t, err)
	defer client.Close()
	accepted, err := listener.AcceptTCP()
	testkit.Must(t, err)
	defer accepted.Close()
	raw, err := accepted.SyscallConn()
	testkit.Must(t, err)
	testkit.Must(t, raw.Control(func(fd uintptr) {
		if on, err := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS); on != 1 {
			t.Errorf("it backs off: %v", err)
		}
	}))
}
