package pgtest

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/wire"
)

// Direction is the way that a message travels through a Tap.
type Direction string

// The directions. Either counts both as one sequence.
const (
	ToServer Direction = "request"
	ToProxy  Direction = "reply"
	Either   Direction = "message"
)

// Tap relays between proxies and servers, and breaks a connection at a chosen
// message. It declines TLS, so that it can read them. The zero value is ready.
type Tap struct {
	mu        sync.Mutex
	listeners []net.Listener
	tagged    map[string]*Cut
	untagged  *Cut
	requests  *Requests // nil unless they are recorded
	held      atomic.Pointer[hold]
}

// Cut stops one connection once a number of messages have passed. From then on
// nothing more passes in its direction, until the test or the server ends it.
type Cut struct {
	// Tag is a word for the test to put in its SQL or its values. Counting
	// starts with the first write that holds it, on that connection.
	Tag string
	// Fired is closed when the connection has stopped.
	Fired chan struct{}
	// Midway lets half of the next message through as well. Set it before the tag is sent.
	Midway bool

	tap       *Tap
	direction Direction
	after     int
	passed    int
	trail     []string // the last messages that were counted
	disarmed  bool
	link      *link          // the one that stopped
	carriers  map[*link]bool // those that have carried the tag
	carried   []string       // the writes that held it
}

type link struct {
	proxy, server net.Conn

	// These are guarded by the tap's mutex.
	loggedIn  bool
	warming   bool // its last request only plans
	texts     texts
	cut       *Cut
	stopped   Direction
	withheld  []byte // requests that did not pass
	lingering bool   // the server's side outlives the proxy's
}

var tagPattern = regexp.MustCompile(`cut_\d+_`)

// Listen returns a loopback address that leads to target.
func (t *Tap) Listen(target string) (string, error) {
	listener, err := listen(func(conn net.Conn) { t.serve(conn, target) })
	if err != nil {
		return "", err
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.listeners = append(t.listeners, listener)
	return listener.Addr().String(), nil
}

// Close stops listening. Connections end with their peers.
func (t *Tap) Close() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, listener := range t.listeners {
		hangUp(listener)
	}
}

// CutTagged plans a cut of the connection that will carry its Tag.
func (t *Tap) CutTagged(direction Direction, after int) *Cut {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.tagged == nil {
		t.tagged = map[string]*Cut{}
	}
	cut := t.newCut(direction, after)
	cut.Tag = fmt.Sprintf("cut_%d_", len(t.tagged))
	t.tagged[cut.Tag] = cut
	return cut
}

// CutAny plans a cut that counts the messages of every logged-in connection, from now.
func (t *Tap) CutAny(after int) *Cut {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.untagged = t.newCut(Either, after)
	return t.untagged
}

func (t *Tap) newCut(direction Direction, after int) *Cut {
	return &Cut{Fired: make(chan struct{}), tap: t, direction: direction, after: after, carriers: map[*link]bool{}}
}

// Disarm ends the counting. It returns how many messages passed and whether the cut fired.
func (c *Cut) Disarm() (passed int, fired bool) {
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	c.disarmed = true
	return c.passed, c.link != nil
}

// Trail shows where the cut fell: the last messages that passed, and then the first that did not.
// A count alone does not say, since what a backend has seen before decides what is sent to it.
func (c *Cut) Trail() string {
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	return strings.Join(c.trail, "\n")
}

func (c *Cut) note(direction Direction, message []byte) {
	const kept, header = 30, 5
	c.trail = append(c.trail[max(0, len(c.trail)-kept):], fmt.Sprintf("%s %c %.100q", direction, message[0], message[header:]))
}

// Carriers counts the connections on which the tag was sent. A replay adds one.
func (c *Cut) Carriers() int {
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	return len(c.carriers)
}

// Carried shows the last writes that held the tag, and when and where each went.
func (c *Cut) Carried() string {
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	return strings.Join(c.carried, "\n")
}

// settling lets the server act on what has passed before its connection ends.
const settling = 20 * time.Millisecond

// Sever closes both sides of the connection that the cut has stopped.
func (c *Cut) Sever() {
	<-c.Fired
	time.Sleep(settling)
	hangUp(c.link.proxy, c.link.server)
}

// SeverCarriers closes, at once, every connection that has carried the tag.
func (c *Cut) SeverCarriers() {
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	for l := range c.carriers {
		hangUp(l.proxy, l.server)
	}
}

// SeverProxySide closes only the proxy's side, as a broken network would: the
// server goes on waiting. The function returned delivers the withheld requests
// late, and comes back when the server has dealt with them.
func (c *Cut) SeverProxySide() (deliver func()) {
	<-c.Fired
	time.Sleep(settling)
	c.tap.mu.Lock()
	defer c.tap.mu.Unlock()
	l := c.link
	l.lingering = true
	hangUp(l.proxy)
	withheld := bytes.Clone(l.withheld)
	return func() {
		_, _ = l.server.Write(withheld) // it fails if the backend has rightly been ended
		time.Sleep(5 * settling)
		hangUp(l.server)
	}
}

type hold struct {
	text []byte
	over chan struct{}
}

// Hold keeps back the requests that have some text, and whatever follows them on their connections.
func (t *Tap) Hold(text string) (release func()) {
	h := &hold{[]byte(text), make(chan struct{})}
	t.held.Store(h)
	return sync.OnceFunc(func() { close(h.over) })
}

func hangUp(closers ...io.Closer) {
	for _, closer := range closers {
		_ = closer.Close() // closing twice is routine here
	}
}

func (t *Tap) serve(proxy net.Conn, target string) {
	defer hangUp(proxy)
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	l := &link{proxy: proxy, server: server}
	if l.passStartup() != nil {
		hangUp(server)
		return
	}
	go func() {
		t.pump(l, ToServer, proxy, server)
		t.mu.Lock()
		defer t.mu.Unlock()
		if !l.lingering {
			hangUp(server)
		}
	}()
	t.pump(l, ToProxy, server, proxy)
}

// passStartup forwards the first packet that does not ask for TLS.
func (l *link) passStartup() error {
	const sslRequest = 80877103
	for {
		var header [8]byte
		if _, err := io.ReadFull(l.proxy, header[:]); err != nil {
			return err
		}
		if binary.BigEndian.Uint32(header[4:]) != sslRequest {
			packet := io.MultiReader(bytes.NewReader(header[:]), l.proxy)
			_, err := io.CopyN(l.server, packet, int64(binary.BigEndian.Uint32(header[:])))
			return err
		}
		if _, err := l.proxy.Write([]byte{'N'}); err != nil {
			return err
		}
	}
}

// pump moves whole messages, and keeps together those that came in one read.
func (t *Tap) pump(l *link, direction Direction, from, to net.Conn) {
	var pending []byte
	chunk := make([]byte, 64<<10)
	for {
		n, err := from.Read(chunk)
		if err != nil {
			return
		}
		pending = append(pending, chunk[:n]...)
		whole := 0
		for size := wire.Size(pending); size > 0 && whole+size <= len(pending); size = wire.Size(pending[whole:]) {
			whole += size
		}
		if h := t.held.Load(); h != nil && direction == ToServer && bytes.Contains(pending[:whole], h.text) {
			<-h.over
		}
		if passing := t.admit(l, direction, pending[:whole]); passing > 0 {
			_, _ = to.Write(pending[:passing]) // the other pump sees a closed peer
		}
		if whole > 0 {
			pending = append(pending[:0], pending[whole:]...)
		}
	}
}

// onlyPlans reports whether the requests are those with which a proxy warms the successor. They hold clients'
// texts, and so their tags, but belong to no session. One that executed such a text would count like any other.
func onlyPlans(requests []byte) bool {
	const limit, executeAndSync, rollback = "lock_timeout\x00\x00\x00\x041000", "E\x00\x00\x00\x09\x00\x00\x00\x00\x00S", "S\x00\x00\x00\x04Q\x00\x00\x00\x0dROLLBACK\x00"
	requests = bytes.TrimSuffix(requests, []byte("S\x00\x00\x00\x04")) // a new epoch's Sync may come in the same read
	return bytes.Contains(requests, []byte(limit)) && bytes.HasSuffix(requests, []byte(rollback)) && !bytes.Contains(requests, []byte(executeAndSync))
}

// admit returns how many bytes of the messages may pass.
func (t *Tap) admit(l *link, direction Direction, messages []byte) int {
	t.mu.Lock()
	defer t.mu.Unlock()
	if direction == ToServer && len(messages) > 0 {
		l.warming = onlyPlans(messages)
	}
	if l.warming && l.stopped == "" {
		return len(messages)
	}
	if direction == ToServer && t.tagged != nil {
		if cut := t.tagged[string(tagPattern.Find(messages))]; cut != nil {
			cut.carriers[l] = true
			cut.carried = append(cut.carried[max(0, len(cut.carried)-3):],
				fmt.Sprintf("%s, from %s to %s: %.4000q", time.Now().Format(time.StampMilli), l.proxy.RemoteAddr(), l.server.RemoteAddr(), messages))
			l.cut = cut
		}
	}
	if direction == ToServer && l.loggedIn && t.requests != nil {
		t.requests.add(&l.texts, messages)
	}
	cut := l.cut
	if t.untagged != nil && !t.untagged.disarmed {
		cut = t.untagged
	}
	passing := 0
	for passing < len(messages) && l.stopped != direction {
		if l.loggedIn && cut.counts(direction) {
			cut.note(direction, messages[passing:][:wire.Size(messages[passing:])])
			if cut.passed == cut.after {
				if l.stopped = direction; cut.Midway {
					passing += wire.Size(messages[passing:]) / 2
				}
				break
			}
			cut.passed++
		}
		l.loggedIn = l.loggedIn || direction == ToProxy && messages[passing] == wire.ReadyForQuery
		passing += wire.Size(messages[passing:])
	}
	if l.stopped != "" && cut.armed() {
		cut.link = l
		close(cut.Fired)
	}
	if direction == ToServer {
		l.withheld = append(l.withheld, messages[passing:]...)
	}
	return passing
}

func (c *Cut) armed() bool { return c != nil && !c.disarmed && c.link == nil }

func (c *Cut) counts(direction Direction) bool {
	return c.armed() && (c.direction == direction || c.direction == Either)
}
