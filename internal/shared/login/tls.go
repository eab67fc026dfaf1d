package login

import (
	"crypto"
	_ "crypto/sha512" // for crypto.SHA384 and crypto.SHA512
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"

	"holdfast/internal/shared/tlsrecord"
)

const (
	tlsHandshakeRecord = 0x16
	alpn               = "postgresql"
)

// serverTLS adapts base to the protocol, and returns its channel binding too.
func serverTLS(base *tls.Config) (*tls.Config, []byte) {
	c := base.Clone()
	c.NextProtos = []string{alpn}
	c.MinVersion = max(c.MinVersion, tls.VersionTLS12)
	c.DynamicRecordSizingDisabled = true
	if c.ClientCAs != nil && c.ClientAuth == tls.NoClientCert {
		c.ClientAuth = tls.VerifyClientCertIfGiven
	}
	if len(c.Certificates) != 1 {
		return c, nil
	}
	leaf, err := x509.ParseCertificate(c.Certificates[0].Certificate[0])
	if err != nil {
		return c, nil
	}
	return c, channelBinding(leaf)
}

// channelBinding is RFC 5929's tls-server-end-point, or nil for a signature
// algorithm for which it is undefined.
func channelBinding(cert *x509.Certificate) []byte {
	var algorithm crypto.Hash
	switch cert.SignatureAlgorithm {
	case x509.MD5WithRSA, x509.SHA1WithRSA, x509.ECDSAWithSHA1, x509.SHA256WithRSA, x509.SHA256WithRSAPSS, x509.ECDSAWithSHA256:
		algorithm = crypto.SHA256
	case x509.SHA384WithRSA, x509.SHA384WithRSAPSS, x509.ECDSAWithSHA384:
		algorithm = crypto.SHA384
	case x509.SHA512WithRSA, x509.SHA512WithRSAPSS, x509.ECDSAWithSHA512:
		algorithm = crypto.SHA512
	default:
		return nil
	}
	h := algorithm.New()
	h.Write(cert.Raw)
	return h.Sum(nil)
}

// answerSSLRequest has read nothing past the request, so plain text sent ahead
// of the handshake breaks the handshake and is never taken for encrypted input.
func (l *attempt) answerSSLRequest() error {
	if l.TLS == nil {
		_, err := l.conn.Write([]byte{'N'})
		return err
	}
	if _, err := l.conn.Write([]byte{'S'}); err != nil {
		return err
	}
	var start [1]byte // there is nothing to compute before it comes
	if _, err := io.ReadFull(l.conn, start[:]); err != nil {
		return fmt.Errorf("TLS handshake: %v", err) //nolint:errorlint // a client that expects TLS can be told nothing
	}
	return l.handshake(start[:])
}

// directTLS serves a client that began with a handshake, of which start has been read.
func (l *attempt) directTLS(start []byte) error {
	if l.TLS == nil {
		return errors.New("the client began with TLS, which is not configured")
	}
	if err := l.handshake(start); err != nil {
		return err
	}
	if l.secure.NegotiatedProtocol != alpn {
		return fatal(codeProtocolViolation, "received direct SSL connection request without ALPN protocol negotiation extension")
	}
	return nil
}

func (l *attempt) handshake(unread []byte) error {
	l.transport.unread, l.transport.anonymous = unread, l.TLS.ClientAuth == tls.NoClientCert
	if !l.transport.anonymous && slices.ContainsFunc(l.Rules, func(r Rule) bool { return r.method == methodCert }) {
		l.recording = new(recording)
		l.transport.recording = l.recording
		defer func() { l.transport.recording = nil }()
	}
	var conn net.Conn
	var err error
	if l.compute(func() { conn, l.secure, err = tlsrecord.Accept(l.transport, l.TLS) }); err != nil {
		l.garbled = true
		return fmt.Errorf("TLS handshake: %w", err)
	}
	l.conn, l.client.TLS = conn, &l.secure.ConnectionState
	return nil
}
