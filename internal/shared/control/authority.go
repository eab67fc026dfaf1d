package control

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"time"
)

// Authority issues certificates by which a server admits one role. Only servers
// trust it: one that the cluster's own key had signed would open etcd too.
type Authority struct{ cert tls.Certificate }

// NewAuthority derives the authority from a secret that only agents have.
func NewAuthority(secret string) (*Authority, error) {
	key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), derive([]byte(secret), "login authority"))
	if err != nil {
		return nil, err
	}
	template := everlasting("holdfast logins")
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	cert, err := selfSign(template, key)
	return &Authority{cert}, err
}

// PEM is the authority's certificate.
func (a *Authority) PEM() string {
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.cert.Leaf.Raw}))
}

// Issue makes a role's certificate and its key, as DER. The host that issues one is the host that checks it.
func (a *Authority) Issue(role string, life time.Duration) (cert, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: role}, NotBefore: time.Unix(0, 0), NotAfter: time.Now().Add(life),
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	if cert, err = x509.CreateCertificate(rand.Reader, template, a.cert.Leaf, private.Public(), a.cert.PrivateKey); err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalECPrivateKey(private)
	return cert, key, err
}
