package postgres_test

import (
	"context"
	"encoding/json"
	"testing"

	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/tools/testkit"
)

func TestWorkersAreHeldFromAPromotionThatSomebodyElseMakes(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const held = "exists (select from pg_locks join pg_stat_subscription using (pid) where not granted)"
		a, b := newPair(t, version)
		a.exec(`create subscription "it's $$" connection 'host=/nowhere' publication feed with (connect = false, synchronous_commit = on)`, `alter subscription "it's $$" enable`)
		a.want(subscription.SyncingQuery, "")
		a.exec("select pg_replication_origin_create('mine')", "update pg_replication_origin set roname = format('pg_%s_1', oid) from pg_subscription where roname = 'mine'")
		a.awaitReplay(b)
		var syncing []subscription.Subscription
		testkit.Must(t, json.Unmarshal([]byte(b.text(subscription.SyncingQuery)), &syncing))

		ctx, release := context.WithCancel(b.ctx)
		defer release()
		ended := make(chan error, 1)
		go func() { ended <- syncing[0].HoldFromPromotion(ctx, b.Admin()) }()
		b.await("exists (select from pg_stat_activity where wait_event = 'PgSleep')")
		b.settle()
		b.exec("select pg_promote()")
		b.await(held)
		release()
		t.Log("it has ended:", testkit.Receive(t, ended))
		b.await("not " + held + " and not exists (select from pg_stat_activity where application_name = 'holdfast turnstile')")
	})
}
