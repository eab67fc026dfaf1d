package netloop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAccepts keeps a storm of connections from making one long turn.
const maxAccepts = 64

// epollListener is a listening socket in the loop's epoll set.
type epollListener struct {
	epoll   *epoll
	fd      int
	service Service
	poll    uint64 // the latest in which it was ready
}

// listen takes the socket out of the runtime's poller, whose thread would
// otherwise wake for every connection.
func (e *epoll) listen(ln *listener, service Service) (stop func(), err error) {
	ln.mu.Lock()
	defer ln.mu.Unlock()
	k := &epollListener{epoll: e, service: service}
	var dupErr error
	err = ln.control(func(fd uintptr) { k.fd, dupErr = unix.FcntlInt(fd, unix.F_DUPFD_CLOEXEC, 0) })
	if err = errors.Join(err, dupErr); err != nil {
		return nil, fmt.Errorf("take over a listener: %w", err)
	}
	if err := k.control(unix.EPOLL_CTL_ADD, unix.EPOLLIN); err != nil {
		_ = unix.Close(k.fd)
		return nil, fmt.Errorf("take over a listener: %w", err)
	}
	_ = ln.Listener.Close()
	ln.taken, ln.fd, e.listeners[k.fd] = true, k.fd, k
	return func() {
		ln.mu.Lock()
		defer ln.mu.Unlock()
		delete(e.listeners, k.fd)
		_ = k.control(unix.EPOLL_CTL_DEL, 0) // another process may hold a copy
		_ = unix.Close(k.fd)
		ln.fd = -1
	}, nil
}

// setInherited sets the clients' options on a socket that is about to listen.
// Linux copies them to each connection, which saves five system calls a client.
func setInherited(fd int) error {
	return errors.Join(unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), setKeepAlive(fd, clientKeepAlive))
}

func (k *epollListener) control(op int, events uint32) error {
	return unix.EpollCtl(k.epoll.fd, op, k.fd, &unix.EpollEvent{Events: events, Fd: int32(k.fd)})
}

// accept takes one connection, unless the last turn left some waiting. An accept
// that finds none costs nearly as much as one that does.
func (k *epollListener) accept() {
	most := 1
	if k.poll+1 == k.epoll.polls {
		most = maxAccepts
	}
	k.poll = k.epoll.polls
	for range most {
		fd, peer, err := acceptRaw(k.fd)
		switch {
		case errors.Is(err, unix.EAGAIN):
			return
		case errors.Is(err, unix.EINTR), errors.Is(err, unix.ECONNABORTED):
			continue
		case err != nil:
			k.fail(os.NewSyscallError("accept4", err))
			return
		}
		c := &Conn{loop: k.epoll.loop}
		if c.link, err = k.epoll.watch(c, fd, false); err != nil {
			k.fail(err)
			return
		}
		c.converse(peer, k.service.Script)
	}
}

// fail pauses the listener, which would otherwise be ready again at once.
func (k *epollListener) fail(err error) {
	k.service.Failed(err)
	_ = k.control(unix.EPOLL_CTL_MOD, 0) // a change needs no memory, so it cannot fail
	time.AfterFunc(acceptPause, func() {
		k.epoll.loop.Post(func() {
			if k.epoll.listeners[k.fd] == k {
				_ = k.control(unix.EPOLL_CTL_MOD, unix.EPOLLIN)
			}
		})
	})
}

// acceptRaw skips the scheduler's bookkeeping, which wakes the runtime's monitor thread.
func acceptRaw(listener int) (fd int, peer net.Addr, err error) {
	var v6 unix.RawSockaddrInet6
	size := uint32(unix.SizeofSockaddrInet6)
	n, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(listener), uintptr(unsafe.Pointer(&v6)), uintptr(unsafe.Pointer(&size)),
		unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	if errno != 0 {
		return 0, peer, errno
	}
	if v6.Family == unix.AF_UNIX {
		return int(n), &net.UnixAddr{Net: "unix", Name: "[local]"}, nil
	}
	addr := netip.AddrFrom16(v6.Addr)
	if v6.Family == unix.AF_INET {
		addr = netip.AddrFrom4((*unix.RawSockaddrInet4)(unsafe.Pointer(&v6)).Addr)
	}
	return int(n), net.TCPAddrFromAddrPort(netip.AddrPortFrom(addr, binary.BigEndian.Uint16(binary.NativeEndian.AppendUint16(nil, v6.Port)))), nil
}
