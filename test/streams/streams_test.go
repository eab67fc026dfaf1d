package streams

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

var (
	failovers = flag.Int("failovers", 4, "how many the consumers go through")
	standbys  = flag.Int("standbys", 2, "with four, one stays down throughout some of the failovers")
)

func TestConsumersGetEveryCommitThroughFailovers(t *testing.T) {
	t.Parallel()
	r := start(t, 18, *standbys)
	pgtest.Exec(t, r.DSN(0), "select pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")
	received, _ := r.receive("feed", r.anyProxy())
	consumers := map[string]consumer{"pg_recvlogical": received, "the subscription": r.subscribe(18)}
	r.awaitConsumers(consumers)
	stop := r.write(4)
	for _, standby := range r.Standbys(t) {
		r.awaitAnswer(standby.DSN, "select slot_name from pg_replication_slots where synced and not temporary and "+lasting+" order by 1", "feed,subscriber")
	}

	faults := []struct {
		name string
		play func()
	}{
		{"a crash while replication stalls", func() {
			primary := r.PrimaryNode(t)
			conn := pgtest.Connect(t, primary.DSN)
			testkit.StopSenders(t, primary.DSN, "sync_priority > 0")
			conn.Exec(t, "set synchronous_commit = local", "select pg_logical_emit_message(false, 'filler', repeat('x', 500000)); insert into events values (-1)")
			// Each sender has then either sent that, or is being held back.
			r.awaitAnswer(primary.DSN, `select count(*) from pg_stat_replication join pg_stat_activity using (pid)
				where datname = 'app' and (wait_event = 'WaitForStandbyConfirmation' or sent_lsn >= pg_current_wal_flush_lsn())`, "2")
			r.crash()
		}},
		{"a switchover", func() { testkit.Must(t, r.Switchover(testkit.Context(t), "")) }},
		{"a crash with a standby down", func() {
			awaited := pgtest.Exec(t, r.PrimaryNode(t).DSN, "select split_part(current_setting('synchronized_standby_slots'), '_', 3)")[0]
			testkit.Must(t, errors.Join(r.Hold(awaited), r.Kill(awaited)))
			began := time.Now()
			r.awaitConsumers(consumers)
			t.Logf("the streams went on within %v of the death of %s", time.Since(began).Round(time.Millisecond), awaited)
			if *standbys > 2 {
				defer func() { testkit.Must(t, r.Release(awaited)) }()
			} else {
				testkit.Must(t, r.Release(awaited))
			}
			r.crash()
		}},
		{"a crash", r.crash},
	}
	for i := range *failovers {
		if dsn := r.PrimaryNode(t).DSN; i%3 == 0 { // otherwise they have hardly reconnected
			now := pgtest.Exec(t, dsn, "select pg_current_wal_flush_lsn()")[0]
			r.awaitAnswer(dsn, "select count(*) from pg_replication_slots where "+lasting+" and confirmed_flush_lsn >= '"+now+"'", "2")
		}
		fault, began := faults[i%len(faults)], time.Now()
		fault.play()
		r.awaitConsumers(consumers)
		t.Logf("%d: %s, %v", i+1, fault.name, time.Since(began).Round(time.Millisecond))
		r.Healthy(t)
	}

	acknowledged := stop()
	r.awaitConsumers(consumers)
	committed := r.ids(r.DSN(0), "select id from events order by id")
	for _, id := range acknowledged {
		if _, found := slices.BinarySearch(committed, id); !found {
			t.Fatalf("the table lacks %d", id)
		}
	}
	for name, events := range consumers {
		got := events()
		t.Logf("%s has %d events of %d", name, len(got), len(committed))
		if err := checkStream(got, committed, *failovers); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

// checkStream wants each writer's events in order and with no gap. A stream may go back once for each reconnection.
func checkStream(got, committed []int64, reconnections int) error {
	next, furthest, rewinds := map[int64]int{}, map[int64]int{}, map[int64]int{}
	for i, id := range slices.Backward(committed) {
		next[id/perWriter] = i
	}
	for _, id := range got {
		at, found := slices.BinarySearch(committed, id)
		writer := id / perWriter
		switch {
		case !found:
			return fmt.Errorf("it has %d, which was not committed", id)
		case at > next[writer]:
			return fmt.Errorf("it has %d where %d is due", id, committed[next[writer]])
		case at < next[writer]:
			if rewinds[writer]++; rewinds[writer] > reconnections {
				return fmt.Errorf("it repeats %d without a reconnection", id)
			}
		}
		next[writer], furthest[writer] = at+1, max(furthest[writer], at+1)
	}
	for i, id := range committed {
		if i >= furthest[id/perWriter] {
			return fmt.Errorf("it lacks %d", id)
		}
	}
	return nil
}

func TestAStandbyWithoutTheSlotIsPassedOver(t *testing.T) {
	t.Parallel()
	r := start(t, 18, 2, func(member string, f *config.File) {
		f.Agent.Settings["hot_standby_feedback"] = member != "db3"
		f.Nodes[2].Priority = new(9)
	})
	if r.PrimaryNode(t).Name == "db3" {
		testkit.Must(t, r.Switchover(testkit.Context(t), "db1"))
		r.Healthy(t)
	}
	pgtest.Exec(t, r.DSN(0), "select pg_create_logical_replication_slot('feed', 'test_decoding', failover => true)")
	says := func(want string, args ...string) error {
		if output, _ := testkit.Command(t, testkit.Binary(t), append(args, "--config", r.ConfigPath("db1"))...).CombinedOutput(); !strings.Contains(string(output), want) {
			return errors.New(string(output))
		}
		return nil
	}
	testkit.Must(t, says("has not copied all of the logical slots feed", "switchover", "--to", "db3", "--timeout", "2s"))
	testkit.Eventually(t, "a warning", func() error { return says("hot_standby_feedback", "status") })
	const slots = "select slot_name from pg_replication_slots where failover and not temporary"
	old := r.PrimaryNode(t).Name
	r.awaitAnswer(r.Standbys(t)[0].DSN, slots, "feed")
	testkit.Must(t, r.Hold(old))
	r.crash()
	if next := r.PrimaryNode(t); len(pgtest.Exec(t, next.DSN, slots)) != 1 {
		t.Errorf("%s has won without the slot", next.Name)
	}
}

func TestASlotThatCannotFollowIsClearlyGone(t *testing.T) {
	t.Parallel()
	r := start(t, 15, 2)
	pgtest.Exec(t, r.DSN(0), "select pg_create_logical_replication_slot('feed', 'test_decoding')", "create role plain login password '"+pgtest.Password+"'")
	received, complaints := r.receive("feed", r.anyProxy())
	pgtest.Exec(t, r.DSN(0), fmt.Sprintf("insert into events select %d + generate_series(1, 50000)", perWriter)) // more than any buffer holds
	r.awaitConsumers(map[string]consumer{"pg_recvlogical": received})
	testkit.Must(t, checkStream(received(), r.ids(r.DSN(0), "select id from events order by id"), 0))

	login, err := pgconn.ParseConfig(pgtest.As(t, r.DSN(0), "plain"))
	testkit.Must(t, err)
	login.RuntimeParams["replication"] = "database"
	if _, err := pgconn.ConnectConfig(testkit.Context(t), login); err == nil || !strings.Contains(err.Error(), "42501") {
		t.Errorf("a role without REPLICATION gets: %v", err)
	}

	testkit.Must(t, r.Switchover(testkit.Context(t), ""))
	testkit.Eventually(t, "the consumer is told", func() error {
		if !strings.Contains(complaints(), `slot "feed" does not exist`) {
			return errors.New(complaints())
		}
		return nil
	})
}
