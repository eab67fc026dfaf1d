package netloop

import (
	"bytes"
	"time"
)

// BackedUp is the amount of buffered output from which Drained is promised,
// even if the socket then takes it all at once.
const BackedUp = 4 << 10

// Handler is told what happens on a connection. Calls come on the loop, and
// never from inside a method of Loop or Conn other than Run.
type Handler = interface {
	// Receive is given input, which is lent for the call.
	Receive(p []byte)
	// Drained says that output which had backed up is all written.
	Drained()
	// Closed is the last call, made once. Unless Close or Abort caused it, all
	// input that arrived has been delivered, even after a reset or a failed write.
	Closed()
}

// Holder is a Handler whose peer can have something that others need.
type Holder interface {
	// KeepsOthersWaiting reports whether it has, until it sends more.
	KeepsOthersWaiting() bool
}

type state uint8

const (
	open     state = iota
	closing        // input is dropped; output is being flushed
	released       // the socket is gone
)

// Conn is an adopted connection. Its methods never block, must be called on
// the loop, and do nothing once it is closed.
type Conn struct {
	loop    *Loop
	handler Handler // nil once Closed has been called
	link    link
	tls     *tlsStream    // nil without TLS
	kept    *kept         // nil if it would not outlive the process
	out     *bytes.Buffer // for the socket; nil when empty
	lent    [][]byte      // output that follows those, and is copied only as the socket takes it
	timer   *time.Timer   // bounds the closing state

	lentSize    int
	state       state
	paused      bool
	dirty       bool // listed in loop.dirty
	aside       bool // another thread may be sending out; see settle
	blocked     bool // the link will call writable
	backedUp    bool
	writeClosed bool // no more output is accepted
	writeEnded  bool // and none will be sent
	readEnded   bool
	foundReset  bool // when it was inherited, which took the socket's error
	inputVoid   bool // what more the socket gives does not follow on from what was delivered
	hungUp      bool // see HungUp
	receiving   bool // the handler is in Receive
	dismissed   bool // it was closed in answer to its input, with nothing to send

	owedInput, owedDrained, owedClosed bool
}

// Write copies p, to be sent at the end of the turn.
func (c *Conn) Write(p []byte) {
	c.settle()
	if c.writeClosed || len(p) == 0 {
		return
	}
	if len(c.lent) > 0 {
		c.Lend(bytes.Clone(p))
		return
	}
	c.fill(p)
	c.backedUp = c.backedUp || c.Buffered() >= BackedUp
	c.touch()
}

// Lend is Write for many bytes that will never change. It takes neither memory nor time.
func (c *Conn) Lend(p []byte) {
	c.settle()
	if !c.writeClosed && len(p) > 0 {
		c.lent, c.lentSize, c.backedUp = append(c.lent, p), c.lentSize+len(p), true
		c.touch()
	}
}

func (c *Conn) fill(p []byte) {
	if c.tls != nil {
		c.loop.fill(&c.tls.unsealed, p)
	} else {
		c.loop.fill(&c.out, p)
	}
}

// takeLent moves a turn's worth of what has been lent towards the socket.
func (c *Conn) takeLent() {
	for room := maxSpareSize / 2; room > 0 && len(c.lent) > 0; {
		n := min(room, len(c.lent[0]))
		c.fill(c.lent[0][:n])
		if c.lent[0], c.lentSize, room = c.lent[0][n:], c.lentSize-n, room-n; len(c.lent[0]) == 0 {
			c.lent[0], c.lent = nil, c.lent[1:]
		}
	}
}

// Buffered returns the number of bytes that the socket has yet to take.
func (c *Conn) Buffered() int {
	c.settle()
	n := c.lentSize
	if c.out != nil {
		n += c.out.Len()
	}
	if c.tls != nil && c.tls.unsealed != nil {
		n += c.tls.unsealed.Len()
	}
	return n
}

// Pause stops calls to Receive until Resume, with one exception: if the peer
// hangs up, the input that has already arrived is delivered, and then Closed.
func (c *Conn) Pause() { c.setPaused(true) }

// Resume undoes Pause.
func (c *Conn) Resume() { c.setPaused(false) }

func (c *Conn) setPaused(paused bool) {
	if c.state != open || c.paused == paused {
		return
	}
	c.paused = paused
	c.link.pause(paused)
	if !paused && c.tls != nil {
		c.owe(&c.owedInput)
	}
}

// CloseWrite sends end-of-file after the buffered output. Input goes on.
func (c *Conn) CloseWrite() {
	c.settle()
	c.writeClosed = true
	c.touch()
}

// Close drops further input and flushes the output, for five seconds at most.
// Closed follows when that is over. From its own Receive and with no output, it
// is taken to answer a goodbye, and does not wait for the peer to close too.
func (c *Conn) Close() {
	c.settle()
	if c.state != open {
		return
	}
	c.link.pause(false)
	c.state, c.dismissed = closing, c.receiving && !c.writeClosed && c.Buffered() == 0
	c.CloseWrite()
}

// Abort resets the connection at once. Unsent output is dropped, including
// what the kernel holds.
func (c *Conn) Abort() { c.release(true) }

// InputEnded reports whether the peer has closed or reset the connection.
func (c *Conn) InputEnded() bool { return c.readEnded }

// HungUp reports whether the input has ended with the peer's own close, so that all it sent has arrived. After a reset some may be lost.
func (c *Conn) HungUp() bool { return c.hungUp && !c.foundReset }

// received is called by the driver with bytes from the socket.
func (c *Conn) received(p []byte) {
	c.settle()
	if c.state != open || c.inputVoid {
		return
	}
	intact := true
	if c.tls != nil {
		p, intact = c.tls.open(p)
	}
	if len(p) > 0 {
		c.receiving = true
		c.handler.Receive(p)
		c.receiving = false
	}
	if c.inputVoid = !intact; !intact && c.unfinished() {
		c.readEnded = true
	} else if !intact {
		c.Close()
		c.owe(&c.owedClosed)
	}
}

// ended is called by the driver when no more input can come, and again for as long as the handler is Unfinished.
func (c *Conn) ended() {
	c.settle()
	if c.owedInput || c.paused {
		c.received(nil) // records that crypto/tls read during the handshake
	}
	stays := c.unfinished()
	if c.readEnded = true; stays {
		return
	}
	c.Close()
	c.touch()
	c.owe(&c.owedClosed)
}

// writable is called by the driver when a short send is worth repeating.
func (c *Conn) writable() {
	c.blocked = false
	c.touch()
}

func (c *Conn) touch() {
	if !c.dirty && c.state != released {
		c.dirty = true
		c.loop.dirty = append(c.loop.dirty, c)
	}
}

func (c *Conn) owe(call *bool) {
	*call = true
	c.loop.owed = append(c.loop.owed, c)
}

func (c *Conn) notify() {
	if c.owedInput {
		c.owedInput = false
		if !c.paused {
			c.received(nil)
		}
	}
	if c.owedDrained {
		c.owedDrained = false
		if c.state == open {
			c.backedUp = c.Buffered() > 0 // more was written meanwhile
			if !c.backedUp {
				c.handler.Drained()
			}
		}
	}
	if h := c.handler; c.owedClosed && h != nil {
		c.handler = nil
		h.Closed()
	}
}

// prepare gathers the turn's output, and reports whether it is to be sent. Doing it again changes nothing.
func (c *Conn) prepare() bool {
	if c.state == released {
		return false
	}
	if c.out == nil {
		c.takeLent()
	}
	if c.tls != nil {
		c.tls.seal(c.writeClosed && len(c.lent) == 0)
	}
	return c.out != nil && !c.blocked
}

// hasPlainOutput reports whether all that flush would do is a small send.
func (c *Conn) hasPlainOutput() bool {
	return c.state == open && !c.writeClosed && !c.readEnded && !c.backedUp && len(c.lent) == 0 && c.prepare()
}

// settle ends a send that was made aside. It comes ahead of all that reads or changes the connection's output or state.
func (c *Conn) settle() {
	if c.aside {
		c.aside = false
		c.send()
	}
}

// flush makes this turn's one send, and moves a close along.
func (c *Conn) flush() {
	if c.state == released {
		return
	}
	if c.prepare() {
		c.send()
	}
	if c.out == nil && len(c.lent) > 0 {
		c.loop.Post(c.touch) // the socket would take more, but others have their turn first
		return
	}
	if c.out == nil && c.writeClosed && !c.writeEnded {
		if c.writeEnded = true; !c.readEnded && !c.dismissed { // else the close that follows will do
			c.link.closeWrite()
		}
	}
	if c.state == closing {
		c.finishClose()
	}
}

func (c *Conn) send() {
	n, err := c.link.send(c.out.Bytes())
	if err != nil && c.finisher() != nil && c.finisher().Unfinished() {
		n, err = c.out.Len(), nil // nobody will read it, and the work goes on
	}
	switch {
	case err != nil:
		c.writeClosed, c.writeEnded, c.lent, c.lentSize = true, true, nil, 0
		if c.loop.discard(&c.out); c.readEnded && c.state == open {
			c.ended()
		}
	case n < c.out.Len():
		c.out.Next(n)
		c.blocked, c.backedUp = true, true
	default:
		c.loop.discard(&c.out)
		if c.backedUp && len(c.lent) == 0 {
			c.backedUp = false
			c.owe(&c.owedDrained)
		}
	}
	if c.kept != nil {
		c.kept.sent(c.unsent())
	}
}

// finishClose lingers after the flush until the peer closes too. Closing a
// socket that has unread input resets it, which can destroy our last message.
func (c *Conn) finishClose() {
	switch {
	case c.writeEnded && (c.readEnded || c.dismissed):
		c.release(false)
	case c.writeEnded && !c.owedClosed:
		c.owe(&c.owedClosed)
		c.releaseAfter(c.loop.lingerLimit)
	case c.timer == nil:
		c.releaseAfter(c.loop.flushLimit)
	}
}

func (c *Conn) releaseAfter(d time.Duration) {
	if c.timer != nil {
		c.timer.Stop()
	}
	c.timer = time.AfterFunc(d, func() { c.loop.Post(func() { c.release(!c.writeEnded) }) })
}

func (c *Conn) release(reset bool) {
	c.settle()
	if c.state == released {
		return
	}
	c.state, c.writeClosed = released, true
	if c.timer != nil {
		c.timer.Stop()
	}
	if c.kept != nil {
		c.endKept(reset)
	}
	c.link.close(reset)
	c.loop.discard(&c.out)
	if c.tls != nil {
		c.loop.discard(&c.tls.unsealed)
	}
	delete(c.loop.conns, c)
	c.owe(&c.owedClosed)
}
