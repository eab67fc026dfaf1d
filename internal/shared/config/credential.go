package config

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"

	"holdfast/internal/shared/control"
)

// CredentialFile is where a proxy's credential is looked for, beside the configuration, unless proxy.credential is set.
const CredentialFile = "proxy-credential"

// ErrNoCredential means that the configuration names no credential, and that there is no CredentialFile.
var ErrNoCredential = errors.New("a proxy needs a credential of its own, and does not use the cluster's secret: run 'holdfast credential' " +
	"on a database host, and save what it prints as " + CredentialFile + " in the configuration's folder, or name it in proxy.credential")

// findCredential reads CredentialFile if the configuration names no other.
func (f *File) findCredential(dir string) {
	if f.Proxy.Credential != "" || f.unread[keyCredential] != nil {
		return
	}
	found := Secret("file:" + CredentialFile)
	if err := found.resolve(dir); errors.Is(err, os.ErrNotExist) {
		f.unread[keyCredential] = ErrNoCredential
	} else if err != nil {
		f.unread[keyCredential] = fmt.Errorf("%s: %w", keyCredential, err)
	} else {
		f.Proxy.Credential = found
	}
}

// ProxyCredential returns what a proxy is known by.
func (f *File) ProxyCredential() (*control.Credential, error) {
	if err := f.unread[keyCredential]; err != nil {
		return nil, err
	}
	credential, err := control.ParseCredential(f.Proxy.Credential.Reveal())
	if err != nil {
		return nil, fmt.Errorf("%s: %w", keyCredential, err)
	}
	return credential, nil
}

// RequireSecret fails unless this host has the cluster's secret.
func (f *File) RequireSecret() error {
	if f.Secret != "" {
		return nil
	}
	return errors.Join(f.unread[keySecret], control.ErrNotForProxies)
}

// DeriveCredential gives the proxies' credential that follows from the cluster's secret. It has no Binding.
func (f *File) DeriveCredential() (*control.Credential, error) {
	if err := f.RequireSecret(); err != nil {
		return nil, err
	}
	identity, err := control.NewIdentity(f.Secret.Reveal())
	if err != nil {
		return nil, err
	}
	return identity.Proxies(), nil
}

// IssueCredential is DeriveCredential as text.
func (f *File) IssueCredential() (Secret, error) {
	credential, err := f.DeriveCredential()
	if err != nil {
		return "", err
	}
	return Secret(credential.Text()), nil
}

// ForProxy turns an agent's configuration into a proxy's, which has none of the agents' secrets.
func (f *File) ForProxy() (err error) {
	if f.Proxy.Credential, err = f.IssueCredential(); err == nil {
		f.ForgetAgentSecrets()
	}
	return err
}

// ForgetAgentSecrets drops what a proxy has no use for.
func (f *File) ForgetAgentSecrets() {
	f.Secret, f.Agent.SuperuserPassword, f.Agent.PatroniAPILogin, f.Etcd.Password = "", "", "", ""
	f.Agent.Logins.LDAP.BindPassword = ""
}

// Authorities reads ClientCA.
func (t ClientTLS) Authorities() (*x509.CertPool, error) { return t.authorities(Contents{}) }

func (t ClientTLS) authorities(files Contents) (*x509.CertPool, error) {
	pool, err := files.authorities(t.ClientCA)
	if err != nil {
		return nil, fmt.Errorf("proxy.tls.client_ca_file: %w", err)
	}
	return pool, nil
}
