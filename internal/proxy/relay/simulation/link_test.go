package simulation

import (
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

const (
	// socketRoom is what a kernel takes of the output that its peer has not read.
	socketRoom = 512
	// mostBuffered is what the relay may heap on a connection: its own high water, and a held portion.
	mostBuffered = 3 << 19
)

// link is a connection between a relay and a peer, which is a client or a server.
type link struct {
	w          *world
	handler    netloop.Handler
	transcript *seeded.Transcript

	out, in  []byte // to the peer, and to the relay
	scale    int    // overstates Buffered, so that little traffic meets back-pressure
	backedUp bool
	stallsTo time.Duration // until when the peer reads nothing

	paused  bool
	eof     bool // the peer gets nothing after out
	dropped bool // the relay has closed it
	hungUp  bool // the relay gets nothing after in
	over    bool // and has been told so
}

func (w *world) newLink(kind string, handler netloop.Handler) *link {
	return &link{w: w, handler: handler, transcript: w.Record(kind), scale: w.pick(1, w.pressure)}
}

func (l *link) Write(p []byte) {
	if l.transcript.Add(l.w.now, p); l.eof {
		return
	}
	if l.out = append(l.out, p...); len(l.out) > mostBuffered {
		l.w.failf("%d bytes wait for %s", len(l.out), l.transcript.Name)
	}
	l.backedUp = l.backedUp || l.Buffered() > netloop.BackedUp
}

func (l *link) Lend(p []byte) { l.Write(p) }
func (l *link) Resume()       { l.paused = false }
func (l *link) CloseWrite()   { l.eof = true }
func (l *link) Close()        { l.eof, l.dropped, l.in = true, true, nil }

// Buffered leaves out a message that is not whole yet, of which the peer would have read the start.
func (l *link) Buffered() int {
	if wire.Size(l.out) > len(l.out) {
		return 0
	}
	return max(0, len(l.out)-socketRoom) * l.scale
}

func (l *link) Pause() {
	l.w.seen["paused a "+l.transcript.Name[:6]]++
	l.paused = true
}

func (l *link) Abort() {
	l.Close()
	l.out = l.out[:min(len(l.out), socketRoom)]
}

func (l *link) stalled() bool { return l.w.now < l.stallsTo }

// ready reports whether the peer can read a whole message.
func (l *link) ready() bool {
	n := wire.Size(l.out)
	return n > 0 && n <= len(l.out) && !l.stalled()
}

// ended reports whether it never will again.
func (l *link) ended() bool { return l.eof && !l.stalled() && !l.ready() }

func (l *link) next() []byte {
	n := wire.Size(l.out)
	msg := l.out[:n:n]
	l.out = l.out[n:]
	return msg
}

func (l *link) send(p []byte) {
	if !l.hungUp && !l.dropped {
		l.in = append(l.in, p...)
	}
}

// cut breaks the connection, at any byte in each direction.
func (l *link) cut() {
	l.out, l.in = l.out[:l.w.IntN(len(l.out)+1)], l.in[:l.w.IntN(len(l.in)+1)]
	l.eof, l.hungUp = true, true
}

// carry is the event loop's part. It reports whether the relay was given input.
func (l *link) carry() (received bool) {
	const readSize = 64 << 10
	w := l.w
	if l.backedUp && !l.over && !l.dropped && l.Buffered() == 0 && w.happens() {
		w.seen["drained a "+l.transcript.Name[:6]]++
		l.backedUp = false
		l.handler.Drained()
	}
	if n := min(len(l.in), readSize); n > 0 && !l.paused && w.happens() {
		if !w.happens() {
			n = 1 + w.IntN(n)
		}
		part := l.in[:n:n]
		l.in, received = l.in[n:], true
		l.handler.Receive(part)
		clear(part) // it was only lent
	}
	if !l.over && (l.dropped || l.hungUp && len(l.in) == 0 && !l.paused) && w.happens() {
		l.over, l.eof = true, true
		l.handler.Closed()
	}
	return received
}
