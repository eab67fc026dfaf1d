package assess_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/assess"
	"holdfast/internal/tools/testkit"
)

const schema = `create table t (id serial primary key, v text); create table u (id int primary key, v text); insert into u values (1);
	create table gone (); create unlogged table cache (k int); insert into cache values (1); create unlogged table empty (k int);
	create function peek() returns bigint language sql as 'select count(*) from u';
	create function bump() returns void language sql as 'update u set v = null where id = 1';
	create function draw() returns bigint language sql as 'select nextval(''t_id_seq'')';
	create extension sslinfo; create table visits (origin inet default inet_client_addr()); create policy proved on visits using (ssl_is_used());
	create role guest login password 'test-password'; alter role guest set default_transaction_read_only = on`

// traffic has one transaction a line, and what it is to count as. A | parts its requests, and a ! marks one that fails.
var traffic = [][2]string{
	{"select * from t where v = 'secret' /* secret */", "replica"},
	{"select peek()", "replica"},
	{"select bump()", ""},
	{"select * from t for update", ""},
	{"begin | insert into t (v) values ('secret') returning id | commit", ""},
	{"begin | insert into t (v) values ('secret') | !select 1/0 | rollback", ""},
	{"begin isolation level serializable | update u set v = 'secret' where id = 1 | commit", "snapshot_isolation"},
	{"begin; insert into cache values (7654321); commit", "unlogged_table"},
	{"begin | delete from t where id = (select id from t limit 1 for update skip locked) | commit", "rows_by_chance"},
	{"begin | insert into t (v) select v from u | commit", "rows_changed"},
	{"prepare p as select setval('t_id_seq', 7654321)", ""},
	{"execute p", "sets_sequence"},
	{"select pg_advisory_lock(7654321)", "advisory_locks"},
	{"declare c cursor with hold for select * from t | fetch 10 c | close c", ""},
	{"begin | declare d cursor with hold for select * from t | commit | close d", "held_cursors held_cursors"},
	{"begin | select draw() | commit", "drawn_by_code"},
	{"begin | select v from u | select v from t where id = 1 | update u set v = null where id = 1 | select v from u | commit", "in_block in_block"},
	{"begin isolation level repeatable read | select v from u | commit", "snapshot_isolation"},
	{"select * from gone", "missing_object"},
	{"set default_transaction_isolation = 'repeatable read'", ""},
	{"select * from u", ""},
	{"update u set v = 'secret' where id = 1", "snapshot_isolation"},
	{"reset all", ""},
	{"create temp table scratch (k int)", "temporary_tables temporary_tables"},
	{"begin | select * from t", "partly_logged"},
}

func TestARoleWithNoPrivilegeAssessesAServerAndItsLog(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		ctx := testkit.Context(t)
		pg := testkit.StartPostgres(t, version, "logging_collector=on", "log_destination=stderr,csvlog,jsonlog", "log_filename=test.log", "log_line_prefix=%m [%p] %q%u@%d %v ", "autovacuum=off")
		owner := testkit.Connect(t, pg.DSN)
		must := func(_ any, err error) { t.Helper(); testkit.Must(t, err) }
		must(owner.Exec(ctx, schema))

		app := testkit.Connect(t, pg.DSN+"?log_transaction_sample_rate=1")
		want := map[string]int{"replica": 1}
		// Two batches, each of which is one transaction.
		for _, last := range []string{"select 2", "update u set v = 'secret' where id = 1"} {
			var batch pgx.Batch
			batch.Queue("select * from t where v = $1", "secret")
			batch.Queue(last)
			testkit.Must(t, app.SendBatch(ctx, &batch).Close())
		}
		for _, tx := range traffic {
			for request := range strings.SplitSeq(tx[0], " | ") {
				sql, fails := strings.CutPrefix(request, "!")
				if err := app.PgConn().Exec(ctx, sql).Close(); fails != (err != nil) {
					t.Fatalf("%s: %v", sql, err)
				}
			}
			for word := range strings.FieldsSeq(tx[1]) {
				want[word]++
			}
		}
		must(owner.Exec(ctx, "drop table gone"))
		_, _ = owner.Exec(ctx, "select the_end") // which is logged behind all that
		var before, after string
		const nextXID = "select pg_snapshot_xmax(pg_current_snapshot())::text"
		testkit.Must(t, owner.QueryRow(ctx, nextXID).Scan(&before))

		for _, name := range []string{"test.log", "test.csv", "test.json"} {
			var log []byte
			testkit.Eventually(t, "the log is written", func() (err error) {
				if log, err = os.ReadFile(filepath.Join(pg.DataDir, "log", name)); !bytes.Contains(log, []byte("select the_end")) || !bytes.HasSuffix(log, []byte("\n")) {
					return errors.Join(errors.New("it lacks its end"), err)
				}
				return nil
			})
			a, err := assess.Begin(ctx, strings.Replace(pg.DSN, "//postgres:", "//guest:", 1))
			testkit.Must(t, err)
			testkit.Must(t, a.Read(ctx, bytes.NewReader(log), ""))
			r, err := a.Report()
			testkit.Must(t, err)
			var text strings.Builder
			testkit.Must(t, r.Print(&text, 100))

			got := map[string]int{"replica": r.Total.OnReplicas, "in_block": r.Total.BlockReads}
			for _, f := range r.Faults {
				got[f.Reason] += f.Transactions
			}
			if fmt.Sprint(got) != fmt.Sprint(want) || r.Total.Transactions != len(traffic)+2 || r.Total.Unknown != 3 {
				t.Errorf("%s gave %v, and not %v:\n%s", name, got, want, &text)
			}
			lacks := func(name string) bool {
				return !slices.ContainsFunc(r.Notes, func(f assess.Finding) bool { return slices.Equal(f.Names, []string{"app: " + name}) })
			}
			if len(r.Obstacles) != 0 || slices.ContainsFunc([]string{"public.cache", "default value for column origin of table public.visits", "policy proved on table public.visits"}, lacks) {
				t.Errorf("the obstacles are %v, and the notes %v", r.Obstacles, r.Notes)
			}
			if all := fmt.Sprint(r, &text); strings.Contains(all, "secret") || strings.Contains(all, "7654321") || !strings.Contains(all, "app: insert into cache values (?)") {
				t.Errorf("the report has a value, or lacks a statement:\n%s", &text)
			}
		}
		if testkit.Must(t, owner.QueryRow(ctx, nextXID).Scan(&after)); after != before {
			t.Errorf("the next xid went from %s to %s", before, after)
		}
	})
}
