package netloop

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"holdfast/internal/shared/rawio"
	"holdfast/internal/shared/retransmit"
	"holdfast/internal/shared/tlsrecord"
)

// A silent client is dropped after 30 s, since it may hold locks, and a silent server after 5 s.
// TCP retransmits at about 6 s and then 13 s, so a connection that outlived a
// longer cut could keep a statement waiting past the proxy's hold.
var (
	clientKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 5 * time.Second, Count: 3}
	serverKeepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Second, Interval: time.Second, Count: 3}
)

// Keepalive is a client's own choice. Each zero stands for the default.
type Keepalive = struct {
	Idle, Interval time.Duration
	Count          int
	Unacknowledged time.Duration // the longest that output may be; only on Linux
}

// Tune changes when a silent client is dropped. Like a server, it ignores what the socket refuses.
func (c *Conn) Tune(k Keepalive) {
	if c.state == open {
		c.link.tune(net.KeepAliveConfig{
			Enable: true, Idle: cmp.Or(k.Idle, clientKeepAlive.Idle), Interval: cmp.Or(k.Interval, clientKeepAlive.Interval),
			Count: cmp.Or(k.Count, clientKeepAlive.Count),
		}, k.Unacknowledged)
	}
}

// socket is a blocking connection that a Loop can adopt, or a Dialogue. A tls.Conn cannot be
// given another transport, so it is built on this wrapper, whose Conn can change.
type socket struct {
	net.Conn
	dialled bool
}

// Dial opens a connection that a Loop can adopt. The loop ends it if the
// server's host stops acknowledging for 5 seconds.
func Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	return Source{}.Dial(ctx, network, addr)
}

// Source is where connections come from. The zero value leaves that to the system.
type Source struct{ Addr net.Addr }

// Dial is the package's Dial, from there.
func (from Source) Dial(ctx context.Context, network, addr string) (net.Conn, error) {
	dialer := net.Dialer{LocalAddr: from.Addr, KeepAliveConfig: serverKeepAlive, Control: retransmit.Control}
	c, err := dialer.DialContext(ctx, network, addr)
	if err != nil {
		return nil, err
	}
	s := &socket{Conn: c, dialled: true}
	Reached(ctx, s)
	return s, nil
}

type reachedKey struct{}

// WithReached has Dial report the round trip of each handshake.
func WithReached(ctx context.Context, reached func(trip time.Duration)) context.Context {
	return context.WithValue(ctx, reachedKey{}, reached)
}

// Reached reports that of a connection which Dial has opened, perhaps for another context.
func Reached(ctx context.Context, c net.Conn) {
	reached, wanted := ctx.Value(reachedKey{}).(func(time.Duration))
	if s, is := c.(*socket); is && wanted {
		reached(rawio.RoundTrip(s.Conn))
	}
}

// unwrap finds the socket in nc, and closes nc if there is none. If nc is TLS, it
// is returned as secure, and the search goes through wrappers that have a NetConn method.
func unwrap(nc net.Conn) (_ *socket, secure net.Conn, _ error) {
	type wrapper interface{ NetConn() net.Conn }
	switch nc.(type) {
	case *tls.Conn, *tlsrecord.Conn:
		secure = nc
		for w, ok := nc.(wrapper); ok; w, ok = nc.(wrapper) {
			nc = w.NetConn()
		}
	}
	s, ok := nc.(*socket)
	if !ok {
		_ = nc.Close()
		return nil, nil, fmt.Errorf("cannot adopt a %T: it did not come from Listen or Dial", nc)
	}
	return s, secure, nil
}
