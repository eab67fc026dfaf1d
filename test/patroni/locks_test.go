package patroni

import (
	"fmt"
	"testing"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

func TestAStandbyWithADeadTransactionsLockServesNoReads(t *testing.T) {
	const locks = "select count(*)::text from pg_locks where relation = 't'::regclass and mode = 'AccessExclusiveLock'"
	r := startWith(t, peers.Object{"max_prepared_transactions": 2})
	old, epoch := r.primary(), r.healthy().Epoch
	app, admin := testkit.Connect(t, r.dsns[0]), testkit.Connect(t, old.URL.String())
	r.run(app, "create table t (id int)")
	r.run(admin, "begin; create table other (); prepare transaction 'old'")
	r.run(admin, "begin; alter table t add more int")
	r.run(app, "create table flushes ()")
	for _, m := range r.patroni.Members {
		conn := testkit.Connect(t, m.URL.String())
		r.await(conn, locks, "1")
		testkit.Must(t, conn.Close(testkit.Context(t)))
	}
	r.depose(old)
	local.KillServer(old.DataDir)
	r.awaitEpochAfter(epoch)

	var primary string
	awaitStandby := func(locked bool) {
		testkit.Eventually(t, fmt.Sprint("a standby's being locked is ", locked), func() error {
			status, err := r.agents.Status(testkit.Context(t))
			for _, n := range status.Nodes {
				if primary = status.Primary; n.Streaming && n.Readable != locked && (n.Detail == postgres.LockedWarning) == locked {
					return nil
				}
			}
			return fmt.Errorf("%+v (error: %w)", status, err)
		})
	}
	awaitStandby(true)
	for range 50 {
		if got := answer(testkit.Context(t), app, "select count(*)::text from t"); got != "0" {
			t.Fatalf("a read got %s", got)
		}
	}
	for _, m := range r.patroni.Members {
		if m.Name == primary {
			admin = testkit.Connect(t, m.URL.String())
		}
	}
	r.run(admin, "commit prepared 'old'")
	r.run(admin, "checkpoint")
	awaitStandby(false)
}
