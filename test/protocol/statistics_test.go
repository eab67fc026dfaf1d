package protocol

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestStatisticsCountTheReadsOfEveryNode(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, NoRestart: true})
		dsn := cluster.DSN(0)
		createRoles(t, dsn)
		boss, alice := pgtest.Connect(t, dsn), pgtest.Connect(t, pgtest.As(t, dsn, "alice"))
		alice.Exec(t, `create table orders (id int primary key, code int); insert into orders select n, n from generate_series(1, 1000) n;
			create index by_code on orders (code);
			create view unused as select indexrelname from pg_stat_user_indexes where idx_scan = 0;
			create view scanned as select relname, seq_scan from pg_stat_user_tables;
			create view sizes as select relname, n_tup_ins from pg_stat_user_tables;
			create function scans() returns numeric language sql as 'select sum(idx_scan) from pg_stat_user_tables'`, "set enable_seqscan = off")
		expect := func(c *pgtest.Client, text string, want ...any) {
			t.Helper()
			if got := c.Exec(t, text); !slices.Equal(got, []string{strings.TrimSpace(fmt.Sprintln(want...))}) {
				t.Errorf("%s: got %q, want %v", text, got, want)
			}
		}
		expect(alice, "select n_tup_ins from sizes", 1000)

		// A read may run twice, so those in between are counted by the servers themselves.
		primary := cluster.PrimaryNode(t)
		read := func() {
			testkit.Eventually(t, "a replica to serve a read", func() error {
				if alice.Exec(t, "select current_setting('holdfast.node') from orders where code = 7")[0] == primary.Name {
					return errors.New("the primary did")
				}
				return nil
			})
		}
		for range 5 {
			read()
		}
		const scans = "select idx_scan from pg_stat_user_indexes where indexrelname = 'by_code'"
		shown, sum := alice.Exec(t, scans)[0], 0
		for _, node := range cluster.Info().Nodes {
			n, err := strconv.Atoi(pgtest.Exec(t, node.DSN, scans)[0])
			testkit.Must(t, err)
			sum += n
		}
		if shown != fmt.Sprint(sum) || sum < 5 {
			t.Fatalf("the proxy shows %s scans, and the nodes %d", shown, sum)
		}
		expect(boss, "select idx_scan, idx_tup_fetch, pg_stat_get_numscans('by_code'::regclass) from pg_stat_all_tables where relname = 'orders'", sum, sum, sum)
		replies, err := alice.Must("Parse s " + scans + " | Call s | Sync")
		if testkit.Must(t, err); !slices.Equal(replies.Of("DataRow"), []string{shown}) {
			t.Errorf("a prepared statement shows:\n%s", replies)
		}
		for _, text := range []string{"table unused", "table scanned", "select scans()"} {
			replies, err := alice.Do("Query " + text)
			if testkit.Must(t, err); replies.Failure() != "ERROR 0A000" {
				t.Errorf("%s, which cannot count the standbys' reads, gave:\n%s", text, replies)
			}
		}
		boss.Exec(t, "create view commits as select xact_commit from pg_stat_database")
		if replies, err := boss.Must("Query table commits"); err != nil || len(replies.Of("NoticeResponse")) != 1 {
			t.Errorf("a view of the primary's load came without a warning: %v\n%s", err, replies)
		}
		boss.Exec(t, "set holdfast.statistics = 'primary'", "table unused")
		expect(boss, scans, pgtest.Exec(t, primary.DSN, scans)[0])
		boss.Exec(t, "reset holdfast.statistics")

		boss.Exec(t, "create role watcher login password 'secret'; alter role watcher set holdfast.statistics = 'primary'; grant select on unused to watcher")
		pgtest.Exec(t, pgtest.As(t, dsn, "watcher"), "table unused")

		// Only who may reset the primary's counters resets the standbys'.
		alice.Exec(t, "select set_config('holdfast.reset.pg_stat_reset', ',1', true), case when false then pg_stat_reset() end")
		expect(alice, scans, sum)
		for _, reset := range []string{"pg_stat_reset_single_table_counters('by_code'::regclass)", "pg_stat_reset()"} {
			read()
			boss.Exec(t, "select "+reset)
			expect(alice, scans, 0)
		}

		boss.Exec(t, "begin", scans)
		read()
		expect(boss, scans, 0)
		boss.Exec(t, "select pg_stat_clear_snapshot()")
		expect(boss, "select idx_scan > 0 from pg_stat_user_indexes where indexrelname = 'by_code'", "t")
		boss.Exec(t, "commit")

		// A standby that does not answer gives an error or a warning, and never just a lower number.
		agent := cluster.Standbys(t)[0].AgentPID
		testkit.Must(t, syscall.Kill(agent, syscall.SIGKILL))
		replies, err = alice.Do("Query " + scans)
		if testkit.Must(t, err); replies.Failure() != "ERROR 55000" && len(replies.Of("NoticeResponse")) == 0 {
			t.Errorf("without a standby's counters:\n%s", replies)
		}
	})
}
