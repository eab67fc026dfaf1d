package control

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"holdfast/internal/shared/httpjson"
)

// DialFunc opens the connection that a stream runs over.
type DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error)

// OpenStream dials an agent and upgrades the connection. It reads nothing past
// the agent's consent.
func OpenStream(ctx context.Context, dial DialFunc, cfg *tls.Config, addr, target string) (_ *tls.Conn, err error) {
	ctx, cancel := context.WithTimeout(ctx, SilenceLimit)
	defer cancel()
	raw, err := dial(ctx, "tcp", addr)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(raw, cfg)
	stop := context.AfterFunc(ctx, func() { raw.Close() })
	defer func() {
		if !stop() {
			err = ctx.Err()
		}
		if err != nil {
			raw.Close()
		}
	}()
	const request = "GET %s%s HTTP/1.1\r\nHost: %s\r\nConnection: Upgrade\r\nUpgrade: holdfast\r\n\r\n"
	if _, err := fmt.Fprintf(conn, request, VersionPath, target, ServerName); err != nil {
		return nil, Explain(err)
	}
	// The agent says nothing more until it is spoken to, so the buffer ends up empty.
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		return nil, Explain(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusSwitchingProtocols {
		return nil, Explain(httpjson.RefusalOf(response))
	}
	return conn, nil
}

// AcceptStream is the agent's side of OpenStream.
func AcceptStream(w http.ResponseWriter) (net.Conn, error) {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Time{})
	if _, err := io.WriteString(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: holdfast\r\n\r\n"); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}

// HangUp closes a stream without TLS's farewell, which can block.
func HangUp(conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok {
		conn = secure.NetConn()
	}
	conn.Close()
}

// AcceptStreamUntil is AcceptStream for a connection that is hung up by end, or once ctx is over.
func AcceptStreamUntil(ctx context.Context, w http.ResponseWriter) (conn net.Conn, end func(), err error) {
	if conn, err = AcceptStream(w); err != nil {
		return nil, nil, err
	}
	stop := context.AfterFunc(ctx, func() { HangUp(conn) })
	return conn, func() { stop(); HangUp(conn) }, nil
}
