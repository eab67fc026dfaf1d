package control

import (
	"crypto/tls"
	"log/slog"
)

// ClientConfig says how a proxy or a tool reaches the agents.
type ClientConfig struct {
	Agents []string // host:port of some agents; the others are learnt from them
	Nodes  []string // the names of those that the configuration lists
	// Credential is a proxy's, and is used if there is no Secret.
	Secret, Credential string
	Name, Zone         string // of this proxy, for display
	Badge              Badge  // of this proxy
	Logger             *slog.Logger
	// SeenDir is where a proxy notes the voters that it has seen. With none, they last as long as its process.
	SeenDir string
	// Routes maps an address that the cluster advertises to the one to dial in
	// its place. Views carry the mapped addresses.
	Routes map[string]string
}

// TLS returns the configuration that the secret or the credential gives.
func (cfg ClientConfig) TLS() (*tls.Config, error) {
	if cfg.Secret == "" {
		credential, err := ParseCredential(cfg.Credential)
		if err != nil {
			return nil, err
		}
		return credential.ClientTLS(), nil
	}
	identity, err := NewIdentity(cfg.Secret)
	if err != nil {
		return nil, err
	}
	return identity.ClientTLS(), nil
}
