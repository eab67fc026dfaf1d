package cli

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestCommitsFailsUnlessEachCommitIsAccountedFor(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None, Proxies: 1,
			Configure: func(_ string, f *config.File) { f.Agent.Settings = map[string]any{"autovacuum_naptime": 1} }})
		ctx, direct, client := testkit.LongContext(t), testkit.Connect(t, c.PrimaryNode(t).DSN), testkit.Connect(t, c.DSN(0))
		_, err := direct.Exec(ctx, `select pg_create_physical_replication_slot('keep', true); create table t (n int primary key);
			create table wide (n int, v text); create statistics pair on n, v from wide;
			create table emptied with (autovacuum_enabled = off) as select generate_series(1, 5000); delete from emptied`)
		testkit.Must(t, err)
		file, err := config.Load(c.ConfigPath("db1"))
		testkit.Must(t, err)
		identity, err := control.NewIdentity(file.Secret.Reveal())
		testkit.Must(t, err)
		forge := func(digit string, signed bool) string {
			token := control.Author{Proxy: control.ProxyNumber("proxy1"), PID: 1}.Append([]byte(strings.Repeat(digit, control.SecretDigits)))
			if signed {
				identity.Proxies().AuthorKey().Sign(token, control.Position{})
			}
			return fmt.Sprintf("select pg_logical_emit_message(true, 'holdfast', '%s ' || pg_current_xact_id())", token)
		}
		// Autovacuum can get at that table only once this step has freed it.
		const autoanalysis = `rollback; do $$ begin
			while pg_stat_get_autoanalyze_count('wide'::regclass) = 0 or exists (select from pg_locks where relation = 'wide'::regclass) loop
				perform pg_stat_clear_snapshot(), pg_sleep(0.02);
			end loop; end $$`
		testkit.Must(t, direct.PgConn().Exec(ctx, "begin; lock wide in share update exclusive mode").Close())
		testkit.Must(t, testkit.Connect(t, c.PrimaryNode(t).DSN).PgConn().Exec(ctx, `insert into wide select n, repeat(md5(n::text), 20) from generate_series(1, 500) n;
			select pg_stat_force_next_flush()`).Close())
		for i, after := range []struct {
			sql    string
			status int
		}{
			{"select", 0},
			{autoanalysis, 0},
			{"vacuum emptied", 0},
			{"begin; insert into t values (-1)", 0},
			{"commit; insert into t values (-2)", 1},
			{"analyze wide; notify news", 1},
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
