package streams

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each fault comes while the subscriber is working through new tables, several at a time and each at another stage.
func TestFaultsFallInFirstSynchronizations(t *testing.T) {
	t.Parallel()
	const perFault, unready = 8, "select count(*) from pg_subscription_rel where srsubstate <> 'r'"
	r := start(t, 18, *standbys)
	subscriber := testkit.StartPostgres(t, 18, "wal_retrieve_retry_interval=100ms", "max_sync_workers_per_subscription=3").DSN
	tables := perFault * *failovers
	schema := []string{"create table rows (id int8, part int, primary key (id, part)) partition by list (part)"}
	for part := range tables {
		schema = append(schema, fmt.Sprintf("create table part%d partition of rows for values in (%[1]d)", part))
	}
	pgtest.Exec(t, r.DSN(0), schema...)
	pgtest.Exec(t, subscriber, "create table events (id int8 primary key)")
	pgtest.Exec(t, subscriber, append(schema, "create subscription subscriber connection '"+r.anyProxy()+"' publication events with (failover, copy_data = false)")...)
	r.awaitCopies(1, "")

	ctx, stop := context.WithCancel(t.Context())
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	conn := testkit.Connect(t, r.DSN(1))
	writer.Go(func() {
		for id := 0; wait.Sleep(ctx, 20*time.Millisecond) == nil; id++ {
			_, _ = conn.Exec(t.Context(), "insert into rows select $1, generate_series(0, $2 - 1)", id, tables) // the table says what was committed
		}
	})
	for i := range *failovers {
		for part := range perFault {
			pgtest.Exec(t, r.DSN(0), fmt.Sprintf("alter publication events add table part%d", i*perFault+part))
		}
		pgtest.Exec(t, subscriber, "alter subscription subscriber refresh publication")
		r.awaitAnswer(subscriber, fmt.Sprintf("select count(*) > %d from pg_subscription_rel where srsubstate <> 'i'", 1+i*perFault+rand.N(perFault/2)), "t")
		time.Sleep(rand.N(200 * time.Millisecond))
		t.Logf("%d: the tables' states are %v", i+1, pgtest.Exec(t, subscriber, "select srsubstate from pg_subscription_rel where srsubstate <> 'r'"))
		if i%3 == 2 {
			testkit.Must(t, r.Switchover(testkit.Context(t), ""))
		} else {
			r.crash()
		}
		r.Healthy(t)
		r.awaitAnswer(subscriber, unready, "0")
	}
	stop()
	writer.Wait()
	const digest = "select count(*) || ' ' || md5(string_agg(id || '.' || part, ' ' order by id, part)) from rows"
	r.awaitAnswer(subscriber, digest, pgtest.Exec(t, r.DSN(0), digest)[0])
}
