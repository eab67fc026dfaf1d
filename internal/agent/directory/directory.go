// Package directory judges the logins that PostgreSQL has no verifier for: by an LDAP server, an OAuth issuer, or the client's address.
package directory

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"slices"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

const (
	// mostAtOnce bounds the sockets and the work of each directory, since the agent also runs failovers.
	mostAtOnce = 32
	// patience is how long a directory may answer nobody, and longestCheck how long it may answer only others.
	patience     = 4 * time.Second
	longestCheck = time.Minute
)

// Judge is an agent's. It is safe for concurrent use.
type Judge struct {
	rules  config.Logins
	log    *slog.Logger
	binds  []*login.Turns // for each LDAP server
	tokens *login.Turns
	keys   keyring
}

// New connects to nothing.
func New(rules config.Logins, log *slog.Logger) *Judge {
	j := &Judge{rules: rules, log: log, keys: keyring{rules: rules.OAuth, log: log}, tokens: login.NewTurns(mostAtOnce, patience)}
	for range rules.LDAP.URLs {
		j.binds = append(j.binds, login.NewTurns(mostAtOnce, patience/time.Duration(len(rules.LDAP.URLs))))
	}
	return j
}

// refusal is a verdict against a client. Any other error means that there is none.
type refusal struct{ error }

func (refusal) Is(target error) bool { return target == control.ErrUnproven }

func refuse(format string, args ...any) error { return refusal{fmt.Errorf(format, args...)} }

// Check is login.Door's Judge. It logs why it fails, and tells the proxy only whether the client or the directory is at fault.
func (j *Judge) Check(ctx context.Context, user string, claim login.Claim) error {
	err := j.check(ctx, user, claim)
	if err == nil {
		return nil
	}
	if _, refused := errors.AsType[refusal](err); refused {
		j.log.Info("login refused", "user", user, "method", claim.Method, "reason", err)
		return control.ErrUnproven
	}
	j.log.Warn("a login cannot be checked", "user", user, "method", claim.Method, "error", err)
	return control.ErrNoDirectory
}

func (j *Judge) check(ctx context.Context, user string, claim login.Claim) error {
	if claim.Method == login.MethodTrust {
		return j.checkAddress(string(claim.Secret))
	}
	ctx, cancel := context.WithTimeout(ctx, longestCheck)
	defer cancel()
	if claim.Method == login.MethodLDAP {
		return j.checkPassword(ctx, user, string(claim.Secret))
	}
	return j.tokens.Take(ctx, func(ctx context.Context) error { return j.checkToken(ctx, user, claim) })
}

func (j *Judge) checkAddress(client string) error {
	networks, local, _ := j.rules.Trusted() // checked with the configuration
	addr, _ := netip.ParseAddr(client)      // the zero value is in no network
	if local && client == login.LocalClient || slices.ContainsFunc(networks, func(n netip.Prefix) bool { return n.Contains(addr) }) {
		return nil
	}
	return refuse("agent.logins.trust lacks %.50s", client)
}

// clientTLS trusts the authorities in a file, or else the system's.
func clientTLS(path, host string) (*tls.Config, error) {
	c := &tls.Config{MinVersion: tls.VersionTLS12, ServerName: host}
	if path == "" {
		return c, nil
	}
	text, err := os.ReadFile(path)
	if c.RootCAs = x509.NewCertPool(); err != nil || !c.RootCAs.AppendCertsFromPEM(text) {
		return nil, cmp.Or(err, fmt.Errorf("%s has no certificate", path))
	}
	return c, nil
}
