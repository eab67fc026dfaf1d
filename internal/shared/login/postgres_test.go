package login_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit"
)

const fixture = `
create role holdfast_certificate;
create role staff;
create user scram password 'pw';
create user clear password 'pw';
create user strict password 'pw';
create user "üñí" password U&'p\00AAss\00A0w\00F6rd';
create user expired password 'pw' valid until '2001-01-01';
create user nopassword;
create user banned password 'pw' in role staff;
create user twofactor password 'pw';
create user carded in role holdfast_certificate;
create role nologin password 'pw';
set password_encryption = md5;
create user md5 password 'pw';
create user clearmd5 password 'pw';
create user strictmd5 password 'pw';
revoke connect on database postgres from public;`

// hba serves the Acceptor, and the server with which it is compared.
const hba = `
hostssl all carded           all          cert
hostssl all twofactor        all          md5 clientcert=verify-full
host    all +staff           127.0.0.1/32 reject
host    all clear,clearmd5   all          password
host    all strict,strictmd5 all          scram-sha-256
host    app,postgres,missing all 127.0.0.0 255.0.0.0 md5
`

// backendHBA is what the agents give their servers.
const backendHBA = `
hostssl all +holdfast_certificate all trust clientcert=verify-ca
host    all all                   all md5
`

type world struct {
	*testkit.Postgres
	authority, server *testkit.Certificate
	mu                sync.Mutex
	admin             *pgx.Conn
}

func newWorld(t *testing.T, version int, rules string) *world {
	w := &world{authority: testkit.NewAuthority(t)}
	w.server = w.authority.Issue(t, "server")
	path := filepath.Join(testkit.Dir(t), "hba")
	testkit.Must(t, os.WriteFile(path, []byte(rules), 0o644))
	w.Postgres = testkit.StartPostgres(t, version, "hba_file="+path, "ssl=on",
		"ssl_cert_file="+w.server.CertFile, "ssl_key_file="+w.server.KeyFile, "ssl_ca_file="+w.authority.CertFile)
	w.admin = testkit.Connect(t, w.DSN)
	_, err := w.admin.Exec(testkit.Context(t), fixture)
	testkit.Must(t, err)
	return w
}

func (w *world) role(ctx context.Context, user, database string) (r control.Role, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	err = w.admin.QueryRow(ctx, `
		select true, rolcanlogin, coalesce(rolvaliduntil < now(), false), coalesce(rolpassword, ''),
		       array(select roleid::regrole::text from pg_auth_members where member = a.oid),
		       d.oid is not null, coalesce(has_database_privilege(a.oid, d.oid, 'connect'), false)
		from pg_authid a left join pg_database d on datname = $2 where rolname = $1`, user, database).
		Scan(&r.Exists, &r.CanLogin, &r.Expired, &r.Password, &r.MemberOf, &r.DatabaseExists, &r.CanConnect)
	if errors.Is(err, pgx.ErrNoRows) {
		err = nil
	}
	return r, err
}

// front starts the smallest possible proxy: it accepts, dials as the client, and passes queries on.
func (w *world) front(t *testing.T) string {
	rules, err := login.ParseRules(hba)
	testkit.Must(t, err)
	pair := []tls.Certificate{w.server.Certificate}
	acceptor := login.NewAcceptor(login.Config{Rules: rules, Roles: w.role, TLS: &tls.Config{Certificates: pair, ClientCAs: w.authority.Pool()}})
	target := login.Target{Addr: w.Addr, TLS: &tls.Config{Certificates: pair, RootCAs: w.authority.Pool()}}
	return admit(t, acceptor, func(client *login.Client) {
		server, err := login.Dial(testkit.Context(t), target, client.User, client.Database, client.Credentials, client.Settings)
		if err != nil {
			t.Errorf("%s got past the Acceptor but not the server: %v", client.User, err)
			return
		}
		defer server.Conn.Close()
		var greeting []byte
		for _, p := range server.Params {
			greeting = wire.AppendText(greeting, wire.ParameterStatus, p.Name, p.Value)
		}
		greeting, _ = (&pgproto3.BackendKeyData{ProcessID: server.PID, SecretKey: make([]byte, 4)}).Encode(greeting)
		_, _ = client.Conn.Write(wire.AppendReady(greeting, wire.Idle))
		for requests := pgproto3.NewBackend(client.Conn, nil); ; {
			request, _ := requests.Receive()
			query, ok := request.(*pgproto3.Query)
			if !ok {
				return
			}
			_, _ = server.Conn.Write(wire.AppendText(nil, wire.Query, query.String))
			replies := pgproto3.NewFrontend(io.TeeReader(server.Conn, client.Conn), nil)
			for ready := false; !ready; {
				reply, err := replies.Receive()
				if err != nil {
					return
				}
				_, ready = reply.(*pgproto3.ReadyForQuery)
			}
		}
	})
}

// psql returns what libpq 18 makes of a login, without the address.
func psql(t *testing.T, addr, conninfo string) string {
	host, port, _ := net.SplitHostPort(addr)
	output, _ := exec.Command(filepath.Join(testkit.PGBin(t, 18), "psql"), "-XwAt",
		"-c", "select 'in as', current_user, current_setting('work_mem'), current_setting('app.x', true), current_setting('datestyle')",
		fmt.Sprintf("host=%s port=%s dbname=app password=pw sslmode=disable %s", host, port, conninfo)).CombinedOutput()
	var kept []string
	for line := range strings.Lines(strings.ReplaceAll(string(output), port, "PORT")) {
		if !strings.HasPrefix(line, "HINT") && !strings.HasPrefix(line, "WARNING") {
			kept = append(kept, line)
		}
	}
	return strings.Join(kept, "")
}

func TestLoginsEndAsInPostgreSQL(t *testing.T) {
	reference := newWorld(t, 18, hba)
	testkit.EachVersion(t, func(t *testing.T, version int) {
		w := newWorld(t, version, backendHBA)
		addr := w.front(t)
		for _, c := range []struct{ conninfo, certificate, want string }{
			{"user=scram", "", "in as|scram"},
			{"user=scram sslmode=require channel_binding=require", "", "in as"},
			{"user=scram sslmode=require channel_binding=disable", "", "in as"},
			{"user=scram sslmode=require sslnegotiation=direct channel_binding=require", "", "in as"},
			{"user=scram sslmode=require ssl_max_protocol_version=TLSv1.2", "", "in as"},
			{"user=scram max_protocol_version=3.2", "", "in as"},
			{"user=üñí password=pªss\u00a0wörd", "", "in as"},
			{"user=md5 require_auth=md5", "", "in as|md5"},
			{"user=clear require_auth=password", "", "in as"},
			{"user=clearmd5", "", "in as"},
			{"user=strict", "", "in as"},
			{"user=carded sslmode=require password=''", "carded", "in as|carded"},
			{"user=twofactor sslmode=require", "twofactor", "in as"},
			{`user=scram options='-c work_mem=5MB --APP.x=a\\ b\\\\c -cwork-mem=6MB -e'`, "", `6MB|a b\c|ISO, DMY`},
			{"user=scram options='-S 777'", "", "777kB"},

			{"user=scram password=wrong", "", "password authentication failed"},
			{"user=scram password=wrong sslmode=require", "", "password authentication failed"},
			{"user=md5 password=wrong", "", "password authentication failed"},
			{"user=clear password=wrong", "", "password authentication failed"},
			{"user=clearmd5 password=wrong", "", "password authentication failed"},
			{"user=strictmd5", "", "password authentication failed"},
			{"user=expired", "", "password authentication failed"},
			{"user=nopassword", "", "password authentication failed"},
			{"user=nobody", "", "password authentication failed"},
			{"user=" + strings.Repeat("n", 80), "", "password authentication failed"},
			{"user=scram dbname=missing password=wrong", "", "password authentication failed"},
			{"user=twofactor sslmode=require password=wrong", "twofactor", "password authentication failed"},
			{"user=nologin", "", "not permitted to log in"},
			{"user=scram dbname=missing", "", "does not exist"},
			{"user=scram dbname=postgres", "", "permission denied"},
			{"user=scram dbname=template1", "", "no pg_hba.conf entry"},
			{"user=banned sslmode=require", "", "rejects connection"},
			{"user=carded sslmode=require", "", "requires a valid client certificate"},
			{"user=carded sslmode=require", "scram", "certificate authentication failed"},
			{"user=scram options='-c work_mem'", "", "requires a value"},
			{"user=scram options='--work_mem'", "", "requires a value"},
			{"user=scram options='stray'", "", "invalid command-line argument"},
		} {
			try := func(w *world, addr string) string {
				if c.certificate == "" {
					return psql(t, addr, c.conninfo)
				}
				pair := w.authority.Issue(t, c.certificate)
				return psql(t, addr, c.conninfo+" sslcert="+pair.CertFile+" sslkey="+pair.KeyFile)
			}
			if got, direct := try(w, addr), try(reference, reference.Addr); got != direct || !strings.Contains(got, c.want) {
				t.Errorf("%s\n  through the Acceptor: %s  directly: %s  want: %s", c.conninfo, got, direct, c.want)
			}
		}
		foreign := testkit.NewAuthority(t).Issue(t, "carded")
		if got := psql(t, addr, "user=carded sslmode=require sslcert="+foreign.CertFile+" sslkey="+foreign.KeyFile); strings.Contains(got, "in as") {
			t.Errorf("a certificate from another authority got in: %s", got)
		}
		if got := psql(t, addr, "user=scram replication=true"); !strings.Contains(got, "replication connections are not supported") {
			t.Errorf("a physical replication connection: %s", got)
		}
	})
}

func TestDialReturnsTheServersRefusal(t *testing.T) {
	w := newWorld(t, 15, backendHBA)
	for _, c := range []struct {
		user, database string
		credentials    login.Credentials
		params         []login.Setting
		code           string
	}{
		{"scram", "app", login.Password("wrong"), nil, "28P01"},
		{"md5", "missing", login.Password("pw"), nil, "3D000"},
		{"scram", "app", login.Password("pw"), []login.Setting{{Name: "work_mem", Value: "plenty"}}, "22023"},
		{"carded", "app", login.Credentials{}, nil, "28000"},
	} {
		_, err := login.Dial(testkit.Context(t), login.Target{Addr: w.Addr}, c.user, c.database, c.credentials, c.params)
		if codeOf(err) != c.code {
			t.Errorf("%s in %s: %v, want %s", c.user, c.database, err, c.code)
		}
	}
}
