package protocol

import (
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestASettingsNameMayLeaveASCIIInAnyEncoding(t *testing.T) {
	t.Parallel()
	cluster := startRig(t, 18).cluster
	names := map[string]string{"UTF8": "app.grÖße", "LATIN1": "app.gr\xd6\xdfe"}
	for i, c := range []struct{ server, client string }{
		{"UTF8", "UTF8"}, {"UTF8", "LATIN1"}, {"LATIN1", "UTF8"}, {"LATIN1", "LATIN1"}, {"SQL_ASCII", "LATIN1"},
	} {
		t.Run(c.client+" on "+c.server, func(t *testing.T) {
			database, name := fmt.Sprint("encoded", i), names[c.client]
			pgtest.Exec(t, cluster.DSN(0), "create database "+database+" template template0 locale 'C' encoding "+c.server)
			config, err := pgconn.ParseConfig(cluster.DSN(0))
			testkit.Must(t, err)
			config.Database, config.RuntimeParams["client_encoding"] = database, c.client
			connect := func() func(string, ...[]byte) string {
				conn, err := pgconn.ConnectConfig(testkit.Context(t), config)
				testkit.Must(t, err)
				t.Cleanup(func() { conn.Close(testkit.Context(t)) })
				return func(sql string, args ...[]byte) string {
					result := conn.ExecParams(testkit.Context(t), sql, args, nil, nil, nil).Read()
					testkit.Must(t, result.Err)
					return string(slices.Concat(slices.Concat(result.Rows...)...))
				}
			}
			owner := connect()
			owner("create function make(v text) returns text language plpgsql as $$ begin return set_config('" + name + "', v, false); end $$")
			owner("create function look() returns text language sql as $$ select current_setting('" + name + "', true) $$")
			for how, set := range map[string]func(run func(string, ...[]byte) string){
				"code":  func(run func(string, ...[]byte) string) { run("select make('code')") },
				"set":   func(run func(string, ...[]byte) string) { run("set " + name + " = 'set'") },
				"bound": func(run func(string, ...[]byte) string) { run("select set_config($1, 'bound', false)", []byte(name)) },
			} {
				session := connect()
				set(session)
				// Another session takes the backend, and so sends this one to another.
				rival := connect()
				rival("begin")
				if got := rival("select look() where pg_current_xact_id() is not null"); got != "" {
					t.Errorf("%s: another session reads %q", how, got)
				}
				for _, read := range []string{"look()", "current_setting('" + name + "', true)"} {
					if got := session("select " + read + " where pg_current_xact_id() is not null"); got != how {
						t.Errorf("%s: %q gives %q", how, read, got)
					}
				}
				rival("rollback")
			}
		})
	}
}
