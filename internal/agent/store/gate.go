package store

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"holdfast/internal/shared/httplimit"
	"holdfast/internal/shared/rawio"
)

// etcd takes any number of connections that have shown no certificate, with the agent's descriptors.
// So it listens where no other host can reach it, behind ports that keep only the newest strangers.

const (
	maxStrangers     = 64
	handshakeTimeout = 10 * time.Second
)

// innerAddr is not a Unix socket, since etcd would take peers there without a certificate.
const innerAddr = "127.0.0.1:0"

// gate passes the connections to one port on to etcd.
type gate struct {
	net.Listener
	server, client *tls.Config
	note           func(net.Conn, http.ConnState)
}

func newGate(ctx context.Context, addr string, info transport.TLSInfo) (*gate, error) {
	server, serverErr := info.ServerConfig()
	client, clientErr := info.ClientConfig()
	if err := errors.Join(serverErr, clientErr); err != nil {
		return nil, err
	}
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", addr)
	return &gate{rawio.Listener(listener), server, client, httplimit.Newest(maxStrangers, http.StateNew)}, err
}

// serve returns once the gate is closed, and ends its connections.
func (g *gate) serve(inner net.Addr) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	for {
		switch conn, err := g.Accept(); {
		case err == nil:
			g.note(conn, http.StateNew)
			go g.pass(ctx, conn, inner)
		case errors.Is(err, net.ErrClosed):
			return
		default: // out of descriptors
			time.Sleep(tendInterval)
		}
	}
}

func (g *gate) pass(ctx context.Context, conn net.Conn, to net.Addr) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	greeting, cancel := context.WithTimeout(ctx, handshakeTimeout)
	defer cancel()
	outer := tls.Server(conn, g.server)
	err := outer.HandshakeContext(greeting)
	if g.note(conn, http.StateActive); err != nil {
		return
	}
	dialer := tls.Dialer{Config: g.client.Clone()}
	if protocol := outer.ConnectionState().NegotiatedProtocol; protocol != "" {
		dialer.Config.NextProtos = []string{protocol}
	}
	inner, err := dialer.DialContext(greeting, to.Network(), to.String())
	if err != nil {
		return
	}
	defer inner.Close()
	go func() {
		_, _ = io.Copy(inner, outer) // either end sees the other's close
		inner.Close()
	}()
	_, _ = io.Copy(outer, inner) // likewise
}
