package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestCommitsListsTheLastOfEachClientOfALostProxy(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None, NoRestart: true})
		ctx, direct := testkit.Context(t), testkit.Connect(t, c.PrimaryNode(t).DSN)
		a, b, elsewhere := testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(0)), testkit.Connect(t, c.DSN(1))
		do := func(conn *pgx.Conn, statements ...string) {
			for _, sql := range statements {
				_, err := conn.Exec(ctx, sql)
				testkit.Must(t, err)
			}
		}
		do(direct, "create table t (n int primary key)", "select pg_create_physical_replication_slot('keep', true)")
		do(a, "insert into t values (1)")
		do(b, "begin", "insert into t values (2)", "savepoint s", "insert into t values (20)", "commit")
		do(direct, "select pg_switch_wal()")
		between := time.Now()
		do(a, "insert into t values (3)", "begin", "insert into t values (4)", "rollback")
		do(elsewhere, "insert into t values (5)")
		do(direct, "select pg_logical_emit_message(true, 'holdfast', 'junk'), pg_switch_wal()")
		testkit.Must(t, c.Kill("proxy1"))

		wrote := func(conn *pgx.Conn, n int) (line string) {
			testkit.Must(t, direct.QueryRow(ctx, "select xmin::text from t where n = $1", n).Scan(&line))
			return fmt.Sprintln(conn.PgConn().Conn().LocalAddr(), conn.PgConn().PID(), line)
		}
		command := []string{"commits", "proxy1", "--config", c.ConfigPath("db1")}
		for flag, want := range map[string]string{
			"--span=1h":  wrote(a, 3) + wrote(b, 2),
			"--span=1ns": wrote(a, 3),
			"--before=" + between.Format(time.RFC3339Nano): wrote(b, 2) + wrote(a, 1),
		} {
			var commits control.Commits
			output, _ := run(t, append(command, "--json", flag)...)
			err, got := json.NewDecoder(strings.NewReader(output)).Decode(&commits), ""
			for _, commit := range commits.Last {
				if time.Since(commit.Time).Abs() < testkit.Patience {
					got += fmt.Sprintln(commit.Address, commit.PID, commit.XID)
				}
			}
			if err != nil || got != want {
				t.Errorf("with %s it said\n%s\nwant\n%s", flag, output, want)
			}
		}
		expect(t, 1, a.PgConn().Conn().LocalAddr().String(), command...) // the junk names no client
		expect(t, 1, `no commit through a proxy named "proxy9"`, "commits", "proxy9", "--config", c.ConfigPath("db1"))
		expect(t, 1, "takes the cluster's secret", "commits", "proxy1", "--config", c.ConfigPath("proxy2"))
	})
}

func TestCommitsLeavesOutNothingThatHasCommittedOrStillMay(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None, Proxies: 1})
		ctx, direct := testkit.Context(t), testkit.Connect(t, c.PrimaryNode(t).DSN)
		do := func(conn *pgx.Conn, sql string) {
			_, err := conn.Exec(ctx, sql)
			testkit.Must(t, err)
		}
		number := func(conn *pgx.Conn, sql string) (n uint64) {
			testkit.Must(t, conn.QueryRow(ctx, "select ("+sql+")::text::int8").Scan(&n))
			return n
		}
		file, err := config.Load(c.ConfigPath("db1"))
		testkit.Must(t, err)
		identity, err := control.NewIdentity(file.Secret.Reveal())
		testkit.Must(t, err)
		// A commit that is slow has logged its marker, and nothing more.
		begin := func(pid uint32, work string) (*pgx.Conn, uint64) {
			conn := testkit.Connect(t, c.PrimaryNode(t).DSN)
			token := control.Author{Proxy: control.ProxyNumber("proxy1"), PID: pid}.Append([]byte(strings.Repeat(fmt.Sprint(pid), control.SecretDigits)))
			_, epoch, err := c.Primary(ctx)
			testkit.Must(t, err)
			identity.Proxies().AuthorKey().Sign(token, control.Position{Epoch: epoch, LSN: control.LSN(number(conn, "pg_current_wal_lsn() - '0/0'"))})
			do(conn, fmt.Sprintf("begin; %s; select pg_logical_emit_message(true, 'holdfast', '%s ' || pg_current_xact_id())", work, token))
			return conn, number(conn, "pg_current_xact_id()")
		}
		do(direct, "create table t (n int); select pg_create_physical_replication_slot('keep', true)")
		slow, slowXID := begin(1, "")
		_, openXID := begin(2, "")
		// Its record is longer than two segments.
		large, largeXID := begin(3, `do $$begin for i in 1..50 loop
			execute format('create view v%s as select %s', i, (select string_agg('1 c' || n, ',') from generate_series(1, 1500) n)); end loop; end$$`)
		do(direct, "checkpoint")
		do(direct, "insert into t values (0)")
		do(direct, "select pg_switch_wal()")
		client := testkit.Connect(t, c.DSN(0))
		do(client, "insert into t values (1)")
		do(slow, "commit")
		do(large, "commit")
		do(client, "do $$begin insert into t values (2); commit; end$$")

		var commits control.Commits
		output, _ := run(t, "commits", "proxy1", "--config", c.ConfigPath("db1"), "--json", "--span", "1ns")
		testkit.Must(t, json.NewDecoder(strings.NewReader(output)).Decode(&commits))
		got := map[uint64]bool{}
		for _, commit := range commits.Last {
			got[commit.XID] = !commit.Time.IsZero()
		}
		if decided, listed := got[openXID]; !got[slowXID] || !got[largeXID] || !listed || decided ||
			!slices.Contains(commits.UnnamedXIDs, uint32(number(direct, "select xmin from t where n = 2"))) {
			t.Errorf("with %d slow, %d open and %d large, it said %s", slowXID, openXID, largeXID, output)
		}
		expect(t, 1, "name no client", "commits", "proxy1", "--config", c.ConfigPath("db1"))
	})
}

func TestCommitsWaitsUntilASilentProxysBackendsHaveEndedThoughItsAgentRestarts(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Replicas: testkit.None, Proxies: 1})
	ctx, node, client := testkit.Context(t), c.PrimaryNode(t), testkit.Connect(t, c.DSN(0))
	direct := testkit.Connect(t, node.DSN)
	for _, sql := range []string{"create table t (n int)", "begin", "insert into t values (1)"} {
		_, err := client.Exec(ctx, sql)
		testkit.Must(t, err)
	}
	writer := func() (pid int) {
		testkit.Must(t, direct.QueryRow(ctx, "select coalesce(min(pid), 0) from pg_locks where relation = 't'::regclass and mode = 'RowExclusiveLock'").Scan(&pid))
		return pid
	}
	await := func(path, text string) {
		testkit.Eventually(t, path+" has "+text, func() error {
			if has, err := os.ReadFile(path); !strings.Contains(string(has), text) {
				return errors.Join(errors.New("not yet"), err)
			}
			return nil
		})
	}
	await(filepath.Join(c.Options.Dir, node.Name, "proxies.json"), fmt.Sprintf(`"PID":%d,`, writer()))
	local.SignalProxy(c.ConfigPath("proxy1"), syscall.SIGSTOP)
	testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGUSR2))
	await(c.LogPath(node.Name), "still the primary")
	testkit.Eventually(t, "the command answers", func() error {
		_, err := c.Control().LastCommits(ctx, control.CommitsRequest{Proxy: "proxy1", Span: time.Second})
		return err
	})
	if pid := writer(); pid != 0 {
		t.Errorf("backend %d could still commit", pid)
	}
}

func TestCommitsNamesTheClientsOfWorkThatHasNoMarker(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		c := testkit.StartCluster(t, local.Options{
			Engine: "postgres", PGBin: testkit.PGBin(t, version), Replicas: testkit.None, Proxies: 1,
			Configure: func(_ string, f *config.File) { f.Agent.Settings = map[string]any{"max_prepared_transactions": "5"} },
		})
		ctx, direct := testkit.LongContext(t), testkit.Connect(t, c.PrimaryNode(t).DSN)
		_, err := testkit.Connect(t, c.DSN(0)).Exec(ctx, `create table t (n int);
			create procedure p() language plpgsql as 'begin insert into t values (9); commit; end'`)
		testkit.Must(t, err)
		// A line is shown by its row, and the latest comes first.
		for script, want := range map[string]string{
			"+1;begin;+2;prepare transaction 'a';commit prepared 'a'":   "2",
			"begin;+1;prepare transaction 'a';+2;commit prepared 'a'":   "1 2",
			"+1;begin;+2;prepare transaction 'a';rollback prepared 'a'": "1",
			"begin;+1;prepare transaction 'PID';+2":                     "open 2",
			"+1;call p();call p()":                                      "called 1",
			"call p();+1":                                               "1",
		} {
			for _, extended := range []bool{false, true} {
				client := testkit.Connect(t, c.DSN(0)).PgConn()
				for sql := range strings.SplitSeq(strings.NewReplacer("+", "insert into t select ", "PID", fmt.Sprint(client.PID())).Replace(script), ";") {
					if extended {
						testkit.Must(t, client.ExecParams(ctx, sql, nil, nil, nil, nil).Read().Err)
					} else {
						testkit.Must(t, client.Exec(ctx, sql).Close())
					}
				}
				var commits control.Commits
				output, _ := run(t, "commits", "proxy1", "--config", c.ConfigPath("db1"), "--json", "--span", "1h")
				testkit.Must(t, json.NewDecoder(strings.NewReader(output)).Decode(&commits))
				var got []string
				for _, commit := range slices.DeleteFunc(commits.Last, func(c control.Commit) bool { return c.PID != client.PID() }) {
					line := "called"
					if commit.Time.IsZero() {
						line = "open"
					} else if !commit.Called {
						testkit.Must(t, direct.QueryRow(ctx, "select n::text from t where xmin::text::int8 = $1", commit.XID).Scan(&line))
					}
					got = append(got, line)
				}
				if strings.Join(got, " ") != want {
					t.Errorf("after %s (extended: %t), the lines are %q, and not %s", script, extended, got, want)
				}
			}
		}
	})
}
