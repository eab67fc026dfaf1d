package netloop

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// acceptPause follows a failed accept, whose usual cause is a lack of descriptors.
const acceptPause = 100 * time.Millisecond

// ListenOption tunes a listener.
type ListenOption int

// ReusePort lets several processes listen on one port and share its clients.
const ReusePort ListenOption = 1

// listener is a listening socket, which a driver may take from the runtime.
type listener struct {
	net.Listener
	closed chan struct{}
	close  func()

	mu    sync.Mutex
	taken bool // Listener is closed, and fd stands for it
	fd    int  // negative once the driver has closed it
}

func newListener(inner net.Listener) *listener {
	l := &listener{Listener: inner, closed: make(chan struct{})}
	l.close = sync.OnceFunc(func() { close(l.closed) })
	return l
}

// Listen listens on a TCP address, for Loop.Serve or for connections that a Loop can adopt.
func Listen(addr string, options ...ListenOption) (net.Listener, error) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		var err error
		controlErr := raw.Control(func(fd uintptr) {
			if err = setInherited(int(fd)); err == nil && slices.Contains(options, ReusePort) {
				err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1)
			}
		})
		return errors.Join(controlErr, err)
	}}
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", addr)
	if err != nil {
		return nil, err
	}
	return newListener(l), nil
}

func (l *listener) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return asClient(c), nil
}

// Close stops the listening. Under Serve, that is complete when Serve returns.
func (l *listener) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.close() // under mu, or the loop could close the socket first
	if l.taken {
		return nil
	}
	return l.Listener.Close()
}

// SyscallConn gives access to the descriptor, through Control alone.
func (l *listener) SyscallConn() (syscall.RawConn, error) { return rawListener{l}, nil }

type rawListener struct{ l *listener }

func (rawListener) Read(func(uintptr) bool) error  { return errors.ErrUnsupported }
func (rawListener) Write(func(uintptr) bool) error { return errors.ErrUnsupported }

func (r rawListener) Control(f func(fd uintptr)) error {
	r.l.mu.Lock()
	defer r.l.mu.Unlock()
	return r.l.control(f)
}

// control needs mu.
func (l *listener) control(f func(fd uintptr)) error {
	switch {
	case l.taken && l.fd < 0:
		return net.ErrClosed
	case l.taken:
		f(uintptr(l.fd))
		return nil
	}
	raw, err := l.Listener.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(f)
}

// Service says what becomes of a listener's connections. Both are called on the loop.
type Service struct {
	// Script talks to a new connection, which is closed when it returns unless it has been handed on.
	Script func(*Dialogue)
	// Failed is told of a failure to accept. Accepting goes on after a pause.
	Failed func(error)
}

// Serve has the loop accept connections from a listener that came from Listen.
// It may be called from any goroutine, and returns once the listener has been
// closed or the loop has stopped.
func (l *Loop) Serve(from net.Listener, service Service) error {
	ln, ok := from.(*listener)
	if !ok {
		return fmt.Errorf("cannot serve a %T: it did not come from Listen", from)
	}
	result := make(chan error, 1)
	l.Post(func() {
		stop, err := l.driver.listen(ln, service)
		if err != nil {
			result <- err
			return
		}
		l.listeners[ln] = stop
		go func() {
			<-ln.closed
			l.Post(func() {
				l.stopListening(ln)
				result <- nil
			})
		}()
	})
	select {
	case err := <-result:
		if errors.Is(err, net.ErrClosed) {
			return nil
		}
		return err
	case <-l.ended:
		return nil
	}
}

func (l *Loop) stopListening(ln *listener) {
	if stop := l.listeners[ln]; stop != nil {
		delete(l.listeners, ln)
		_ = ln.Close()
		stop()
	}
}
