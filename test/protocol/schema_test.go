package protocol

import (
	"fmt"
	"testing"

	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

// The agent polls for such changes, and these statements come before it has.
func TestSchemaChangeMadeDirectlyIsSeenAtOnce(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		direct := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
		a, b := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		for i := range 10 {
			direct.Exec(t, fmt.Sprintf(`create table t%[1]d (n int);
				create function f%[1]d() returns int language sql as 'select %[1]d';
				create function g%[1]d() returns trigger language plpgsql as $$ begin set app.last = '%[1]d'; return null; end $$;
				create trigger g after insert on t%[1]d execute function g%[1]d()`, i))
			a.Exec(t, fmt.Sprintf("insert into t%[1]d values (f%[1]d())", i))
			// If a had kept the only backend, or left its setting there, b would notice.
			wantRows(t, b, "Query select coalesce(current_setting('app.last', true), '') = ''", "t")
			wantRows(t, a, "Query show app.last", fmt.Sprint(i))
		}
	})
}
