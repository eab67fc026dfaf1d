package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/config"
	"holdfast/internal/control"
	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

func TestCommitsFailsUnlessEachCommitIsAccountedFor(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None, Proxies: 1})
		ctx, direct, client := testkit.LongContext(t), testkit.Connect(t, c.PrimaryNode(t).DSN), testkit.Connect(t, c.DSN(0))
		_, err := direct.Exec(ctx, `select pg_create_physical_replication_slot('keep', true); create table t (n int primary key);
			create table wide as select n, repeat(md5(n::text), 20) v from generate_series(1, 500) n; create statistics pair on n, v from wide;
			create table emptied with (autovacuum_enabled = off) as select generate_series(1, 5000); delete from emptied`)
		testkit.Must(t, err)
		file, err := config.Load(c.ConfigPath("db1"))
		testkit.Must(t, err)
		identity, err := control.NewIdentity(file.Secret.Reveal())
		testkit.Must(t, err)
		forge := func(digit string, signed bool) string {
			token := control.Author{Proxy: control.ProxyNumber("proxy1"), PID: 1}.Append([]byte(strings.Repeat(digit, control.SecretDigits)))
			if signed {
				identity.Proxies().AuthorKey().Sign(token)
			}
			return fmt.Sprintf("select pg_logical_emit_message(true, 'holdfast', '%s ' || pg_current_xact_id())", token)
		}
		for i, after := range []struct {
			sql    string
			status int
		}{
			{"select", 0},
			{"analyze wide", 0},
			{"analyze wide", 0},
			{"vacuum emptied", 0},
			{"begin; insert into t values (-1)", 0},
			{"commit; insert into t values (-2)", 1},
			{"analyze wide; insert into t values (-3)", 1},
			{"begin; analyze wide; savepoint s; insert into t values (-4); commit", 1},
			{"notify news", 1},
			{forge("B", false), 1},
			{forge("A", true), 1}, // as in a message that names a caller
		} {
			var xid uint64
			testkit.Must(t, client.QueryRow(ctx, "insert into t values ($1) returning xmin::text::int8", i).Scan(&xid))
			testkit.Must(t, direct.PgConn().Exec(ctx, after.sql).Close())
			output, status := run(t, "commits", "proxy1", "--config", c.ConfigPath("db1"), "--span", "1ns", "--json")
			var got control.Commits
			testkit.Must(t, json.NewDecoder(strings.NewReader(output)).Decode(&got))
			if status != after.status || strings.Contains(output, "incomplete") != (status == 1) || len(got.Last) != 1 || got.Last[0].XID != xid {
				t.Errorf("after transaction %d and %s, it exited with %d and said %s", xid, after.sql, status, output)
			}
		}
	})
}
