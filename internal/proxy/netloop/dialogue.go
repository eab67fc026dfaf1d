package netloop

import (
	"errors"
	"io"
	"iter"
	"net"
	"os"
	"sync/atomic"
	"time"
)

const (
	// maxSpareCoroutines are kept between dialogues, with the stacks that they have grown.
	maxSpareCoroutines = 256
	maxSpareOutput     = 4 << 10
)

// A Dialogue is the start of a connection, as seen by a script: straight-line
// code that reads and writes as if the connection blocked. The script is a
// coroutine of the loop. It may touch whatever belongs to the loop, and must not
// block or compute for long except in Aside. What it writes is sent when it next waits.
//
// Only Wake and Close may be called from outside the script.
type Dialogue struct {
	conn   *Conn
	remote net.Addr
	socket *socket // what Conn returns; TLS keeps it, so it must not keep the rest
	closed atomic.Bool

	// The loop's side.
	co      *coroutine // nil once the script has returned
	arrived []byte
	hungUp  bool
	running bool
	missed  bool // it was woken while it ran

	// The script's side, which the loop touches only while the script waits.
	in, out   []byte
	ended     bool // nothing will follow in
	unheard   bool // output goes nowhere
	backlog   int  // output that the socket has yet to take
	deadline  time.Time
	interrupt func() bool // see InterruptReads
	alarm     *time.Timer
	aside     bool // it is to be resumed off the loop
	away      bool // it has been
	moving    bool // it waits only to get on or off the loop
	done      bool
	handedOn  bool
}

// coroutine runs one script after another.
type coroutine struct {
	resume   func() (struct{}, bool)
	stop     func()
	yield    func(struct{}) bool
	dialogue *Dialogue
	script   func(*Dialogue)
	out      []byte // for each dialogue in turn
}

func (l *Loop) takeCoroutine() *coroutine {
	if last := len(l.coroutines) - 1; last >= 0 {
		co := l.coroutines[last]
		l.coroutines[last], l.coroutines = nil, l.coroutines[:last]
		return co
	}
	co := &coroutine{}
	co.resume, co.stop = iter.Pull(func(yield func(struct{}) bool) {
		co.yield = yield
		for again := true; again; again = yield(struct{}{}) {
			co.script(co.dialogue)
			co.dialogue.done = true
		}
	})
	return co
}

func (l *Loop) keepCoroutine(co *coroutine) {
	if co.dialogue = nil; l.stopped || len(l.coroutines) == maxSpareCoroutines {
		co.stop()
	} else {
		l.coroutines = append(l.coroutines, co)
	}
}

// converse runs a script on a new connection, as far as its first wait.
func (c *Conn) converse(remote net.Addr, script func(*Dialogue)) {
	d := &Dialogue{conn: c, remote: remote, co: c.loop.takeCoroutine()}
	d.socket = &socket{Conn: d}
	d.co.dialogue, d.co.script, d.out = d, script, d.co.out
	c.handler, c.loop.conns[c] = dialogueHandler{d}, struct{}{}
	d.step()
}

type dialogueHandler struct{ d *Dialogue }

func (h dialogueHandler) Drained() { h.d.step() }

func (h dialogueHandler) Closed() {
	h.d.hungUp = true
	h.d.step()
}

func (h dialogueHandler) Receive(p []byte) {
	if h.d.arrived = append(h.d.arrived, p...); len(h.d.arrived) >= readSize {
		h.d.conn.Pause()
	}
	h.d.step()
}

// step lets the script run until it waits again.
func (d *Dialogue) step() {
	if d.missed = d.running; d.running || d.co == nil {
		return
	}
	if len(d.in) == 0 {
		d.in, d.arrived = d.arrived, nil
		d.conn.Resume()
	}
	d.running, d.ended, d.backlog = true, d.hungUp && len(d.arrived) == 0, d.conn.Buffered()
	if d.unheard, d.away = d.hungUp, d.aside; !d.aside {
		d.co.resume()
		d.waited()
		return
	}
	go func() {
		d.co.resume()
		d.conn.loop.Post(d.waited)
	}()
}

// waited runs on the loop each time that the script has stopped.
func (d *Dialogue) waited() {
	d.running = false
	d.send()
	switch {
	case d.done:
		d.finish()
	case d.moving, d.missed, len(d.in) == 0 && len(d.arrived) > 0:
		d.step()
	}
}

func (d *Dialogue) send() {
	d.conn.Write(d.out)
	d.out = d.out[:0]
}

func (d *Dialogue) finish() {
	c := d.conn
	if cap(d.out) <= maxSpareOutput {
		d.co.out = d.out
	}
	d.out = nil
	c.loop.keepCoroutine(d.co)
	if d.co = nil; d.alarm != nil {
		d.alarm.Stop()
	}
	if d.handedOn {
		if early := append(d.in, d.arrived...); len(early) > 0 {
			c.received(early)
		}
		return
	}
	// There is no lingering, or refused connections could use up the descriptors.
	if c.flush(); c.Buffered() == 0 {
		c.release(false)
	} else {
		c.Close()
	}
}

// Conn returns the connection, on which a script may build TLS for HandOn.
func (d *Dialogue) Conn() net.Conn { return d.socket }

// HandOn makes the connection h's. nc is what Conn returned, or TLS over
// that. The script must then return without waiting, after which h gets any unread input.
func (d *Dialogue) HandOn(nc net.Conn, h Handler) (*Conn, error) {
	c := d.conn
	s, secure, err := unwrap(nc)
	switch {
	case err != nil:
		return nil, err
	case s != d.socket || d.away:
		return nil, errors.New("a dialogue can hand on only its own connection, and only on the loop")
	case c.state != open:
		return nil, net.ErrClosed
	}
	d.send()
	c.Resume()
	if c.handler, d.handedOn = h, true; secure != nil {
		c.secureWith(s, secure)
	}
	return c, nil
}

// Aside runs f off the loop, where it may block and compute. f may use the
// Dialogue, and nothing else that belongs to the loop.
func (d *Dialogue) Aside(f func()) {
	d.move(true)
	f()
	if d.aside = false; d.away {
		d.move(false)
	}
}

// Rejoin has the rest of Aside's f run on the loop, from its next wait. That saves two changes of thread.
func (d *Dialogue) Rejoin() { d.aside = false }

func (d *Dialogue) move(aside bool) {
	d.aside, d.moving = aside, true
	d.co.yield(struct{}{})
	d.moving = false
}

// Await waits until ready is true, which it checks after each Wake. It fails at
// the deadline or after Close.
func (d *Dialogue) Await(ready func() bool) error {
	for !ready() {
		switch {
		case d.closed.Load():
			return net.ErrClosed
		case !d.deadline.IsZero() && time.Until(d.deadline) <= 0:
			return os.ErrDeadlineExceeded
		}
		d.co.yield(struct{}{})
	}
	return nil
}

// Wake has Await look at its condition again.
func (d *Dialogue) Wake() { d.conn.loop.Post(d.step) }

// Close makes every wait fail. The socket stays open until the script returns.
func (d *Dialogue) Close() error {
	d.closed.Store(true)
	d.Wake()
	return nil
}

// InterruptReads has a Read fail as at a deadline, and not wait, while other is true. That is checked after each Wake.
func (d *Dialogue) InterruptReads(other func() bool) { d.interrupt = other }

func (d *Dialogue) Read(p []byte) (int, error) {
	if err := d.Await(func() bool { return len(d.in) > 0 || d.ended || d.interrupt != nil && d.interrupt() }); err != nil {
		return 0, err
	} else if len(d.in) == 0 && !d.ended {
		return 0, os.ErrDeadlineExceeded
	} else if len(d.in) == 0 {
		return 0, io.EOF
	}
	n := copy(p, d.in)
	d.in = d.in[n:]
	return n, nil
}

// Write waits only if the peer has left much of the earlier output unread, and fails if it has then gone.
func (d *Dialogue) Write(p []byte) (int, error) {
	hasRoom := func() bool { return d.backlog+len(d.out) < readSize }
	if err := d.Await(func() bool { return hasRoom() || d.unheard }); err != nil {
		return 0, err
	} else if !hasRoom() {
		return 0, io.ErrClosedPipe
	}
	d.out = append(d.out, p...)
	return len(p), nil
}

// Flush returns once the loop has been given what the script has written.
func (d *Dialogue) Flush() { d.move(d.aside) }

// SetDeadline bounds every wait.
func (d *Dialogue) SetDeadline(t time.Time) error {
	if d.alarm != nil {
		d.alarm.Stop()
	}
	if d.deadline = t; !t.IsZero() {
		d.alarm = time.AfterFunc(time.Until(t), d.Wake)
	}
	return nil
}

// SetReadDeadline is SetDeadline.
func (d *Dialogue) SetReadDeadline(t time.Time) error { return d.SetDeadline(t) }

// SetWriteDeadline is SetDeadline.
func (d *Dialogue) SetWriteDeadline(t time.Time) error { return d.SetDeadline(t) }

// RemoteAddr returns the peer's address.
func (d *Dialogue) RemoteAddr() net.Addr { return d.remote }

// SetRemoteAddr is for a peer that speaks for another.
func (d *Dialogue) SetRemoteAddr(addr net.Addr) { d.remote = addr }

// LocalAddr returns the unspecified address, since finding the real one costs a system call.
func (d *Dialogue) LocalAddr() net.Addr { return &net.TCPAddr{} }
