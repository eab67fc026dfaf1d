package faults_test

import (
	"fmt"
	"slices"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The proxy learns that a function no longer changes a setting, and the standbys never do.
// The catalog is large enough to keep the next primary reading, while the call is waiting for it.
func TestNoStatementGoesByASchemaChangeThatAFailoverLost(t *testing.T) {
	t.Parallel()
	const function = "create or replace function f() returns text language sql as $$ select %s $$"
	cluster, dsn := startWorker(t, local.Options{PGBin: testkit.PGBin(t, 18), Configure: testkit.AwaitSenders})
	pgtest.Exec(t, cluster.DSN(0), fmt.Sprintf(function, "set_config('work_mem', '77MB', false)"),
		`do $$ begin for i in 1..4000 loop execute format('create function f%s() returns int return %1$s', i); end loop; end $$`)
	client, primary := pgtest.Connect(t, dsn), cluster.PrimaryNode(t).DSN
	client.Exec(t, "select f()", "reset work_mem")

	testkit.StopSenders(t, primary, "true")
	pgtest.Exec(t, primary, "set synchronous_commit = off", fmt.Sprintf(function, "'lost'"))
	if rows := client.Exec(t, "begin", "select f()"); !slices.Equal(rows, []string{"lost"}) {
		t.Fatalf("the new definition gave %q", rows)
	}
	client.Exec(t, "rollback")
	cluster.KillPrimary(t)
	if got := client.Exec(t, "begin; select f(); commit")[0]; got != "77MB" {
		t.Fatalf("the surviving definition gave %s", got)
	}
	cluster.Healthy(t)
	for _, node := range cluster.Info().Nodes {
		pgtest.Connect(t, node.DSN).Terminate(t, cluster, "from pg_stat_activity where usename = 'worker'")
	}
	if got := client.Exec(t, "show work_mem")[0]; got != "77MB" {
		t.Errorf("on another backend the session has a work_mem of %s", got)
	}
}
