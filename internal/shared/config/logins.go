package config

import (
	"cmp"
	"maps"
	"net"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"
	"strings"

	"github.com/go-ldap/ldap/v3"
)

// UserName stands for the role's name in LDAP's UserDN and Filter, as in PostgreSQL's ldapsearchfilter.
const UserName = "$username"

// Logins are an agent's rules for the clients that have no password in the database.
type Logins struct {
	// Trust has the networks whose clients need no secret, and "local" for those on a proxy's Unix socket.
	Trust []string `toml:"trust,omitempty"`
	LDAP  LDAP     `toml:"ldap,omitempty"`
	OAuth OAuth    `toml:"oauth,omitempty"`
}

// LDAP says how a password is checked: by a bind as UserDN, or as the entry that a search finds.
type LDAP struct {
	URLs         []string `toml:"urls,omitempty"`
	StartTLS     bool     `toml:"start_tls,omitempty"`
	CA           string   `toml:"ca_file,omitempty"`
	UserDN       string   `toml:"user_dn,omitempty"`
	BaseDN       string   `toml:"base_dn,omitempty"`
	Filter       string   `toml:"search_filter,omitempty"`
	BindDN       string   `toml:"bind_dn,omitempty"`
	BindPassword Secret   `toml:"bind_password,omitempty"`
}

// FilterFor returns the filter that finds a user. As in PostgreSQL, Filter needs no outer parentheses.
func (l *LDAP) FilterFor(user string) string {
	filter := strings.TrimSpace(cmp.Or(l.Filter, "uid="+UserName))
	if !strings.HasPrefix(filter, "(") {
		filter = "(" + filter + ")"
	}
	return strings.ReplaceAll(filter, UserName, ldap.EscapeFilter(user))
}

// OAuth says which tokens are accepted.
type OAuth struct {
	Issuer    string `toml:"issuer,omitempty"`
	Audience  string `toml:"audience,omitempty"`
	RoleClaim string `toml:"role_claim,omitempty"`
	CA        string `toml:"ca_file,omitempty"`
}

// Trusted reads Trust.
func (l *Logins) Trusted() (networks []netip.Prefix, local bool, err error) {
	texts := slices.DeleteFunc(slices.Clone(l.Trust), func(text string) bool { return text == "local" })
	networks, err = parseNetworks(texts)
	return networks, len(texts) < len(l.Trust), err
}

// UnixSocket returns the path at which clients look for a server with the proxy's port, or nothing.
func (p *Proxy) UnixSocket() string {
	if p.UnixSocketDir == "" {
		return ""
	}
	_, port, _ := net.SplitHostPort(p.Listen) // checked with the configuration
	return filepath.Join(p.UnixSocketDir, ".s.PGSQL."+port)
}

func (c *checker) logins(f *File) {
	const table = "agent.logins."
	l := &f.Agent.Logins
	_, _, err := l.Trusted()
	c.require(err == nil, table+"trust", "%v", err)
	c.ldap(table+"ldap.", &l.LDAP)
	if l.OAuth != (OAuth{}) {
		issuer, err := url.Parse(l.OAuth.Issuer)
		c.require(err == nil && issuer.Host != "" && (issuer.Scheme == "https" || issuer.Scheme == "http" && net.ParseIP(issuer.Hostname()).IsLoopback()),
			table+"oauth.issuer", `must be a URL such as "https://login.example.org"`)
		c.require(l.OAuth.Audience != "", table+"oauth.issuer", "needs audience too, or a token for any other service would do")
	}
	c.require(!f.UnderPatroni() && f.Agent.Engine == "postgres" || l.Trust == nil && l.LDAP.URLs == nil && l.OAuth.Issuer == "", "agent.logins",
		"needs an agent that runs PostgreSQL itself")

	for _, alias := range slices.Sorted(maps.Keys(f.Proxy.Aliases)) {
		target := f.Proxy.Aliases[alias]
		_, chained := f.Proxy.Aliases[target]
		for _, name := range []string{alias, target} {
			c.require(name != "" && len(name) <= 63 && name != "holdfast" && name != "pgbouncer", "proxy.aliases."+alias, "a name has 1 to 63 bytes, and is not the console's")
		}
		c.require(!chained || target == alias, "proxy.aliases."+alias, "%q is an alias itself", target)
	}
	if path := f.Proxy.UnixSocket(); path != "" {
		_, port, _ := net.SplitHostPort(f.Proxy.Listen)
		c.require(len(path) < 108, "proxy.unix_socket_dir", "is too long for the path of a socket")
		c.require(port != "0", "proxy.unix_socket_dir", "needs a proxy.listen with a fixed port")
	}
}

func (c *checker) ldap(table string, l *LDAP) {
	if len(l.URLs) == 0 {
		c.require(l.UserDN+l.BaseDN == "", table+"urls", "is missing")
		return
	}
	for _, text := range l.URLs {
		server, err := url.Parse(text)
		c.require(err == nil && (server.Scheme == "ldap" || server.Scheme == "ldaps") && server.Host != "" && server.User == nil && len(server.Path)+len(server.RawQuery) <= 1,
			table+"urls", `each must be only a server, such as "ldaps://ldap.example.org"`)
	}
	c.require((l.UserDN == "") != (l.BaseDN == ""), table+"urls", "needs either user_dn or base_dn")
	c.require(l.UserDN == "" || l.Filter+l.BindDN == "", table+"user_dn", "excludes search_filter and bind_dn, which go with base_dn")
	// Without the name, one person's password would do for every role.
	c.require(l.UserDN == "" || strings.Contains(l.UserDN, UserName), table+"user_dn", "must have %s", UserName)
	c.require(l.Filter == "" || strings.Contains(l.Filter, UserName), table+"search_filter", "must have %s", UserName)
	_, err := ldap.CompileFilter(l.FilterFor("user"))
	c.require(err == nil, table+"search_filter", "%v", err)
}
