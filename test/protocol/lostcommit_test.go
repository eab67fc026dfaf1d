package protocol

import (
	"errors"
	"fmt"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The event loop does not analyse the procedure's new body, and that is no reason to think that it has left state.
func TestASessionOutlivesAnUnknownOutcomeWhoseProcedureHasChanged(t *testing.T) {
	t.Parallel()
	cluster, tap, dsn := startSmall(t, 18, 20)
	define := func(n int) string {
		return fmt.Sprintf("create or replace procedure step() language plpgsql as $$ begin insert into t values (%d); commit; end $$", n)
	}
	pgtest.Exec(t, dsn, "create table t (n int)", define(1))
	server, client, answer := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), pgtest.Connect(t, dsn), make(chan string, 1)
	cut := tap.CutTagged(pgtest.ToProxy, 0)
	go func() {
		replies, _ := client.Do("Query call step() -- " + cut.Tag)
		answer <- replies.Failure()
	}()
	testkit.Eventually(t, "the call commits", func() error {
		if server.Exec(t, "select 1 from t") == nil {
			return errors.New("there is no row")
		}
		return nil
	})
	pgtest.Exec(t, dsn, define(2))
	cut.Sever()
	if got := testkit.Receive(t, answer); got != "ERROR 08007" {
		t.Errorf("the call got %q", got)
	}
	wantRows(t, client, "Query table t", "1")
}

// The agent's look waits for a lock until the writes have been answered.
func TestASessionIsJudgedAtItsNextStatementIfItCannotBeInTime(t *testing.T) {
	t.Parallel()
	cluster, tap, dsn := startSmall(t, 18, 20)
	const define = "create or replace function %s() returns void language plpgsql as $$ begin insert into t values (1); %s end $$"
	pgtest.Exec(t, dsn, "create table t (n int)", fmt.Sprintf(define, "same", ""), fmt.Sprintf(define, "changed", ""))
	server, answers := pgtest.Connect(t, cluster.PrimaryNode(t).DSN), make(chan error, 2)
	same, changed := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
	var cuts []*pgtest.Cut
	for name, client := range map[string]*pgtest.Client{"same": same, "changed": changed} {
		cut := tap.CutTagged(pgtest.ToProxy, 0)
		go func() {
			_, err := client.Do("Run select " + name + "() -- " + cut.Tag + " | Sync")
			answers <- err
		}()
		cuts = append(cuts, cut)
		testkit.Eventually(t, "the call commits", func() error {
			if len(server.Exec(t, "table t")) < len(cuts) {
				return errors.New("there is no row")
			}
			return nil
		})
	}
	pgtest.Exec(t, dsn, fmt.Sprintf(define, "changed", "set work_mem = '77MB';"))
	server.Exec(t, "begin", "lock pg_enum")
	for _, cut := range cuts {
		cut.Sever()
	}
	for range cuts {
		testkit.Must(t, testkit.Receive(t, answers))
	}
	server.Exec(t, "rollback")
	wantRows(t, same, "Query select count(*) from t", "2")
	if replies, _ := changed.Do("Query show work_mem"); replies.Failure() != "FATAL 08006" {
		t.Errorf("the session whose function may have changed a setting went on:\n%s", replies)
	}
}
