package postgres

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
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// A script that tightens every role or database, or the dump of another cluster, takes the agents' logins with it, on all nodes at once. Their
// open sessions hide that until a promotion needs a new one. So the primary's agent undoes it, while it still can.

const (
	barredRole     = `exists (select from pg_authid where rolname = session_user and (not rolcanlogin or rolvaliduntil < 'infinity' or rolname <> '` + engine.AgentRole + `'))`
	barredDatabase = `exists (select from pg_database where datname = current_database() and not datallowconn)`
	lockedOut      = `(` + barredRole + ` or ` + barredDatabase + `)`
	ownVerifier    = `(select coalesce(rolpassword, '') from pg_authid where rolname = session_user)`

	// It runs within Status, so it waits for no disk and no standby.
	unbar = `set local synchronous_commit = off; set local lock_timeout = 10; set local log_min_error_statement = panic;
update pg_database set datallowconn = true where datname = current_database() and not datallowconn;
update pg_authid set rolname = '` + engine.AgentRole + `' where rolname = session_user and rolname <> '` + engine.AgentRole + `';
alter role ` + engine.AgentRole + ` login valid until 'infinity' password `
)

// rescueAddress is one that only the agent connects from, and only once its password has been refused.
// The primary may have been lost before it could undo that, and its successor has to be promoted first.
// IPv6 has no such address, but no other login of the agents comes from its loopback with TLS.
var rescueAddress, rescueAddress6 = netip.AddrFrom4([4]byte{127, 104, 102, 2}), netip.IPv6Loopback()

func (s *Server) rescueRules() []string {
	if _, err := s.authority(); err != nil {
		return nil
	}
	const rule = "hostssl all,replication " + engine.AgentRole + " "
	return []string{rule + rescueAddress.String() + "/32 cert", rule + rescueAddress6.String() + "/128 cert"}
}

// passfileEntry comes before each password in the file from which PostgreSQL's programs take the first.
const passfileEntry = "*:*:*:" + engine.AgentRole + ":"

// keptPasswords allows for a secret that is changed again before the cluster has opened with it.
const keptPasswords = 4

// passwords is the agent's present one, and then those of the cluster's former secrets.
func (s *Server) passwords() []string {
	text, _ := os.ReadFile(s.ServerPath("pgpass")) // a new agent has none
	passwords := []string{s.Opts.AgentPassword}
	for line := range strings.Lines(string(text)) {
		if password, ok := strings.CutPrefix(strings.TrimSuffix(line, "\n"), passfileEntry); ok && !slices.Contains(passwords, password) {
			passwords = append(passwords, password)
		}
	}
	return passwords[:min(len(passwords), keptPasswords)]
}

// rescueConfigs log in to this server by a certificate. If it would take none, they try the former passwords.
func (s *Server) rescueConfigs() (configs []*pgx.ConnConfig) {
	authority, err := s.authority()
	if err != nil {
		for _, former := range s.passwords()[1:] {
			config := s.Admin()
			config.Password = former
			configs = append(configs, config)
		}
		return configs
	}
	config := s.Admin()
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

func (s *Server) restoreLogin(ctx context.Context) {
	verifier, err := quickVerifier(s.Opts.AgentPassword)
	if err == nil {
		err = s.status.Exec(ctx, unbar+pgconf.Literal(verifier))
	}
	if err != nil {
		s.Opts.Log.Debug("cannot restore the agents' login", "error", err)
		return
	}
	s.Opts.Log.Warn("the login of " + engine.AgentRole + " was not as this agent sets it, and has been set again, since failover depends on it")
}

// restoreDatabase acts on a primary's refusal of a login, if that is because the database has been dropped or renamed.
func (s *Server) restoreDatabase(refusal error) {
	const noSuchDatabase = "3D000"
	if s.Leads() == 0 || !pgnode.HasCode(refusal, noSuchDatabase) || !s.restoring.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.restoring.Store(false)
		config := s.Admin()
		config.Database, config.RuntimeParams["synchronous_commit"] = "template1", "local"
		err := pgnode.Once(context.Background(), config, "create database postgres template template0") // it ends with the server at the latest
		s.Opts.Log.Warn("creating the database postgres again, since the agents work in it", "error", err)
		time.Sleep(pgnode.RetryPause)
	}()
}
