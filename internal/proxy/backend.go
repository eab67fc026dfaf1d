package proxy

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/control"
	"holdfast/internal/login"
	"holdfast/internal/netloop"
	"holdfast/internal/probe"
	"holdfast/internal/relay"
)

// backendSettings override the defaults of the role and the database.
var backendSettings = []login.Setting{
	{Name: "synchronous_commit", Value: "on"},
	{Name: "idle_session_timeout", Value: "0"},
}

// openBackend logs in to a server as the client.
func (p *Proxy) openBackend(ctx context.Context, node control.Node, who relay.Identity) (net.Conn, relay.Greeting, error) {
	credentials, _ := who.Credentials.(login.Credentials)
	target := login.Target{Addr: node.SQLAddr, Dial: netloop.Dial, TLS: p.backendTLS(node.SQLAddr, credentials)}
	server, err := login.Dial(ctx, target, who.User, who.Database, credentials, backendSettings)
	if errors.Is(err, login.ErrTLS) {
		err = fmt.Errorf("%w; see proxy.backend_tls.mode", err)
	}
	if err != nil {
		return nil, relay.Greeting{}, err
	}
	g := relay.Greeting{PID: server.PID, Parameters: map[string]string{}}
	for _, param := range server.Params {
		g.Parameters[param.Name] = param.Value
	}
	if err := inspect(ctx, server.Conn, &g); err != nil {
		return nil, g, errors.Join(fmt.Errorf("inspecting a new backend: %w", err), server.Conn.Close())
	}
	return server.Conn, g, nil
}

// backendTLS returns nil if the connection is to be plain.
func (p *Proxy) backendTLS(addr string, credentials login.Credentials) *tls.Config {
	s := p.current.Load()
	byCertificate := credentials == login.Credentials{} // the proxy's own then stands in for a password
	if s.backendTLS != nil {
		c := s.backendTLS.Clone()
		if byCertificate {
			c.Certificates = p.identity.ClientTLS().Certificates
		}
		return c
	}
	server, _ := netip.ParseAddrPort(addr) // a name counts as remote
	if mode := s.file.Proxy.BackendTLS.Mode; byCertificate || mode == "cluster" || mode == "auto" && !server.Addr().IsLoopback() {
		return p.identity.ClientTLS()
	}
	return nil
}

// inspect runs probe.Backend. It opens its own block, because a standby refuses
// any query under a default of serializable.
func inspect(ctx context.Context, conn net.Conn, g *relay.Greeting) error {
	keepOpen := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer keepOpen()
	front := pgproto3.NewFrontend(conn, conn)
	for _, text := range []string{"BEGIN ISOLATION LEVEL READ COMMITTED", probe.Backend, "COMMIT"} {
		front.Send(&pgproto3.Parse{Query: text})
		front.Send(&pgproto3.Bind{ResultFormatCodes: []int16{pgproto3.BinaryFormat}})
		front.Send(&pgproto3.Execute{})
	}
	front.Send(&pgproto3.Sync{})
	if err := front.Flush(); err != nil {
		return err
	}
	for {
		msg, err := front.Receive()
		if err != nil {
			return err
		}
		switch m := msg.(type) {
		case *pgproto3.DataRow:
			if len(m.Values) == 2 && len(m.Values[1]) == 8 {
				g.Isolation, g.Started = string(m.Values[0]), int64(binary.BigEndian.Uint64(m.Values[1]))
			}
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			if !keepOpen() {
				return ctx.Err()
			}
			return nil
		}
	}
}
