package entrance

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
)

// rescueAddress is one that only the agent connects from, and only once its password has been refused.
// The primary may have been lost before it could undo that, and its successor has to be promoted first.
// IPv6 has no such address, but no other login of the agents comes from its loopback with TLS.
var rescueAddress, rescueAddress6 = netip.AddrFrom4([4]byte{127, 104, 102, 2}), netip.IPv6Loopback()

func (e *Keeper) rescueRules() []string {
	if _, err := e.Authority(); err != nil {
		return nil
	}
	const rule = "hostssl all,replication " + engine.AgentRole + " "
	return []string{rule + rescueAddress.String() + "/32 cert", rule + rescueAddress6.String() + "/128 cert"}
}

// PassfileEntry comes before each password in the file from which PostgreSQL's programs take the first.
const PassfileEntry = "*:*:*:" + engine.AgentRole + ":"

// keptPasswords allows for a secret that is changed again before the cluster has opened with it.
const keptPasswords = 4

// Passwords is the agent's present one, and then those of the cluster's former secrets.
func (e *Keeper) Passwords() []string {
	text, _ := os.ReadFile(e.ServerPath("pgpass")) // a new agent has none
	passwords := []string{e.Opts.AgentPassword}
	for line := range strings.Lines(string(text)) {
		if password, ok := strings.CutPrefix(strings.TrimSuffix(line, "\n"), PassfileEntry); ok && !slices.Contains(passwords, password) {
			passwords = append(passwords, password)
		}
	}
	return passwords[:min(len(passwords), keptPasswords)]
}

// RescueConfigs log in to this server by a certificate. If it would take none, they try the former passwords.
func (e *Keeper) RescueConfigs() (configs []*pgx.ConnConfig) {
	authority, err := e.Authority()
	if err != nil {
		for _, former := range e.Passwords()[1:] {
			config := e.Admin()
			config.Password = former
			configs = append(configs, config)
		}
		return configs
	}
	config := e.Admin()
	config.DialFunc = func(ctx context.Context, network, addr string) (net.Conn, error) {
		from := rescueAddress
		if server, _ := netip.ParseAddrPort(addr); server.Addr().Is6() { // a name has been resolved
			from = rescueAddress6
		}
		return (&net.Dialer{LocalAddr: net.TCPAddrFromAddrPort(netip.AddrPortFrom(from, 0))}).DialContext(ctx, network, addr)
	}
	config.TLSConfig = &tls.Config{
		InsecureSkipVerify: true, //nolint:gosec // it is on this host, where the usual login has no TLS at all
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			cert, der, err := authority.Issue(engine.AgentRole, time.Hour)
			if err != nil {
				return nil, err
			}
			key, err := x509.ParseECPrivateKey(der)
			return &tls.Certificate{Certificate: [][]byte{cert}, PrivateKey: key}, err
		},
	}
	return []*pgx.ConnConfig{config}
}
