package protocol

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The one row of edition changes only under an exclusive lock, so a block must find the same each time.
const editions = `
	create table edition as select 0 as n;
	create table shelf as select generate_series(1, 10) as n;
	create table visits (by_default timestamptz default now(), by_trigger timestamptz);
	create function stamp() returns trigger language plpgsql as 'begin new.by_trigger := now(); return new; end';
	create trigger stamp before insert on visits for each row execute function stamp();
	create function reprint(n int) returns void language plpgsql as 'begin truncate edition; insert into edition values (n); end'`

var reprints = []string{
	"begin; lock edition; update edition set n = %d; commit",
	"begin; truncate edition; insert into edition values (%d); commit",
	"select reprint(%d)",
	"alter table edition alter n type int using %d",
	"begin; create table next as select %d as n; drop table edition; alter table next rename to edition; commit",
}

// visit runs a block as an ORM would, and holds it to what one server would give. Its last argument says that no server has failed yet.
func visit(ctx context.Context, conn *pgx.Conn, printed *atomic.Int64, writes bool, unharmed func() bool) error {
	var first, again, shelved int64
	least, before := printed.Load(), time.Now().Truncate(time.Microsecond)
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := tx.QueryRow(ctx, "select n from edition").Scan(&first); err != nil {
			return err
		}
		answered := time.Now()
		if err := tx.QueryRow(ctx, "select count(*) from shelf where n > $1", 3).Scan(&shelved); err != nil {
			return err
		}
		if err := tx.QueryRow(ctx, "select max(n) from edition").Scan(&again); err != nil {
			return err
		}
		if first < least || again != first || shelved != 7 {
			return fmt.Errorf("after edition %d a block has read %d and %d, and %d of 7 rows", least, first, again, shelved)
		}
		if !writes {
			return nil
		}
		var times [2]time.Time
		if _, err := tx.Exec(ctx, "delete from edition where n < 0"); err != nil { // which passes any DDL that waits for the block
			return err
		}
		if err := tx.QueryRow(ctx, "insert into visits default values returning *").Scan(&times[0], &times[1]); err != nil {
			return err
		}
		if !times[0].Equal(times[1]) || times[0].Before(before) || times[0].After(answered) && unharmed() {
			return fmt.Errorf("a block that began at %v and was answered by %v has the times %v", before, answered, times)
		}
		return nil
	})
}

func TestACrowdsBlocksGiveWhatOneServerWould(t *testing.T) {
	t.Parallel()
	cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Proxies: 2, Backends: 40})
	cluster.Healthy(t)
	pgtest.Exec(t, cluster.DSN(0), editions)
	var printed, visits atomic.Int64
	var harmed, over atomic.Bool
	var crowd sync.WaitGroup
	defer crowd.Wait()
	defer over.Store(true)
	for i := range 12 {
		config, err := pgx.ParseConfig(cluster.DSN(0))
		testkit.Must(t, err)
		config.DefaultQueryExecMode = []pgx.QueryExecMode{pgx.QueryExecModeCacheStatement, pgx.QueryExecModeExec, pgx.QueryExecModeSimpleProtocol}[i%3]
		conn, err := pgx.ConnectConfig(t.Context(), config)
		testkit.Must(t, err)
		crowd.Go(func() {
			defer conn.Close(context.Background())
			for n := 0; !over.Load(); n++ {
				err := visit(t.Context(), conn, &printed, n%4 == 0, func() bool { return !harmed.Load() })
				if failure, is := errors.AsType[*pgconn.PgError](err); err != nil && (!harmed.Load() || !is || failure.Code != "40001") {
					t.Error(err)
					return
				}
				visits.Add(1)
			}
		})
	}
	// Each change meets blocks that replicas are answering.
	offloaded := func() {
		from, visited := metric(t, cluster, "holdfast_block_reads_total"), visits.Load()
		testkit.Eventually(t, "replicas to answer reads in blocks", func() error {
			if !t.Failed() && (metric(t, cluster, "holdfast_block_reads_total") < from+30 || visits.Load() < visited+12) {
				return errors.New("the primary does")
			}
			return nil
		})
	}
	reprint := func(dsns ...string) {
		for _, dsn := range dsns {
			printer := pgtest.Connect(t, dsn)
			for _, text := range reprints {
				offloaded()
				printer.Exec(t, fmt.Sprintf(text, printed.Load()+1))
				printed.Add(1)
			}
			offloaded()
			printer.Exec(t, "vacuum full edition")
		}
	}
	reprint(cluster.DSN(0), cluster.DSN(1), cluster.PrimaryNode(t).DSN)
	harmed.Store(true)
	cluster.KillPrimary(t)
	offloaded()
	reprint(cluster.DSN(1))
}
