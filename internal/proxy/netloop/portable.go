package netloop

import (
	"bytes"
	"errors"
	"net"
	"time"

	"holdfast/internal/shared/wait"
)

const (
	portableReadSize  = 8 << 10
	portableWriteSize = 256 << 10
	// readAhead is how far a paused connection is read in search of a hang-up.
	readAhead = 128 << 10
)

// portable is the driver for systems without epoll. Goroutines make the
// blocking calls and post their results to the loop.
type portable struct {
	loop  *Loop
	woken chan struct{}
	timer *time.Timer
}

func newPortableDriver(l *Loop) (driver, error) {
	return &portable{loop: l, woken: make(chan struct{}, 1), timer: time.NewTimer(0)}, nil
}

func (d *portable) wait(sleep time.Duration) error {
	if sleep > 0 {
		d.timer.Reset(sleep)
		select {
		case <-d.woken:
		case <-d.timer.C:
		}
	}
	return nil
}

func (d *portable) wake() { wait.Nudge(d.woken) }

func (*portable) hurry() {}

func (*portable) sendAside(_, taken []*Conn) []*Conn { return taken }

func (d *portable) close() { d.timer.Stop() }

func (d *portable) attach(c *Conn, s *socket) (link, error) {
	if err := s.SetDeadline(time.Time{}); err != nil {
		_ = s.Close()
		return nil, err
	}
	k := &portableLink{conn: c, socket: s.Conn, more: make(chan struct{}, 1)}
	go k.read()
	return k, nil
}

func (d *portable) listen(ln *listener, service Service) (stop func(), err error) {
	go func() {
		for {
			nc, err := ln.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil {
				d.loop.Post(func() { service.Failed(err) })
				time.Sleep(acceptPause)
				continue
			}
			d.loop.Post(func() {
				c := &Conn{loop: d.loop}
				if c.link, err = d.attach(c, nc.(*socket)); err != nil {
					service.Failed(err)
					return
				}
				c.converse(nc.RemoteAddr(), service.Script)
			})
		}
	}()
	return func() {}, nil
}

// portableLink belongs to the loop, except that its goroutines use socket and more.
type portableLink struct {
	conn   *Conn
	socket net.Conn
	more   chan struct{} // lets the reader go on; closed with the link

	held    []byte // input that came during a pause
	stalled bool   // the reader waits for more
	sent    int    // the result of the last write, until send reports it
	sendErr error

	paused, failed, closed bool
}

func (k *portableLink) read() {
	p := make([]byte, portableReadSize)
	for again := true; again; _, again = <-k.more {
		n, err := k.socket.Read(p)
		k.conn.loop.Post(func() {
			k.held = append(k.held, p[:n]...)
			k.stalled = err == nil
			k.deliver(err != nil)
		})
		if err != nil {
			return
		}
	}
}

func (k *portableLink) deliver(ended bool) {
	if p := k.held; len(p) > 0 && (!k.paused || k.failed || ended) {
		k.held = nil
		k.conn.received(p)
	}
	switch {
	case k.closed:
	case ended:
		k.conn.ended()
	case k.stalled && len(k.held) < readAhead:
		k.stalled = false
		k.more <- struct{}{}
	}
}

func (k *portableLink) pause(paused bool) {
	if k.paused = paused; !paused && len(k.held) > 0 {
		k.conn.loop.Post(func() { k.deliver(false) })
	}
}

// send reports the write that has finished, and starts one for what follows it.
func (k *portableLink) send(p []byte) (int, error) {
	n := k.sent
	k.sent = 0
	if k.sendErr != nil || n == len(p) {
		return n, k.sendErr
	}
	chunk := bytes.Clone(p[n:min(len(p), n+portableWriteSize)])
	go func() {
		_, err := k.socket.Write(chunk)
		k.conn.loop.Post(func() {
			k.sent, k.sendErr, k.failed = len(chunk), err, err != nil
			k.conn.writable()
			k.deliver(false)
		})
	}()
	return n, nil
}

func (k *portableLink) tune(keepalive net.KeepAliveConfig, _ time.Duration) {
	if tcp, ok := k.socket.(*net.TCPConn); ok {
		_ = tcp.SetKeepAliveConfig(keepalive)
	}
}

func (k *portableLink) closeWrite() {
	if s, ok := k.socket.(interface{ CloseWrite() error }); ok {
		_ = s.CloseWrite() // a broken socket ends the reader
	}
}

func (k *portableLink) close(reset bool) {
	k.closed = true
	close(k.more)
	if s, ok := k.socket.(*net.TCPConn); ok && reset {
		_ = s.SetLinger(0)
	}
	_ = k.socket.Close()
}
