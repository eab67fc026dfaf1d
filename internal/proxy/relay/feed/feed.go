// Package feed keeps the connection on which the primary's agent publishes the frontier. It dials, replaces
// a connection that is silent, and parses the answers. Package route knows what they mean.
package feed

import (
	"log/slog"
	"time"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/shared/control"
)

const (
	Retry   = 10 * time.Millisecond // between two dials
	silence = time.Second           // after which the connection is replaced
)

// Host is the relay, as the feed needs it.
type Host interface {
	Now() time.Duration
	// Arrived says that input has come, and returns the time.
	Arrived() time.Duration
	// DialFrontier calls the connection's Connected or Closed later.
	DialFrontier(*Conn)
	// Answered takes an answer, which it may change and must not keep.
	Answered(*control.Frontier)
	// Dropped says that the open requests will get no answer.
	Dropped()
}

// Feed has at most one connection that counts.
type Feed struct {
	host    Host
	log     *slog.Logger
	conn    *Conn
	redial  time.Duration // when it may be dialled again
	request []byte
}

// New returns a feed that is not connected.
func New(host Host, log *slog.Logger) Feed { return Feed{host: host, log: log} }

// Tend dials if that is due and there is a primary to dial. It reports whether requests can be sent.
func (f *Feed) Tend(now time.Duration, hasPrimary bool) bool {
	if c := f.conn; c != nil && c.link != nil && now-c.heard > silence {
		f.Drop()
	}
	if f.conn == nil && hasPrimary && now >= f.redial {
		f.conn = &Conn{feed: f}
		f.host.DialFrontier(f.conn)
	}
	return f.conn != nil && f.conn.link != nil
}

// Send asks for the frontier.
func (f *Feed) Send(request control.FrontierRequest) {
	f.request = control.AppendFrontierRequest(f.request[:0], request)
	f.conn.link.Write(f.request)
}

// Drop gives the connection up. The next may be dialled at once.
func (f *Feed) Drop() {
	if f.conn != nil && f.conn.link != nil {
		f.conn.link.Abort()
	}
	f.conn, f.redial = nil, 0
	f.host.Dropped()
}

// Conn is one connection to the primary's agent.
type Conn struct {
	feed   *Feed
	link   outbox.Link
	in     []byte
	answer control.Frontier
	heard  time.Duration
}

// Connected hands it its link.
func (c *Conn) Connected(link outbox.Link) {
	if c.feed.conn != c {
		link.Abort()
		return
	}
	c.link, c.heard = link, c.feed.host.Now()
}

// Receive takes input.
func (c *Conn) Receive(p []byte) {
	f := c.feed
	c.in, c.heard = append(c.in, p...), f.host.Arrived()
	for f.conn == c {
		n, err := control.ParseFrontier(c.in, &c.answer)
		if err != nil {
			f.log.Warn("bad frontier", "error", err)
			f.Drop()
		}
		if n == 0 {
			return
		}
		c.in = c.in[:copy(c.in, c.in[n:])]
		f.host.Answered(&c.answer)
	}
}

// Drained does nothing: requests are tiny and few.
func (c *Conn) Drained() {}

// Closed says that the connection has ended, or could not be made.
func (c *Conn) Closed() {
	if f := c.feed; f.conn == c {
		f.Drop()
		f.redial = f.host.Now() + Retry
	}
}
