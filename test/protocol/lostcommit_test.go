package protocol

import (
	"errors"
	"fmt"
	"testing"

	"holdfast/internal/testkit"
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
