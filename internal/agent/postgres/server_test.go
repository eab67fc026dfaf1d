package postgres_test

import (
	"errors"
	"net"
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestServerOutlivesItsAgentAndNoProcessOutlivesStop(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)

		next, err := postgres.New(*a.opts)
		testkit.Must(t, err)
		defer next.Close()
		found, err := next.Inspect(a.ctx)
		if err != nil || !found.Primary || found.Instance != a.Instance() {
			t.Fatalf("a new agent finds %+v (%v), want the primary %q", found, err, a.Instance())
		}
		if status, err := next.Status(a.ctx); err != nil || status.Flushed.Epoch != 2 {
			t.Fatalf("its status is %+v (%v)", status, err)
		}

		// A backend that computes does not notice that its postmaster has died.
		orphan := a.begin("do $$ begin loop end loop; end $$")
		a.await("exists (select from pg_stat_activity where state = 'active' and query like 'do %')")
		testkit.Must(t, a.Process.Signal(syscall.SIGKILL))
		testkit.Receive(t, a.exited)
		testkit.Receive(t, a.exited)
		if len(local.ServerPIDs(a.opts.DataDir)) == 0 {
			t.Fatal("the test has made no orphan")
		}
		testkit.Must(t, next.Stop(a.ctx))
		a.awaitGone()
		if testkit.Receive(t, orphan) == nil {
			t.Fatal("the orphan's statement succeeded")
		}

		// PostgreSQL would restart by itself after a backend's crash, as a primary and on the same timeline.
		testkit.Must(t, a.Start(a.ctx))
		a.want("pg_is_in_recovery()", "true")
		a.promote(3)
		testkit.Must(t, syscall.Kill(int(a.connect().PgConn().PID()), syscall.SIGKILL))
		testkit.Receive(t, a.exited)
	})
}

func TestStandbyTakesOnThePrimarysLargerLimits(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		testkit.Must(t, errors.Join(a.Stop(a.ctx), b.Stop(b.ctx)))
		c.settle()
		a.opts.MaxConnections = 200
		testkit.Must(t, a.Start(a.ctx))
		up := a.promote(3, "c")
		c.follow(up)
		c.await("pg_is_wal_replay_paused()")
		_, err := c.Status(c.ctx)
		testkit.Must(t, err)
		testkit.Receive(t, c.exited)
		testkit.Must(t, errors.Join(c.Stop(c.ctx), c.Start(c.ctx)))
		c.follow(up)
		a.awaitReplay(c)
		c.want("current_setting('max_connections')", strconv.Itoa(200+postgres.SpareConnections+postgres.WatcherConnections))
	})
}

func TestAdoptsOnlyAStoppedPrimaryAndOnlyWhenTold(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		old := testkit.StartPostgres(t, version)
		_, err := testkit.Connect(t, old.DSN).Exec(testkit.Context(t), "create table t as select 1 id")
		testkit.Must(t, err)
		inPlace := func(o *engine.Options) { o.DataDir, o.SuperuserPassword = old.DataDir, old.Password }
		wantError := func(err error, want string) {
			t.Helper()
			if err == nil || !strings.Contains(err.Error(), want) {
				t.Fatalf("got %v, want an error that says %q", err, want)
			}
		}

		stranger := newNode(t, version, "x")
		testkit.Must(t, errors.Join(stranger.Init(stranger.ctx), stranger.Start(stranger.ctx)))
		untold := newNode(t, version, "a", inPlace)
		_, err = untold.Inspect(untold.ctx)
		wantError(err, "adopt = true")
		wantError(untold.Init(untold.ctx), "already holds a database")
		wantError(untold.Rebuild(untold.ctx, stranger.promote(2)), "another cluster's database")

		a := newNode(t, version, "a", inPlace, adopting)
		_, err = a.Inspect(a.ctx)
		wantError(err, "stopped cleanly")
		_, err = engine.Output(a.Command(a.ctx, "pg_ctl", "stop", "-D", old.DataDir))
		testkit.Must(t, err)
		if found, err := a.Inspect(a.ctx); err != nil || !found.HasData {
			t.Fatalf("found %+v, %v", found, err)
		}
		testkit.Must(t, a.Start(a.ctx))
		b := newNode(t, version, "b", func(o *engine.Options) { o.SuperuserPassword = old.Password })
		b.rebuild(a.promote(2, "b"))
		a.exec("insert into t values (2)")
		a.awaitReplay(b)
		b.want(ids, "1,2")

		testkit.Must(t, errors.Join(b.Stop(b.ctx), os.WriteFile(b.DataPath(postgres.FormatFile), []byte("2\n"), 0o600)))
		_, err = b.Inspect(b.ctx)
		wantError(err, "newer holdfast")
	})
}

func TestFilesThatAreNoDatabaseAreLeftAlone(t *testing.T) {
	n := newNode(t, testkit.Versions[0], "a")
	precious := n.DataPath("photos")
	testkit.Must(t, os.WriteFile(precious, nil, 0o600))
	if err := n.Init(n.ctx); err == nil {
		t.Error("Init succeeds")
	}
	_, err := os.Stat(precious)
	testkit.Must(t, err)
}

func TestCheckSettings(t *testing.T) {
	for setting, allowed := range map[string]bool{
		"work_mem=64MB":                    true,
		"wal_level=logical":                true,
		"pg_stat_statements.track=all":     true,
		"search_path=a'\nfsync = off":      true, // and stays one value
		"fsync=off":                        false,
		"Synchronous_Commit=off":           false,
		"synchronous_standby_names=":       false,
		"restart_after_crash=on":           false,
		"recovery_target_time=2020-01-01":  false,
		"include=/etc/other.conf":          false,
		"wal_level=minimal":                false,
		"work_mem\nsynchronous_commit=off": false,
	} {
		name, value, _ := strings.Cut(setting, "=")
		settings := map[string]string{name: value}
		if err := pgconf.CheckSettings(settings); (err == nil) != allowed {
			t.Errorf("%q: got %v", setting, err)
		}
		if allowed && strings.Count(pgconf.Format(settings), "\n") != 1 {
			t.Errorf("%q is written as %q", setting, pgconf.Format(settings))
		}
	}
}

// After a power loss, an open transaction with many subtransactions keeps every node from taking connections.
func TestClosedStandbysStillElectAndFollow(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		_, err := a.connect().Exec(a.ctx, "begin;"+strings.Repeat("savepoint s; insert into t values (0);", 100))
		testkit.Must(t, err)
		a.exec("checkpoint", "insert into t values (1)")
		a.awaitReplay(b, c)
		b.exec("checkpoint")
		c.exec("checkpoint")
		a.exec("checkpoint", "insert into t values (2)")
		a.awaitReplay(b, c)
		open := b.settle()
		c.settle()
		a.wantStuck("insert into t values (3)")
		for _, n := range []*node{a, b, c} {
			testkit.Must(t, errors.Join(n.Stop(n.ctx), n.Start(n.ctx)))
			if _, err := n.Status(n.ctx); err == nil {
				t.Fatalf("%s takes connections, so the test shows nothing", n.opts.Name)
			}
		}
		if closed := b.settle(); closed != open {
			t.Fatalf("the log ends at %s, and ended at %s before the restart", closed, open)
		}
		if settled, err := c.Settle(c.ctx); err != nil || !settled.Undelayed {
			t.Fatalf("it is not known to have no delay (error: %v)", err)
		}
		up := b.promote(3, "a", "c")
		done := b.wantStuck("insert into t values (4)")
		for _, n := range []*node{a, c} {
			if up.History.Contains(n.settle()) {
				testkit.Must(t, n.Follow(n.ctx, up))
			} else {
				n.rebuild(up)
			}
		}
		testkit.Must(t, testkit.Receive(t, done))
		b.exec("checkpoint")
		for _, n := range []*node{a, c} {
			testkit.Eventually(t, n.opts.Name+" has opened", func() error {
				_, err := n.Status(n.ctx)
				return err
			})
			b.awaitReplay(n)
			n.want(ids, "1,2,4")
		}
		if strings.Contains(a.log.String(), "rewind failed") {
			t.Error("the old primary was copied, not rewound")
		}
	})
}

func TestFailedStartBlamesTheDataOnlyWhenItIsToBlame(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, a.Init(a.ctx))
		squatter, err := net.Listen("tcp", a.opts.Listen)
		testkit.Must(t, err)
		if err := a.Start(a.ctx); !errors.Is(err, cluster.ErrNotTheData) {
			t.Errorf("with its port taken: %v", err)
		}
		testkit.Must(t, errors.Join(squatter.Close(), a.Stop(a.ctx), os.RemoveAll(a.DataPath("pg_xact"))))
		if err := a.Start(a.ctx); err == nil || errors.Is(err, cluster.ErrNotTheData) {
			t.Errorf("without pg_xact: %v", err)
		}
		for name, value := range map[string]string{"work_mem": "lots", "no_such_setting": "4MB"} {
			a.opts.Settings = map[string]string{name: value}
			if _, err := postgres.New(*a.opts); err == nil || !strings.Contains(err.Error(), name) {
				t.Errorf("with %s = %s: %v", name, value, err)
			}
		}
	})
}

func TestStopShowsNobodyAWaitingCommit(t *testing.T) {
	testNobodySeesAWaitingCommit(t, func(*node) {})
}

// A backend that sees its postmaster die stops waiting for the standbys, and shows its commit to the others.
func TestKilledAgentAndPostmasterShowNobodyAWaitingCommit(t *testing.T) {
	testNobodySeesAWaitingCommit(t, func(a *node) {
		a.Close() // as the agent's death would
		testkit.Must(a.t, a.Process.Signal(syscall.SIGKILL))
		<-a.exited
		time.Sleep(300 * time.Millisecond) // until the next agent comes
	})
}

// The logging collector ends when its own pipe closes, so that one must not be held open.
func TestServerWithALoggingCollectorEndsByItself(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a", func(o *engine.Options) { o.Settings["logging_collector"] = "on" })
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		testkit.Must(t, a.Process.Signal(syscall.SIGQUIT))
		a.awaitGone()
	})
}

func testNobodySeesAWaitingCommit(t *testing.T, beforeStop func(*node)) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table t (id int)")
		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b"}, Need: 1}))
		for range 30 { // to be killed first, which gives the two below time to act
			a.connect()
		}
		a.wantStuck("insert into t values (1)")
		watcher := a.begin("do $$ begin while not exists (select from t) loop end loop; end $$")
		a.await("exists (select from pg_stat_activity where state = 'active' and query like 'do %')")
		beforeStop(a)
		testkit.Must(t, a.Stop(a.ctx))
		if testkit.Receive(t, watcher) == nil {
			t.Fatal("a client saw a commit that no standby has")
		}
	})
}

// Nobody asks for the log of an open transaction to be flushed.
func TestUnflushedLogIsNotTakenForAStalledDisk(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a", func(o *engine.Options) { o.Settings["autovacuum"] = "off" })
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table t (id int)", "checkpoint")
		// The server's own timers would flush it within 15 s.
		timers := "from pg_stat_activity where backend_type in ('walwriter', 'background writer') and wait_event_type = 'Activity'"
		a.await("(select count(*) " + timers + ") = 2")
		for pid := range strings.FieldsSeq(a.text("select string_agg(pid::text, ' ') " + timers)) {
			number, _ := strconv.Atoi(pid) // digits
			defer testkit.FreezeAtRest(t, number)()
		}
		_, err := a.connect().Exec(a.ctx, "begin; insert into t values (1)")
		testkit.Must(t, err)
		written, err := cluster.ParseLSN(a.text("pg_current_wal_insert_lsn()"))
		testkit.Must(t, err)
		testkit.Eventually(t, "the log to be flushed", func() error {
			status, err := a.Status(a.ctx)
			if err == nil && (status.Flushing || status.Flushed.LSN < written) {
				err = errors.New("not yet")
			}
			return err
		})
	})
}
