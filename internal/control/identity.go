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
// cluster's secret derives alike. Both ends of a connection present it and
// accept no other, so there are no certificates to issue or renew.
type Identity struct {
	secret string
	cert   tls.Certificate
	pool   *x509.CertPool
}

// NewIdentity derives the identity of the cluster that has this secret.
func NewIdentity(secret string) (*Identity, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the cluster secret must have at least %d characters; 'openssl rand -hex 32' makes a good one", MinSecretLength)
	}
	id := &Identity{secret: secret, pool: x509.NewCertPool()}
	// PostgreSQL serves this certificate too, and its channel binding cannot use Ed25519.
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), id.derive("tls identity"))
	if err != nil {
		return nil, fmt.Errorf("this cluster secret gives no usable key; choose another: %w", err)
	}
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: ServerName},
		DNSNames:     []string{ServerName},
		// Valid whatever the clock says.
		NotBefore:             time.Unix(0, 0),
		NotAfter:              time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:              x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
		IsCA:                  true,
	}
	// Without a source of randomness the signature is the same everywhere.
	der, err := x509.CreateCertificate(nil, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("make the cluster certificate: %w", err)
	}
	leaf, err := x509.ParseCertificate(der)
	if err != nil {
		return nil, fmt.Errorf("read the cluster certificate: %w", err)
	}
	id.cert = tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key, Leaf: leaf}
	id.pool.AddCert(leaf)
	return id, nil
}

func (id *Identity) derive(purpose string) []byte {
	key, err := hkdf.Key(sha256.New, []byte(id.secret), []byte("holdfast 1"), purpose, sha256.Size)
	if err != nil {
		panic(err) // only an impossible length fails
	}
	return key
}

// Password derives a password for one purpose, such as a database role of the
// agents. It reveals nothing of the secret or of other purposes.
func (id *Identity) Password(purpose string) string {
	return hex.EncodeToString(id.derive("password " + purpose))
}

// ServerTLS returns a new configuration that admits only holders of the secret.
func (id *Identity) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		Certificates:           []tls.Certificate{id.cert},
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              id.pool,
		SessionTicketsDisabled: true,
		NextProtos:             []string{"h2", "http/1.1"},
	}
}

// ClientTLS returns a new configuration that talks only to holders of the secret.
func (id *Identity) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{id.cert},
		RootCAs:      id.pool,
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
