package control

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/asn1"
	"encoding/base64"
	"encoding/json"
	"encoding/pem"
	"errors"
	"hash/crc32"
	"slices"
	"strings"
)

// credentialPrefix tells a proxy's credential from a secret.
const credentialPrefix = "holdfast-proxy-1."

// Binding is the part of a credential that says which cluster is meant, of all that have the secret.
// It is empty in one that was issued before the cluster's first epoch, or under Patroni.
type Binding struct {
	Cluster string   // see Update.Cluster
	Voters  []string // at the time; a record that lacks one of them is from an old disk
}

// proxyName is the subject of the proxies' certificate.
const proxyName = "holdfast proxy"

// Credential is what a proxy has in place of the cluster's secret: a key of its own, and the cluster's
// certificate by which it knows agents and servers. Its own certificate is self-signed, so
// etcd, which trusts the cluster's, does not trust it. Servers do, but it can sign no role's.
type Credential struct {
	Binding Binding

	seed    []byte
	cert    tls.Certificate
	cluster *x509.Certificate
}

func newCredential(seed []byte, cluster *x509.Certificate) (*Credential, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), seed)
	if err != nil {
		return nil, err
	}
	template := everlasting(proxyName)
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	cert, err := selfSign(template, key)
	return &Credential{seed: seed, cert: cert, cluster: cluster}, err
}

// IsCredential reports whether text is meant as a Credential.
func IsCredential(text string) bool { return strings.HasPrefix(text, credentialPrefix) }

// ParseCredential undoes Text.
func ParseCredential(text string) (*Credential, error) {
	if !IsCredential(text) {
		return nil, errors.New("this is not a proxy's credential, and the cluster's secret will not do for one; 'holdfast credential' prints it on a database host")
	}
	damaged := errors.New("the proxy's credential is cut short or altered; copy it again from 'holdfast credential'")
	data, err := base64.RawURLEncoding.DecodeString(text[len(credentialPrefix):])
	end := len(data) - crc32.Size
	if err != nil || end < sha256.Size || !bytes.Equal(data[end:], checksum(data[:end])) {
		return nil, damaged
	}
	var der asn1.RawValue
	var binding Binding
	rest, err := asn1.Unmarshal(data[sha256.Size:end], &der)
	if err != nil || len(rest) > 0 && json.Unmarshal(rest, &binding) != nil {
		return nil, damaged
	}
	cluster, err := x509.ParseCertificate(der.FullBytes)
	if err != nil {
		return nil, damaged
	}
	c, err := newCredential(data[:sha256.Size], cluster)
	if err != nil {
		return nil, err
	}
	return c.Bound(binding), nil
}

// Bound returns the credential with another Binding.
func (c *Credential) Bound(b Binding) *Credential {
	bound := *c
	bound.Binding = b
	return &bound
}

// SameKeys reports whether two credentials come from one secret.
func (c *Credential) SameKeys(other *Credential) bool {
	return bytes.Equal(c.seed, other.seed) && c.cluster.Equal(other.cluster)
}

func checksum(data []byte) []byte {
	sum := crc32.NewIEEE()
	sum.Write(data)
	return sum.Sum(nil)
}

// Text is the credential as a file holds it.
func (c *Credential) Text() string {
	data := slices.Concat(c.seed, c.cluster.Raw)
	if c.Binding.Cluster != "" {
		binding, _ := json.Marshal(c.Binding) // strings cannot fail
		data = append(data, binding...)
	}
	return credentialPrefix + base64.RawURLEncoding.EncodeToString(append(data, checksum(data)...))
}

// Salts is a secret that all proxies share, for the salts of users that do not exist.
func (c *Credential) Salts() string { return string(derive(c.seed, "salts")) }

// ServersTLS returns a new configuration that talks only to the cluster's servers, and presents nothing.
func (c *Credential) ServersTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, RootCAs: poolOf(c.cluster), ServerName: ServerName}
}

// PEM is the proxies' certificate.
func (c *Credential) PEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.cert.Leaf.Raw}))
}

// ClientTLS returns a new configuration that talks only to the cluster's agents, as a proxy.
func (c *Credential) ClientTLS() *tls.Config {
	config := c.ServersTLS()
	config.Certificates = []tls.Certificate{c.cert}
	return config
}
