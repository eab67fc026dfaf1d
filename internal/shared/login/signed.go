package login

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"holdfast/internal/shared/control"
)

// verifyContext begins what a client signs in TLS 1.3.
var verifyContext = strings.Repeat(" ", 64) + "TLS 1.3, client CertificateVerify\x00"

// algorithms are those with which crypto/tls lets a client sign.
var algorithms = map[tls.SignatureScheme]x509.SignatureAlgorithm{
	tls.PKCS1WithSHA256: x509.SHA256WithRSA, tls.PKCS1WithSHA384: x509.SHA384WithRSA, tls.PKCS1WithSHA512: x509.SHA512WithRSA,
	tls.PSSWithSHA256: x509.SHA256WithRSAPSS, tls.PSSWithSHA384: x509.SHA384WithRSAPSS, tls.PSSWithSHA512: x509.SHA512WithRSAPSS,
	tls.ECDSAWithP256AndSHA256: x509.ECDSAWithSHA256, tls.ECDSAWithP384AndSHA384: x509.ECDSAWithSHA384,
	tls.ECDSAWithP521AndSHA512: x509.ECDSAWithSHA512, tls.Ed25519: x509.PureEd25519,
}

// signed is a client's certificate, with a signature that only the holder of its key can have made.
type signed struct {
	Chain           [][]byte
	Scheme          tls.SignatureScheme
	Text, Signature []byte

	// One of these takes the place of all that, for a client whom an agent vouches for.
	Claim   *Claim `json:",omitempty"`
	Vouched bool   `json:",omitempty"`
}

// newSigned takes the handshake up to the client's CertificateVerify, and the body of that.
func newSigned(state tls.ConnectionState, hash crypto.Hash, transcript, verify []byte) (*signed, error) {
	const headerSize = 4 // the scheme and a length
	if len(verify) < headerSize {
		return nil, errNoSignature
	}
	s := &signed{Scheme: tls.SignatureScheme(binary.BigEndian.Uint16(verify)), Text: transcript, Signature: verify[headerSize:]}
	if state.Version >= tls.VersionTLS13 {
		s.Text = append([]byte(verifyContext), digest(hash, transcript)...)
	}
	for _, cert := range state.PeerCertificates {
		s.Chain = append(s.Chain, cert.Raw)
	}
	return s, nil
}

// keepSignature makes the Credentials of a client that logs in by certificate.
func (l *attempt) keepSignature() error {
	s, err := l.recording.signed(l.secure)
	if err != nil {
		return err
	}
	text, err := json.Marshal(s)
	l.client.Credentials = Credentials{signed: string(text)}
	return err
}

// enterCertificate has an agent note the certificate in the pass. If it will not, the client is refused:
// its credentials would replace those of its role's other sessions, and open no backend.
func (l *attempt) enterCertificate() error {
	c := &l.client
	if !c.Credentials.ByCertificate() || l.Renew == nil || l.IsConsole(c.Database) {
		return nil
	}
	pass, err := l.askAgent(l.Renew, c.Credentials.Proof(c.Role.Pass))
	if errors.Is(err, control.ErrUnproven) {
		refusal := l.failed(codeInvalidAuthorization, "certificate")
		refusal.Detail = "The primary's agent does not accept the certificate."
		refusal.Hint = "The agents must run PostgreSQL themselves, and have its authority in their proxy.tls.client_ca_file."
		return refusal
	} else if err != nil {
		return unreachable(err)
	}
	c.Role.Pass = pass
	return nil
}

// ByCertificate reports whether there is no password behind the credentials, so that only AskCertificate can use them.
func (c Credentials) ByCertificate() bool { return c.signed != "" }

// checkSigned judges the certificate as of the login, and notes it in the pass, since neither its expiry nor a change of authorities ends a session.
func (d *Door) checkSigned(text []byte, p *pass) error {
	var s signed
	if d == nil || json.Unmarshal(text, &s) != nil {
		return control.ErrUnproven
	}
	switch {
	case s.Claim != nil:
		return d.checkClaim(s.Claim, p)
	case s.Vouched && p.Group != "":
		return nil
	}
	chain, err := x509.ParseCertificates(bytes.Join(s.Chain, nil))
	if err != nil || len(chain) == 0 {
		return control.ErrUnproven
	}
	// A key may have signed other things, as a certificate's request. Before TLS 1.3 it signs the handshake whole.
	isHandshake := bytes.HasPrefix(s.Text, []byte(verifyContext)) || bytes.HasPrefix(s.Text, []byte{clientHello}) && bytes.Contains(s.Text, chain[0].Raw)
	if !isHandshake || chain[0].Subject.CommonName != p.User ||
		chain[0].CheckSignature(algorithms[s.Scheme], s.Text, s.Signature) != nil {
		return control.ErrUnproven
	}
	hash := digest(crypto.SHA256, chain[0].Raw)
	if bytes.Equal(p.Certificate, hash) {
		return nil
	}
	roots, err := d.Authorities()
	if err != nil {
		return shut(err.Error())
	}
	options := x509.VerifyOptions{
		Roots: roots, Intermediates: x509.NewCertPool(), CurrentTime: time.Unix(p.Since, 0), KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	for _, cert := range chain[1:] {
		options.Intermediates.AddCert(cert)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return shut("the agent's proxy.tls.client_ca_file does not vouch for the certificate: " + err.Error())
	}
	p.Certificate = hash
	return nil
}
