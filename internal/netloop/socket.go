package netloop

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A silent client is dropped after two minutes, and a silent server after 5 s.
// TCP retransmits at about 6 s and then 13 s, so a connection that outlived a
// longer cut could keep a statement waiting past the proxy's hold.
var (
	clientKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Minute, Interval: 15 * time.Second, Count: 4}
	serverKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}
)

// socket is a blocking connection that a Loop can adopt. A tls.Conn cannot be
// given another transport, so it is built on this wrapper, whose Conn can change.
type socket struct {
	net.Conn
	dialled bool
}

// ListenOption tunes a listener.
type ListenOption int

// ReusePort lets several processes listen on one port and share its clients.
const ReusePort ListenOption = 1

type listener struct{ net.Listener }

// Listen listens on a TCP address for connections that a Loop can adopt.
func Listen(addr string, options ...ListenOption) (net.Listener, error) {
	config := net.ListenConfig{KeepAliveConfig: clientKeepAlive}
	config.SetMultipathTCP(false)
	if slices.Contains(options, ReusePort) {
		config.Control = func(_, _ string, raw syscall.RawConn) error {
			var err error
			controlErr := raw.Control(func(fd uintptr) {
				err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			})
			return errors.Join(controlErr, err)
		}
	}
	l, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return listener{l}, nil
}

func (l listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &socket{Conn: c}, nil
}

// Dial opens a connection that a Loop can adopt. The loop ends it if the
// server's host stops acknowledging for 5 seconds.
func Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{KeepAliveConfig: serverKeepAlive}
	c, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	return &socket{Conn: c, dialled: true}, nil
}

// unwrap finds the socket in nc, and closes nc if there is none. Beneath TLS it
// also looks through one wrapper that has a NetConn method.
func unwrap(nc net.Conn) (*socket, *tls.Conn, error) {
	secure, _ := nc.(*tls.Conn)
	if secure != nil {
		nc = secure.NetConn()
		if wrapper, ok := nc.(interface{ NetConn() net.Conn }); ok {
			nc = wrapper.NetConn()
		}
	}
	s, ok := nc.(*socket)
	if !ok {
		_ = nc.Close()
		return nil, nil, fmt.Errorf("cannot adopt a %T: it did not come from Listen or Dial", nc)
	}
	return s, secure, nil
}
