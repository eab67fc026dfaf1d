package directory

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"

	"github.com/go-ldap/ldap/v3"

	"holdfast/internal/shared/config"
)

// checkPassword asks the servers in turn, until one gives a verdict. Each has an equal part of the patience.
func (j *Judge) checkPassword(ctx context.Context, user, password string) (failures error) {
	urls := j.rules.LDAP.URLs
	if len(urls) == 0 {
		return refuse("agent.logins.ldap has no urls")
	}
	for i, server := range urls {
		err := j.binds[i].Take(ctx, func(ctx context.Context) error { return bind(ctx, &j.rules.LDAP, server, user, password) })
		if _, refused := errors.AsType[refusal](err); refused || err == nil {
			return err
		}
		failures = errors.Join(failures, fmt.Errorf("%s: %w", server, err))
	}
	return failures
}

func bind(ctx context.Context, c *config.LDAP, server, user, password string) error {
	address, _ := url.Parse(server) // checked with the configuration
	secure, err := clientTLS(c.CA, address.Hostname())
	if err != nil {
		return err
	}
	conn, err := dial(ctx, address, secure)
	if err != nil {
		return err
	}
	defer conn.Close()
	if c.StartTLS && address.Scheme == "ldap" {
		if err := conn.StartTLS(secure); err != nil {
			return err
		}
	}
	name := strings.ReplaceAll(c.UserDN, config.UserName, ldap.EscapeDN(user))
	if c.UserDN == "" {
		if name, err = search(conn, c, user); err != nil {
			return err
		}
	}
	err = conn.Bind(name, password)
	if answer, is := errors.AsType[*ldap.Error](err); is && answer.ResultCode < ldap.LDAPResultOther && !ldap.IsErrorAnyOf(err, ldap.LDAPResultBusy, ldap.LDAPResultUnavailable) {
		return refusal{err}
	}
	return err
}

// dial returns a connection that ends with ctx.
func dial(ctx context.Context, address *url.URL, secure *tls.Config) (*ldap.Conn, error) {
	port := cmp.Or(address.Port(), map[string]string{"ldap": ldap.DefaultLdapPort, "ldaps": ldap.DefaultLdapsPort}[address.Scheme])
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", net.JoinHostPort(address.Hostname(), port))
	if err != nil {
		return nil, err
	}
	plain := socket
	context.AfterFunc(ctx, func() { plain.Close() })
	if address.Scheme == "ldaps" {
		socket = tls.Client(socket, secure)
	}
	conn := ldap.NewConn(socket, address.Scheme == "ldaps")
	conn.Start()
	return conn, nil
}

// search finds the one entry of a user.
func search(conn *ldap.Conn, c *config.LDAP, user string) (name string, err error) {
	if c.BindDN != "" {
		if err := conn.Bind(c.BindDN, c.BindPassword.Reveal()); err != nil {
			return "", fmt.Errorf("bind as bind_dn: %w", err)
		}
	}
	found, err := conn.Search(&ldap.SearchRequest{BaseDN: c.BaseDN, Scope: ldap.ScopeWholeSubtree, SizeLimit: 2, Filter: c.FilterFor(user), Attributes: []string{"1.1"}})
	switch {
	case ldap.IsErrorWithCode(err, ldap.LDAPResultSizeLimitExceeded), err == nil && len(found.Entries) != 1:
		return "", refuse("the search finds no entry, or several")
	case err != nil:
		return "", fmt.Errorf("search: %w", err)
	}
	return found.Entries[0].DN, nil
}
