package minidb

import (
	"bufio"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/rpc"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

// A client that logs in with serviceParameter gets, after one ReadyForQuery,
// the named service instead of a session.
const (
	serviceParameter = "holdfast.service"
	serviceAdmin     = "admin/2"  // net/rpc calls on Admin; a new number has the agent replace a server that is running
	serviceStream    = "stream/1" // the log, in return for acknowledgements
	serviceClone     = "clone/1"  // the Identity, then a dump of the store
)

// Peer is a server, and the role with which to log in to it.
type Peer struct {
	Addr, User, Password, Database string
	// CertFile and KeyFile hold the certificate that the server must present.
	// If they are empty, the connection is not encrypted.
	CertFile, KeyFile string
}

// ServerTLS makes the TLS configuration of a server that has the cluster's certificate.
func ServerTLS(certFile, keyFile string) (*tls.Config, error) {
	certificate, err := tls.LoadX509KeyPair(certFile, keyFile)
	if err != nil {
		return nil, err
	}
	return &tls.Config{Certificates: []tls.Certificate{certificate}}, nil
}

func (p Peer) dial(ctx context.Context, service string) (net.Conn, error) {
	const patience = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	target := login.Target{Addr: p.Addr}
	if p.CertFile != "" {
		own, err := ServerTLS(p.CertFile, p.KeyFile)
		if err != nil {
			return nil, err
		}
		target.TLS = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: control.ServerName}
		target.TLS.RootCAs.AddCert(own.Certificates[0].Leaf)
	}
	server, err := login.Dial(ctx, target, p.User, p.Database, login.Password(p.Password), []login.Setting{{Name: serviceParameter, Value: service}})
	if err != nil {
		return nil, err
	}
	// The server waits for this byte, so that nothing of the service is read as part of the login.
	if _, err := server.Conn.Write([]byte{0}); err != nil {
		server.Conn.Close()
		return nil, err
	}
	return server.Conn, nil
}

func (s *server) serveService(conn net.Conn, service string) {
	var run func(net.Conn) error
	switch primary := s.store.Writable(); {
	case service == serviceAdmin:
		run = s.serveAdmin
	case service == serviceStream && primary:
		run = s.serveStream
	case service == serviceClone && primary:
		run = s.serveClone
	default:
		refuse(conn, "57P03", "this server is not a primary, or has no service "+service)
		return
	}
	_, err := conn.Write(wire.AppendReady(nil, wire.Idle))
	if err == nil {
		_, err = io.ReadFull(conn, make([]byte, 1))
	}
	if err == nil {
		err = run(conn)
	}
	if err != nil && s.ctx.Err() == nil {
		slog.Info("a service ended", "service", service, "peer", conn.RemoteAddr(), "error", err)
	}
}

func (s *server) serveAdmin(conn net.Conn) error {
	server := rpc.NewServer()
	err := server.Register(&Admin{s})
	if err == nil {
		server.ServeConn(conn)
	}
	return err
}

func (s *server) serveClone(conn net.Conn) error {
	if err := json.NewEncoder(conn).Encode(s.identity); err != nil {
		return err
	}
	_, err := s.store.Dump(conn)
	return err
}

// readJSON reads one line of JSON, and nothing beyond it.
func readJSON(in *bufio.Reader, into any) error {
	line, err := in.ReadBytes('\n')
	if err != nil {
		return err
	}
	return json.Unmarshal(line, into)
}
