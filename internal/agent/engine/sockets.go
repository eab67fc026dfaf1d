package engine

import (
	"fmt"
	"net"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A connection is reset if its process is killed with input unread. The peer then cannot tell that it has had
// all that was sent, which the holder of an advisory lock must know. So the agent ends such connections itself.

// hangUps are copies of the sockets of processes that are being killed.
type hangUps []int

// add takes a process's first socket, unless that is on the loopback, where nothing is lost. It needs the right to trace the process.
func (h *hangUps) add(pid int) {
	const most = 24 // a backend has had its client's from the start
	for number := range most {
		if target, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", pid, number)); !strings.HasPrefix(target, "socket:") { // or it has been closed
			continue
		}
		process, err := unix.PidfdOpen(pid, 0)
		if err != nil {
			return
		}
		fd, err := unix.PidfdGetfd(process, number, 0)
		if unix.Close(process); err != nil {
			return
		}
		if peer := peerOf(fd); peer != nil && !peer.IsLoopback() {
			*h = append(*h, fd)
		} else {
			unix.Close(fd)
		}
		return
	}
}

// close ends each connection in order, provided that no process which has it can run again.
func (h hangUps) close(killed bool) {
	for _, fd := range h {
		if killed {
			_ = unix.Shutdown(fd, unix.SHUT_WR) // it may have ended
		}
		unix.Close(fd)
	}
}

func peerOf(fd int) net.IP {
	peer, _ := unix.Getpeername(fd) // nil unless it is a connected socket
	switch peer := peer.(type) {
	case *unix.SockaddrInet4:
		return peer.Addr[:]
	case *unix.SockaddrInet6:
		return peer.Addr[:]
	}
	return nil
}
