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
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
)

const (
	// mostAtOnce bounds the sockets and the work of each method, since the agent also runs failovers.
	mostAtOnce = 32
	patience   = 4 * time.Second
)

// Judge is an agent's. It is safe for concurrent use.
type Judge struct {
	rules    config.Logins
	log      *slog.Logger
	turns    map[string]chan struct{}
	verifier atomic.Pointer[oidc.IDTokenVerifier]
}

// New connects to nothing.
func New(rules config.Logins, log *slog.Logger) *Judge {
	return &Judge{rules: rules, log: log, turns: map[string]chan struct{}{
		login.MethodLDAP: make(chan struct{}, mostAtOnce), login.MethodOAuth: make(chan struct{}, mostAtOnce),
	}}
}

// refusal is a verdict against a client. Any other error means that there is none.
type refusal struct{ error }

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
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	select {
	case j.turns[claim.Method] <- struct{}{}:
		defer func() { <-j.turns[claim.Method] }()
	case <-ctx.Done():
		return errors.New("too many are being checked")
	}
	if claim.Method == login.MethodLDAP {
		return j.checkPassword(ctx, user, string(claim.Secret))
	}
	return j.checkToken(ctx, user, string(claim.Secret))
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
