package protocol

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// A block is checked once, at its end, unless something needs to know sooner. The event trigger lets these changes pass.
func TestABlockKnowsInTimeWhatAnUnannouncedChangeMadeItDo(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		direct, stranger := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, dsn)
		for i, c := range []struct{ value, then, ask, want string }{
			{"nextval('s@')", "", "select currval('s@')", "2"},
			{"set_config('work_mem', '77MB', false)", "commit", "show work_mem", "77MB"},
			{"set_config('work_mem', '77MB', false)", "savepoint a | Query select 1 / 0 | Query rollback to a | Query commit", "show work_mem", "77MB"},
			{"nextval('s@')", "rollback", "select currval('s@')", "2"},
		} {
			named, client := strings.NewReplacer("@", fmt.Sprint(i)).Replace, pgtest.Connect(t, dsn)
			insert := named("insert into t@ default values")
			stranger.Exec(t, named("create table t@ (v text); create sequence s@"))
			client.Exec(t, named("select nextval('s@')"), insert, "begin")
			direct.Exec(t, named("alter event trigger holdfast_ddl_end disable; alter table t@ alter v set default "+c.value+
				"; alter event trigger holdfast_ddl_end enable always"))
			client.Exec(t, insert)
			if c.then != "" {
				_, err := client.Do("Query " + c.then)
				testkit.Must(t, err)
				wantRows(t, stranger, "Query select current_setting('work_mem'), txid_current() > 0", "4MB t")
			}
			wantRows(t, client, "Query "+named(c.ask), c.want)
			client.Exec(t, "rollback")
		}
	})
}

// The error skips the check, and the next statement needs none of its own.
func TestRowsFollowAWriteThatWasNeverChecked(t *testing.T) {
	t.Parallel()
	_, _, dsn := startSmall(t, 18, 1)
	client := pgtest.Connect(t, dsn)
	client.Exec(t, "create table t (n int not null)", "begin", "savepoint a")
	_, err := client.Do("Query insert into t values (null) | Query rollback to a")
	testkit.Must(t, err)
	wantRows(t, client, "Query show work_mem", "4MB")
	wantRows(t, client, "Query select 7", "7")
}
