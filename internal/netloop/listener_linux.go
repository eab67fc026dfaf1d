package netloop

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// maxAccepts keeps a storm of connections from making one long turn.
const maxAccepts = 64

// epollListener is a listening socket in the loop's epoll set.
type epollListener struct {
	epoll   *epoll
	fd      int
	service Service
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
	return errors.Join(
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1),
		unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, int(clientKeepAlive.Idle.Seconds())),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, int(clientKeepAlive.Interval.Seconds())),
		unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_KEEPCNT, clientKeepAlive.Count),
	)
}

func (k *epollListener) control(op int, events uint32) error {
	return unix.EpollCtl(k.epoll.fd, op, k.fd, &unix.EpollEvent{Events: events, Fd: int32(k.fd)})
}

func (k *epollListener) accept() {
	for range maxAccepts {
		// x/sys would make a second system call to read the address.
		fd, peer, err := syscall.Accept4(k.fd, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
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
		if c.link, err = k.epoll.watch(c, fd); err != nil {
			k.fail(err)
			return
		}
		c.converse(tcpAddr(peer), k.service.Script)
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

func tcpAddr(peer syscall.Sockaddr) *net.TCPAddr {
	if v4, ok := peer.(*syscall.SockaddrInet4); ok {
		return &net.TCPAddr{IP: v4.Addr[:], Port: v4.Port}
	}
	v6 := peer.(*syscall.SockaddrInet6)
	return &net.TCPAddr{IP: v6.Addr[:], Port: v6.Port}
}
