package streams

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each transaction counts as a writer of its own here, so its events share id / perWriter.

func TestTransactionsArriveWholeThroughFailovers(t *testing.T) {
	t.Parallel()
	r := start(t, 18, *standbys)
	stop := r.overlap(2*time.Millisecond, 10*time.Millisecond, 30*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond, time.Second)
	readers := []*reader{{slot: "prompt"}, {slot: "slow", confirmsEvery: 1500 * time.Millisecond}, {slot: "resuming", resumes: true, confirmsEvery: 400 * time.Millisecond}}
	consumers := map[string]consumer{}
	for _, c := range readers { // they are made beside open transactions
		consumers[c.slot] = r.read(c)
	}
	subscribed := r.subscribe(18)
	consumers["the subscription"] = subscribed
	r.awaitConsumers(consumers)
	before := byTransaction(r.ids(r.PrimaryNode(t).DSN, "select id from events order by id"))

	anyStandby := func() local.NodeInfo { return r.Standbys(t)[rand.N(*standbys)] }
	switchTo := func(name string) {
		r.Healthy(t)
		r.awaitCopies(len(consumers), name)
		testkit.Must(t, r.Switchover(testkit.Context(t), name))
	}
	faults := []struct {
		name string
		play func()
	}{
		{"a crash, a rewind and a switchover back", func() {
			old := r.PrimaryNode(t)
			conn := pgtest.Connect(t, old.DSN)
			testkit.StopSenders(t, old.DSN, "sync_priority > 0")
			conn.Exec(t, "set synchronous_commit = local", "insert into events values (-1)")
			r.crash()
			switchTo(old.Name)
		}},
		{"a crash", r.crash},
		{"a switchover to a new copy", func() {
			node := anyStandby()
			testkit.Must(t, errors.Join(r.Hold(node.Name), r.Kill(node.Name), os.RemoveAll(node.DataDir), r.Release(node.Name)))
			switchTo(node.Name)
		}},
		{"a switchover", func() { switchTo("") }},
	}
	for i := range *failovers {
		r.awaitCopies(len(consumers), "")
		fault, began := faults[i%len(faults)], time.Now()
		fault.play()
		r.awaitConsumers(consumers)
		t.Logf("%d: %s, %v", i+1, fault.name, time.Since(began).Round(time.Millisecond))
		r.Healthy(t)
	}

	acknowledged := stop()
	r.awaitConsumers(consumers)
	stored := r.ids(r.DSN(0), "select id from events order by id")
	committed := byTransaction(stored)
	for _, number := range acknowledged {
		if len(committed[number]) != perTransaction {
			t.Fatalf("of the acknowledged transaction %d, the table has %v", number, committed[number])
		}
	}
	if got := slices.Sorted(slices.Values(subscribed())); !slices.Equal(got, stored) {
		t.Errorf("the subscription has %d events, and the table %d", len(got), len(stored))
	}
	for _, c := range readers {
		due := maps.Clone(committed)
		maps.DeleteFunc(due, func(number int64, _ []int64) bool { return before[number] != nil })
		for _, events := range c.received() {
			number := events[0] / perWriter
			if delete(due, number); events[0] < 0 || number > 0 && !slices.Equal(events, committed[number]) {
				t.Fatalf("%s got %v, where %v was committed", c.slot, events, committed[number])
			}
		}
		if t.Logf("%s got %d transactions, of %d", c.slot, len(c.received()), len(committed)); len(due) > 0 {
			t.Errorf("%s lacks %v", c.slot, due)
		}
	}
}

func byTransaction(ids []int64) map[int64][]int64 {
	transactions := map[int64][]int64{}
	for _, id := range ids {
		transactions[id/perWriter] = append(transactions[id/perWriter], id)
	}
	return transactions
}

// awaitCopies waits until that standby has so many, or else any one.
func (r *rig) awaitCopies(want int, name string) {
	r.Helper()
	testkit.Eventually(r, "a standby has the slots", func() (err error) {
		for _, node := range r.Standbys(r) {
			if name != "" && node.Name != name {
				continue
			}
			failure := run(r.Context(), node.DSN, 0, fmt.Sprintf(`do $$ begin assert (select count(*) from pg_replication_slots
				where synced and not temporary and invalidation_reason is null and %s) = %d; end $$`, lasting, want))
			if err = errors.Join(err, failure); failure == nil {
				return nil
			}
		}
		return errors.Join(err, errors.New("none has"))
	})
}

// run logs in, and pauses for up to that long before each statement.
func run(ctx context.Context, dsn string, pause time.Duration, statements ...string) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for _, sql := range statements {
		time.Sleep(rand.N(pause + 1))
		if _, err := conn.Exec(ctx, sql); err != nil {
			return err
		}
	}
	return nil
}

const perTransaction = 3

// overlap has a client write transactions at each pace. Meanwhile the slots' restart_lsn and catalog_xmin move often, and VACUUM removes what they allow.
// stop returns the transactions that were acknowledged.
func (r *rig) overlap(paces ...time.Duration) (stop func() []int64) {
	ctx, cancel := context.WithCancel(r.Context())
	var group sync.WaitGroup
	var last atomic.Int64
	acknowledged := make([][]int64, len(paces))
	for i, pace := range paces {
		dsn := r.DSN(i % 2)
		group.Go(func() {
			for wait.Sleep(ctx, 10*time.Millisecond) == nil {
				number, statements := last.Add(1), []string{"begin"}
				for part := range int64(perTransaction) {
					statements = append(statements, fmt.Sprintf("insert into events values (%d)", number*perWriter+part))
				}
				if run(r.Context(), dsn, pace, append(statements, "commit")...) == nil {
					acknowledged[i] = append(acknowledged[i], number)
				}
			}
		})
	}
	dsn := r.DSN(0)
	group.Go(func() {
		for wait.Sleep(ctx, 100*time.Millisecond) == nil {
			_ = run(r.Context(), dsn, 50*time.Millisecond, "create table if not exists passing (id int)", "drop table passing",
				"select pg_log_standby_snapshot()", "vacuum pg_class, pg_attribute") // a failover may fail them
		}
	})
	r.Cleanup(group.Wait)
	return func() []int64 {
		cancel()
		group.Wait()
		return slices.Concat(acknowledged...)
	}
}
