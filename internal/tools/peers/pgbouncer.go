package peers

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"path/filepath"
)

// PgBouncer describes one PgBouncer in transaction mode, with SCRAM on both
// sides. It must be 1.21 or newer, which can track prepared statements.
type PgBouncer struct {
	Program  string
	Dir      string
	Port     int
	Server   *url.URL // user, password, address and database of what it pools
	Backends int
	// Cert and Key, in PEM, let clients use TLS. They may be empty.
	Cert, Key string
	// Secret, if set, stands in the file of users in place of Server's password.
	Secret string
	// Others may log in too.
	Others []*url.Userinfo
}

// URL returns the address for clients.
func (b PgBouncer) URL() *url.URL {
	u := *b.Server
	u.Host = loopback(b.Port)
	return &u
}

// Start runs it until the process is stopped.
func (b PgBouncer) Start(ctx context.Context) (*Process, error) {
	// The short timers let it find a new primary as soon as there is one.
	ini := fmt.Sprintf(`[databases]
* = host=%s port=%s
[pgbouncer]
listen_addr = 127.0.0.1
listen_port = %d
listen_backlog = 4096
unix_socket_dir =
auth_type = scram-sha-256
auth_file = users
pool_mode = transaction
default_pool_size = %d
max_client_conn = 19000
max_prepared_statements = 200
server_tls_sslmode = disable
server_connect_timeout = 1
server_login_retry = 0.1
log_connections = 0
log_disconnections = 0
`, b.Server.Hostname(), b.Server.Port(), b.Port, b.Backends)
	if b.Cert != "" {
		ini += "client_tls_sslmode = allow\nclient_tls_cert_file = cert.pem\nclient_tls_key_file = key.pem\n"
	}
	password, _ := b.Server.User.Password()
	users := fmt.Sprintf("%q %q\n", b.Server.User.Username(), cmp.Or(b.Secret, password))
	for _, other := range b.Others {
		password, _ := other.Password()
		users += fmt.Sprintf("%q %q\n", other.Username(), password)
	}
	return startServer(ctx, b.Port, b.Dir, map[string]string{
		"pgbouncer.ini": ini,
		"users":         users,
		"cert.pem":      b.Cert,
		"key.pem":       b.Key,
	}, b.Program, filepath.Join(b.Dir, "pgbouncer.ini"))
}
