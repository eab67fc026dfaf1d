package control

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"time"
)

const (
	// ServerName is the only name in the cluster's certificate. Clients verify
	// it in place of the host they dialled.
	ServerName = "holdfast"
	// MinSecretLength is the length of the shortest secret that is accepted.
	// Anyone who can connect sees the public key and can test guesses offline.
	MinSecretLength = 16
)

// Identity is the key and self-signed certificate that every holder of the
// cluster's secret derives alike, so there are no certificates to issue or renew.
// Agents, servers and operators have it. Proxies have a Credential.
type Identity struct {
	secret  []byte
	cert    tls.Certificate
	proxies *Credential
}

// NewIdentity derives the identity of the cluster that has this secret.
func NewIdentity(secret string) (*Identity, error) {
	if IsCredential(secret) {
		return nil, ErrNotForProxies
	}
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the cluster secret must have at least %d characters; 'openssl rand -hex 32' makes a good one", MinSecretLength)
	}
	id := &Identity{secret: []byte(secret)}
	// PostgreSQL serves this certificate too, and its channel binding cannot use Ed25519.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), derive(id.secret, "tls identity"))
	if err != nil {
		return nil, fmt.Errorf("this cluster secret gives no usable key; choose another: %w", err)
	}
	template := everlasting(ServerName)
	template.DNSNames, template.IsCA = []string{ServerName}, true
	template.KeyUsage = x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if id.cert, err = selfSign(template, key); err != nil {
		return nil, fmt.Errorf("make the cluster certificate: %w", err)
	}
	if id.proxies, err = newCredential(derive(id.secret, "proxy credential"), id.cert.Leaf); err != nil {
		return nil, fmt.Errorf("make the proxies' credential: %w", err)
	}
	return id, nil
}

// everlasting begins a certificate that is valid whatever the clock says.
func everlasting(name string) *x509.Certificate {
	return &x509.Certificate{
		SerialNumber: big.NewInt(1), Subject: pkix.Name{CommonName: name}, BasicConstraintsValid: true,
		NotBefore: time.Unix(0, 0), NotAfter: time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

func selfSign(template *x509.Certificate, key *ecdsa.PrivateKey) (tls.Certificate, error) {
	// Without a source of randomness the signature is the same everywhere.
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, err
	}
	leaf, err := x509.ParseCertificate(der)
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}, err
}

func poolOf(certs ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, cert := range certs {
		pool.AddCert(cert)
	}
	return pool
}

func derive(secret []byte, purpose string) []byte {
	key, err := hkdf.Key(sha256.New, secret, []byte("holdfast 1"), purpose, sha256.Size)
	if err != nil {
		panic(err) // only an impossible length fails
	}
	return key
}

// Proxies returns the credential of the cluster's proxies.
func (id *Identity) Proxies() *Credential { return id.proxies }

// Password derives a password for one purpose, such as a database role of the
// agents. It reveals nothing of the secret or of other purposes.
func (id *Identity) Password(purpose string) string {
	return hex.EncodeToString(derive(id.secret, "password "+purpose))
}

// ServerTLS returns a new configuration that admits holders of the secret and proxies.
// Server.Guard tells them apart.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{id.cert},
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              poolOf(id.cert.Leaf, id.proxies.cert.Leaf),
		SessionTicketsDisabled: true,
		NextProtos:             []string{"h2", "http/1.1"},
	}
}

// ClientTLS returns a new configuration that talks only to holders of the secret.
func (id *Identity) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.cert},
		RootCAs:      poolOf(id.cert.Leaf),
		ServerName:   ServerName,
	}
}

// WriteFiles stores the identity in dir as PEM, for libraries that want files.
// The certificate is its own authority.
func (id *Identity) WriteFiles(dir string) (certFile, keyFile string, err error) {
	key, err := x509.MarshalPKCS8PrivateKey(id.cert.PrivateKey)
	if err != nil {
		return "", "", err
	}
	certFile, keyFile = filepath.Join(dir, "cluster.crt"), filepath.Join(dir, "cluster.key")
	return certFile, keyFile, errors.Join(
		os.WriteFile(certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: id.cert.Leaf.Raw}), 0o600),
		os.WriteFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
}

// IsPeer reports whether the other end of a connection has shown that it holds the secret.
func (id *Identity) IsPeer(conn *tls.ConnectionState) bool {
	return conn != nil && len(conn.PeerCertificates) > 0 && conn.PeerCertificates[0].Equal(id.cert.Leaf)
}
