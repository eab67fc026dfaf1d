package operate

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each request waits for a lock until after the proxy has ended: one has committed a row by then, and one is in its COMMIT.
func TestADrainThatTimesOutTellsWhatBecameOfEachWrite(t *testing.T) {
	t.Parallel()
	cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Proxies: 1, NoRestart: true, Configure: func(member string, f *config.File) {
		testkit.Patient(member, f)
		f.Proxy.DrainTimeout.Duration = time.Second
	}})
	pgtest.Exec(t, cluster.DSN(0), `create table batches (); create table orders ();
		create function gate() returns trigger language plpgsql as 'begin perform pg_advisory_xact_lock_shared(1); return null; end';
		create constraint trigger gate after insert on orders initially deferred for each row execute function gate();
		create procedure batch() language plpgsql as 'begin
			insert into batches default values; commit; perform pg_advisory_xact_lock_shared(1); insert into batches default values; commit; end'`)
	direct := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
	direct.Exec(t, "select pg_advisory_lock(1)")
	requests := map[string]string{
		"call batch()": "08007",
		"begin; insert into orders default values; commit":                                 "57P01",
		"begin; insert into orders default values; select pg_advisory_xact_lock_shared(1)": "57P01",
	}
	answers := map[string]chan error{}
	for text := range requests {
		conn, answer, ctx := testkit.Connect(t, cluster.DSN(0)), make(chan error, 1), testkit.Context(t)
		answers[text] = answer
		go func() {
			_, err := conn.Exec(ctx, text)
			answer <- err
		}()
	}
	testkit.Eventually(t, "all to wait", func() error {
		if len(direct.Exec(t, "select pid from pg_locks where locktype = 'advisory' and objid = 1 and not granted")) < len(requests) {
			return errors.New("some do not")
		}
		return nil
	})
	proxy := cluster.Info().Proxies[0].PID
	signalProxy(t, cluster, 0, syscall.SIGINT)
	for text, want := range requests {
		if err := <-answers[text]; sqlState(err) != want {
			t.Errorf("%s got %v, want %s", text, err, want)
		}
	}
	ends(t, proxy)
	direct.Exec(t, "select pg_advisory_unlock(1); select pg_advisory_lock(1)") // after any backend that lives on
	if stored := direct.Exec(t, "select (select count(*) from batches), (select count(*) from orders)")[0]; stored != "1 0" {
		t.Errorf("the numbers of batches and orders are %s", stored)
	}
}
