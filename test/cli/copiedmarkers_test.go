package cli

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestCommitsBelievesNoCopyOfAMarker(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None,
			Configure: func(_ string, f *config.File) {
				f.Agent.Settings = map[string]any{"max_prepared_transactions": "5", "autovacuum": "off"}
			}})
		ctx, direct := testkit.LongContext(t), testkit.Connect(t, c.PrimaryNode(t).DSN)
		do := func(conn *pgx.Conn, statements ...string) {
			for _, sql := range statements {
				testkit.Must(t, conn.PgConn().Exec(ctx, sql).Close())
			}
		}
		value := func(sql string, args ...any) (text string) {
			testkit.Must(t, direct.QueryRow(ctx, sql, args...).Scan(&text))
			return text
		}
		list := func() (got control.Commits, output string, status int) {
			output, status = run(t, "commits", "proxy1", "--config", c.ConfigPath("db1"), "--span", "1ns", "--json")
			testkit.Must(t, json.NewDecoder(strings.NewReader(output)).Decode(&got))
			return got, output, status
		}
		do(direct, "select pg_create_physical_replication_slot('keep', true)", "create table t (n int); create extension pg_walinspect")
		client, other, elsewhere := testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(1))
		const insert = "insert into t values (0)"
		// logged returns the last message that the statements leave, up to its xid, and puts it two segments behind another client's commit.
		logged := func(conn *pgx.Conn, statements ...string) string {
			start := value("select pg_current_wal_lsn()::text")
			do(conn, statements...)
			do(direct, insert)
			digits := value(`select replace(split_part(description, 'bytes):', 2), ' ', '') from pg_get_wal_records_info($1::text::pg_lsn, pg_current_wal_flush_lsn())
				where resource_manager = 'LogicalMessage' and length(description) > 180 order by start_lsn desc limit 1`, start)
			message, err := hex.DecodeString(digits)
			testkit.Must(t, err)
			do(direct, "select pg_switch_wal()", insert, "select pg_switch_wal()", insert, "checkpoint")
			do(other, insert)
			do(other, insert)
			return string(message[:strings.LastIndexByte(string(message), ' ')])
		}
		const alone = "do $$begin perform pg_logical_emit_message(%t, 'holdfast', '%s ' || pg_current_xact_id()); commit; end$$"
		for name, forge := range map[string]func(){
			"its own marker":         func() { do(other, fmt.Sprintf(alone, true, logged(client, insert))) },
			"another proxy's marker": func() { do(other, fmt.Sprintf(alone, true, logged(elsewhere, insert))) },
			"a preparer's name": func() {
				do(other, fmt.Sprintf(alone, false, logged(client, "begin", insert, "prepare transaction 'p'", "commit prepared 'p'")))
			},
			"a marker with its own xid": func() {
				token := logged(client, "insert into t values (1)")
				do(other, "begin", fmt.Sprintf("select pg_logical_emit_message(true, 'holdfast', '%s %s')", token, value("select xmin::text from t where n = 1")), "rollback")
			},
		} {
			forge()
			got, output, status := list()
			if status != 1 || len(got.DisputedXIDs) == 0 || slices.ContainsFunc(got.Last, func(c control.Commit) bool { return c.PID == client.PgConn().PID() }) {
				t.Errorf("after a copy of %s, it exited with %d and said %s", name, status, output)
			}
		}
		logged(client, insert)
		if _, output, status := list(); status != 0 {
			t.Errorf("with no copy in the span, it said %s", output)
		}

		// As a proxy of commit ea48181 signs.
		file, err := config.Load(c.ConfigPath("db1"))
		testkit.Must(t, err)
		identity, err := control.NewIdentity(file.Secret.Reveal())
		testkit.Must(t, err)
		key, author := identity.Proxies().AuthorKey(), control.Author{Proxy: control.ProxyNumber("proxy1"), PID: 1}.Append(nil)
		sum := sha256.Sum256(append(key[:], author...))
		do(direct, fmt.Sprintf(alone, true, strings.Repeat("B", 16)+control.TokenDigits.EncodeToString(sum[:10])[:9]+"A"+string(author)))
		if got, output, status := list(); status != 1 || len(got.Last) != 1 || got.Last[0].PID != 1 || !slices.Equal(got.UndatedXIDs, []uint32{uint32(got.Last[0].XID)}) {
			t.Errorf("after a marker of the last release, it exited with %d and said %s", status, output)
		}
	})
}

// A token that has not reached the log would have no original there.
func TestAClientIsNotToldItsToken(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Replicas: testkit.None, Proxies: 1,
		Configure: func(_ string, f *config.File) {
			f.Agent.Settings = map[string]any{"log_statement": "all", "log_parameter_max_length_on_error": -1, "client_min_messages": "log",
				"session_preload_libraries": "auto_explain", "auto_explain.log_min_duration": 0}
		}})
	ctx, direct := testkit.Context(t), testkit.Connect(t, c.PrimaryNode(t).DSN)
	options, err := pgconn.ParseConfig(c.DSN(0))
	testkit.Must(t, err)
	var told strings.Builder
	options.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { fmt.Fprintln(&told, n.Message, n.Detail, n.Where) }
	client, err := pgconn.ConnectConfig(ctx, options)
	testkit.Must(t, err)
	defer client.Close(ctx)
	testkit.Must(t, client.Exec(ctx, "create table t (n int)").Close())
	testkit.Must(t, client.Exec(ctx, "begin; insert into t values (1); set local lock_timeout = 1").Close())
	// The marker cannot take its guard.
	testkit.Must(t, direct.PgConn().Exec(ctx, "select pg_advisory_lock("+probe.GuardClass+", pid) from pg_locks where relation = 't'::regclass and mode = 'RowExclusiveLock'").Close())
	failed, is := errors.AsType[*pgconn.PgError](client.Exec(ctx, "commit").Close())
	if !is {
		t.Fatal("the marker has not failed")
	}
	fmt.Fprintln(&told, failed.Message, failed.Detail, failed.Where)
	if proxy := (control.Author{Proxy: control.ProxyNumber("proxy1")}).Append(nil)[:6]; strings.Contains(told.String(), string(proxy)) || !strings.Contains(told.String(), "insert into t") {
		t.Errorf("the client was told:\n%s", &told)
	}
}
