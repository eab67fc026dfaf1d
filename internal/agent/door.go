package agent

import (
	"crypto/x509"
	"errors"

	"holdfast/internal/agent/directory"
	"holdfast/internal/shared/login"
)

// door is nil for the built-in database, whose passwords never change and which knows no certificates.
func (a *Agent) door() *login.Door {
	m, ok := a.database.(*managed)
	if !ok {
		return nil
	}
	return &login.Door{
		Standing: m.Standing, RoleOf: m.RoleOf, Issuer: m.server.Entrance.Authority,
		Judge: directory.New(a.cfg.Logins, a.log).Check, Log: a.log,
		Target: func() (login.Target, error) {
			addr, dialer, err := m.server.Entrance.Door()
			return login.Target{Addr: addr, TLS: a.identity.Proxies().ServersTLS(), Dial: dialer.DialContext}, err
		},
		Authorities: func() (*x509.CertPool, error) {
			if a.cfg.ClientAuthorities == nil {
				return nil, errors.New("a login by certificate needs proxy.tls.client_ca_file in the agents' configuration too")
			}
			return a.cfg.ClientAuthorities()
		},
	}
}
