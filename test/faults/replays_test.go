package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// fleetRig is a cluster with two proxies, which goes through several failovers.
type fleetRig struct {
	*testkit.Cluster
	network *pgtest.Network
	builtin bool
}

func TestReplaysAcrossTheFleet(t *testing.T) {
	t.Parallel()
	for name, o := range map[string]local.Options{"15": {PGBin: testkit.PGBin(t, 15)}, "18": {PGBin: testkit.PGBin(t, 18)}, "builtin": {Engine: "builtin"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := &fleetRig{builtin: o.Engine == "builtin"}
			o.Proxies = 2
			r.Cluster, r.network = pgtest.StartOnNetwork(t, o)
			pgtest.Exec(t, r.DSN(0), "create table rows (n int); insert into rows values (1); create table log (n serial, who text, lock text)")
			for _, step := range []struct {
				name string
				run  func(*testing.T)
			}{
				{"a prompt proxy's replays keep their locks", r.promptProxy},
				{"a paused proxy's replays fail, and others go on", r.pausedProxy},
				{"a transaction that lost its locks before the crash is not replayed", r.endedBackend},
				{"shown values are not issued again", func(t *testing.T) { r.shownValues(t, "prompt", false) }},
				{"nor are those of a paused proxy", func(t *testing.T) { r.shownValues(t, "paused", true) }},
			} {
				r.Healthy(t)
				t.Run(step.name, step.run)
			}
		})
	}
}

// contest is a transaction on the first proxy that holds a lock, and one on the second that waits for it.
type contest struct {
	lock           string
	holder, waiter *pgtest.Client
	waited         chan error
}

// contests starts one for a row and one for an advisory lock. A holder is slow to
// take its lock, so that only being held back keeps the waiter from getting it first.
func (r *fleetRig) contests(t *testing.T) []*contest {
	pgtest.Exec(t, r.DSN(1), "delete from log")
	all := []*contest{{lock: "select n from rows for update"}, {lock: "select pg_advisory_xact_lock(7)"}}
	for _, c := range all {
		c.holder, c.waiter, c.waited = pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(1)), make(chan error, 1)
		c.holder.Exec(t, "begin", "select pg_sleep(0.05)", c.lock)
		go func() {
			_, err := c.waiter.Must("Query " + c.lock + "; " + c.note("waiter"))
			c.waited <- err
		}()
	}
	primary := pgtest.Connect(t, r.PrimaryNode(t).DSN)
	testkit.Eventually(t, "both wait", func() error {
		if n := primary.Exec(t, "select count(*) from pg_locks where not granted")[0]; n != "2" {
			return fmt.Errorf("%s do", n)
		}
		return nil
	})
	return all
}

func (c *contest) note(who string) string {
	return fmt.Sprintf("insert into log (who, lock) values ('%s', '%s')", who, c.lock)
}

// finish lets each holder commit, and checks its error and who has had the lock, in order.
func (r *fleetRig) finish(t *testing.T, contests []*contest, failure string, order ...string) {
	t.Helper()
	for _, c := range contests {
		replies, err := c.holder.Do("Query " + c.note("holder") + "; commit")
		if testkit.Must(t, err); replies.Failure() != failure {
			t.Errorf("the holder of %q should get %q, and got\n%s", c.lock, failure, replies)
		}
		c.holder.Exec(t, "rollback")
		testkit.Must(t, testkit.Receive(t, c.waited))
		if got := pgtest.Exec(t, r.DSN(1), "select who from log where lock = '"+c.lock+"' order by n"); !slices.Equal(got, order) {
			t.Errorf("%q went to %v, want %v", c.lock, got, order)
		}
	}
}

// awaitWaiters returns once they have committed, and leaves that for finish to see.
func awaitWaiters(t *testing.T, contests []*contest) {
	for _, c := range contests {
		c.waited <- testkit.Receive(t, c.waited)
	}
}

func (r *fleetRig) pauseFirstProxy(t *testing.T) (resume func()) {
	resume = testkit.Freeze(t, r.ProxyPIDs("proxy1")...)
	t.Cleanup(resume)
	return resume
}

func (r *fleetRig) promptProxy(t *testing.T) {
	contests := r.contests(t)
	r.KillPrimary(t)
	pgtest.Exec(t, r.DSN(1), "insert into log (who) values ('other work')")
	r.finish(t, contests, "", "holder", "waiter")
}

func (r *fleetRig) pausedProxy(t *testing.T) {
	contests := r.contests(t)
	resume := r.pauseFirstProxy(t)
	r.KillPrimary(t)
	awaitWaiters(t, contests)
	resume()
	r.finish(t, contests, "ERROR 40001", "waiter")
}

// The proxy hears of its backends' end and of the crash together, and is in time for the replays.
func (r *fleetRig) endedBackend(t *testing.T) {
	contests := r.contests(t)
	resume := r.pauseFirstProxy(t)
	pgtest.Exec(t, r.PrimaryNode(t).DSN, "select pg_terminate_backend(pid) from pg_stat_activity where state = 'idle in transaction'")
	awaitWaiters(t, contests)
	r.KillPrimary(t)
	resume()
	for _, c := range contests {
		// A session that was ended on purpose may be closed, as it would be directly.
		if replies, err := c.holder.Do("Query " + c.note("holder") + "; commit"); err == nil && replies.Failure() == "" {
			t.Errorf("the holder of %q committed after its waiter", c.lock)
		}
		testkit.Must(t, testkit.Receive(t, c.waited))
	}
	if n := pgtest.Exec(t, r.DSN(1), "select count(*) from log")[0]; n != "2" {
		t.Errorf("there are %s rows, want the waiters' 2", n)
	}
}

// The standbys never get the log of the draws, and the proxy has no time to say anything.
func (r *fleetRig) shownValues(t *testing.T, name string, paused bool) {
	draws, standbys := pgtest.OpenDraws(t, r.DSN(0), name, r.builtin), r.Standbys(t)
	draws.Reserve(t, r.PrimaryNode(t).DSN, r.DSN(1), name)
	delayLog := func(d time.Duration) {
		for _, n := range standbys {
			r.network.Delay(n.Name, 0, d)
		}
	}
	delayLog(time.Minute)
	testkit.Must(t, draws.ShowReserved())
	draws.Start(t)
	resume := func() {}
	if paused {
		resume = r.pauseFirstProxy(t)
	}
	delayLog(0) // the old primary's log stays behind what is already late
	r.KillPrimary(t)
	draws.Check(t, r.DSN(1), resume)
}
