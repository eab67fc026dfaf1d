// Package netloop drives many connections from one goroutine, so that the code
// above it needs no locks. A client's handshake runs on the loop as a Dialogue.
// A server's runs elsewhere, on a blocking connection from Dial, which the loop then adopts.
//
// On Linux the driver is epoll, and an idle connection holds no buffer and no
// goroutine. Other systems get the same behaviour from goroutines.
package netloop

import (
	"bytes"
	"context"
	"errors"
	"net"
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	readSize      = 64 << 10  // the most that one connection delivers in a turn
	maxSpareSize  = 512 << 10 // a larger buffer is not kept among the spare ones
	maxSpareTotal = 16 << 20
	// One larger buffer is kept, for large writes only. A result that goes out in large pieces would otherwise
	// leave its whole size as garbage, faster than the collector of a busy host clears it.
	maxLargeSpare = 8 << 20
)

// ErrStopped is returned by Adopt once Run is ending.
var ErrStopped = errors.New("the event loop has stopped")

// driver is the part of a Loop that depends on the operating system.
type driver interface {
	// attach takes over s, and closes it on failure.
	attach(c *Conn, s *socket) (link, error)
	// listen starts a dialogue on each connection of ln, until stop, which follows ln.Close.
	listen(ln *listener, service Service) (stop func(), err error)
	// wait sleeps at most d, then calls received, ended and writable on the
	// connections that are ready. It may return early.
	wait(d time.Duration) error
	// sendAside may begin the sends of some of the connections, which it appends to taken. The next send on each of their links tells how that went.
	sendAside(conns, taken []*Conn) []*Conn
	// hurry has the next wait put no input off.
	hurry()
	// wake ends the current or next wait. Any goroutine may call it before close.
	wake()
	close()
}

// link is a driver's side of one connection. Its methods never block.
type link interface {
	// send returns how much of p has left. If that is not all of it, and there
	// is no error, the driver calls writable when it is worth trying again.
	send(p []byte) (int, error)
	// pause stops or restarts input. A link whose peer has hung up, or whose
	// send has failed, delivers what it has and ends even while paused.
	pause(paused bool)
	tune(keepalive net.KeepAliveConfig, unacknowledged time.Duration)
	closeWrite()
	close(reset bool)
}

// Loop owns a set of connections. Only Post, PostAfterInput and Serve may be called from other goroutines.
type Loop struct {
	driver driver
	conns  map[*Conn]struct{}
	dirty  []*Conn // have output to try, or a close to finish
	aside  []*Conn // had their last output sent by another thread
	owed   []*Conn // are owed a call to their handler

	listeners  map[*listener]func() // each with the driver's way to stop
	coroutines []*coroutine         // spare ones
	ended      chan struct{}        // closed when Run returns

	spare      []*bytes.Buffer
	spareTotal int
	largeSpare *bytes.Buffer
	plain      []byte // decrypted input, lent to handlers

	keeping
	busy busyMeter

	flushLimit, lingerLimit time.Duration

	mu       sync.Mutex
	posted   []func()
	sleeping bool // and nobody has woken it yet
	stopped  bool // written on the loop only
	running  []func()
}

// New returns a Loop with the best driver for this system. Run releases it.
func New() (*Loop, error) { return newLoop(newNativeDriver) }

func newLoop(newDriver func(*Loop) (driver, error)) (*Loop, error) {
	l := &Loop{
		conns: map[*Conn]struct{}{}, listeners: map[*listener]func(){}, ended: make(chan struct{}),
		flushLimit: 5 * time.Second, lingerLimit: time.Second,
	}
	var err error
	if l.driver, err = newDriver(l); err != nil {
		return nil, err
	}
	return l, nil
}

// Run serves until ctx ends, then closes every connection and returns nil.
//
// Each turn reads once from every ready server and from some of the ready clients, runs the posted functions,
// calls turn, and writes once to every connection that has output. turn returns
// the longest the loop may then sleep; zero or less means not at all.
func (l *Loop) Run(ctx context.Context, turn func() time.Duration) error {
	defer l.stop()
	done := false
	defer context.AfterFunc(ctx, func() { l.Post(func() { done = true }) })()
	for sleep, turns := time.Duration(0), 0; !done; turns++ {
		if turns%32 == 0 {
			keepSecondProcessor()
		}
		if err := l.wait(sleep); err != nil {
			return err
		}
		l.runPosted()
		l.notify()
		sleep = turn()
		l.flush()
	}
	return nil
}

// keepSecondProcessor matters on one core. With one P, the loop keeps it through
// its short system calls, and other goroutines wait milliseconds for the runtime
// to take it away. The runtime lowers the count whenever the process is pinned.
func keepSecondProcessor() {
	if runtime.GOMAXPROCS(0) < 2 {
		runtime.GOMAXPROCS(2)
	}
}

// Post has the loop call f, after those posted earlier. It never blocks. Once
// Run has returned, f is dropped.
func (l *Loop) Post(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		return
	}
	l.posted = append(l.posted, f)
	if l.sleeping {
		l.sleeping = false
		l.driver.wake()
	}
}

// PostAfterInput is Post for a function that must not overtake any input which the loop has found by now.
func (l *Loop) PostAfterInput(f func()) {
	l.Post(func() {
		l.driver.hurry()
		l.Post(f)
	})
}

// Adopt takes over a connection from Listen or Dial, or a *tls.Conn over one
// whose handshake is complete. The caller must not use it again, not even to
// close it; on failure Adopt closes it. h is not called before Adopt returns.
func (l *Loop) Adopt(nc net.Conn, h Handler) (*Conn, error) {
	s, secure, err := unwrap(nc)
	if err != nil {
		return nil, err
	}
	if l.stopped {
		_ = s.Close()
		return nil, ErrStopped
	}
	c := &Conn{loop: l, handler: h}
	if c.link, err = l.driver.attach(c, s); err != nil {
		return nil, err
	}
	l.conns[c] = struct{}{}
	if secure != nil {
		c.secureWith(s, secure)
	}
	return c, nil
}

func (l *Loop) wait(sleep time.Duration) error {
	l.mu.Lock()
	if len(l.posted) > 0 || len(l.owed) > 0 || len(l.aside) > 0 {
		sleep = 0
	}
	l.sleeping = sleep > 0
	l.mu.Unlock()
	return l.driver.wait(sleep)
}

// awake spares those who post during the rest of the turn's input the waking of the loop.
func (l *Loop) awake() {
	l.mu.Lock()
	l.sleeping = false
	l.mu.Unlock()
}

func (l *Loop) runPosted() {
	l.mu.Lock()
	l.sleeping = false
	l.running, l.posted = l.posted, l.running[:0]
	l.mu.Unlock()
	for _, f := range l.running {
		f()
	}
	clear(l.running)
}

// notify makes the handler calls that were put off, and any that those cause.
func (l *Loop) notify() {
	for i := 0; i < len(l.owed); i++ {
		l.owed[i].notify()
	}
	clear(l.owed)
	l.owed = l.owed[:0]
}

// flush writes every checkpoint before any socket, so that whatever leaves the process is known to its successor.
func (l *Loop) flush() {
	for _, c := range slices.Backward(l.aside) { // the courier begins at the other end
		c.settle()
	}
	clear(l.aside)
	l.aside = l.aside[:0]
	if l.arena != nil {
		l.checkpoint()
		defer l.arena.EndTurn()
	}
	l.aside = l.driver.sendAside(l.dirty, l.aside)
	for _, c := range l.aside {
		c.aside = true
	}
	for _, c := range l.dirty {
		if !c.aside {
			c.flush()
		}
		c.dirty = false
	}
	clear(l.dirty)
	l.dirty = l.dirty[:0]
}

func (l *Loop) stop() {
	l.mu.Lock()
	l.stopped = true
	l.mu.Unlock()
	l.runPosted()
	for ln := range l.listeners {
		l.stopListening(ln)
	}
	l.flush()
	for c := range l.conns {
		c.release(false)
	}
	l.notify()
	for _, co := range l.coroutines {
		co.stop()
	}
	l.driver.close()
	close(l.ended)
}

// fill appends p to *b, which it takes from the spare buffers if nil.
func (l *Loop) fill(b **bytes.Buffer, p []byte) {
	if *b == nil {
		if len(p) > maxSpareSize && l.largeSpare != nil {
			*b, l.largeSpare = l.largeSpare, nil
		} else if last := len(l.spare) - 1; last >= 0 {
			*b, l.spare[last], l.spare = l.spare[last], nil, l.spare[:last]
			l.spareTotal -= (*b).Cap()
		} else {
			*b = new(bytes.Buffer)
		}
	}
	(*b).Write(p)
}

// discard empties *b, keeps it for reuse if there is room, and sets it to nil.
func (l *Loop) discard(b **bytes.Buffer) {
	if *b == nil {
		return
	}
	if size := (*b).Cap(); size <= maxSpareSize && l.spareTotal+size <= maxSpareTotal {
		(*b).Reset()
		l.spare = append(l.spare, *b)
		l.spareTotal += size
	} else if size > maxSpareSize && size <= maxLargeSpare {
		(*b).Reset()
		l.largeSpare = *b
	}
	*b = nil
}

// Flushing reports whether a connection that is closed for writing has output left to send.
func (l *Loop) Flushing() bool {
	for c := range l.conns {
		if c.writeClosed && !c.writeEnded {
			return true
		}
	}
	return false
}
