package postgres_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/testkit"
)

// silent sends the server's messages where the agent does not see them, and drops most.
func silent(o *engine.Options) {
	o.Settings["logging_collector"], o.Settings["log_destination"], o.Settings["log_min_messages"] = "on", "csvlog", "panic"
}

// newPair returns a primary in epoch 2 with an empty table t, and a standby.
func newPair(t *testing.T, version int, change ...func(*engine.Options)) (a, b *node) {
	t.Helper()
	a, b = newNode(t, version, "a", change...), newNode(t, version, "b", change...)
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	b.rebuild(a.promote(2, "b"))
	a.exec("create table t (id int)")
	a.awaitReplay(b)
	b.tendUntil(slotCount + " >= 2")
	return a, b
}

func (n *node) wantObstacle(want string) {
	n.t.Helper()
	testkit.Eventually(n.t, "the rehearsal to find "+want, func() error {
		err := n.Rehearse(n.ctx)
		if err == nil || !strings.Contains(err.Error(), want) {
			return errors.Join(err, errors.New("it has not"))
		}
		return nil
	})
}

func TestPromotionIgnoresDefaultsABadFileAndAFullServer(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, silent, func(o *engine.Options) { o.Settings["superuser_reserved_connections"] = "0" })
		defaults := []string{
			"statement_timeout = 1", "idle_session_timeout = 1", "role = nobody", "session_preload_libraries = missing", "local_preload_libraries = missing",
			"default_transaction_read_only = on", "default_transaction_isolation = serializable", "client_min_messages = error", "client_encoding = SJIS",
			"jit_above_cost = 0", "search_path = nowhere", "synchronous_commit = off",
		}
		a.exec("create role nobody", "update pg_database set datcollversion = '0.1' where datname = 'postgres'")
		if version >= 17 {
			defaults = append(defaults, "transaction_timeout = 1")
		}
		for _, setting := range defaults {
			a.exec("alter role " + engine.AgentRole + " set " + setting)
		}
		a.awaitReplay(b)
		file := b.DataPath("postgresql.conf")
		testkit.Must(t, errors.Join(b.Write(file, []byte("work_mem = 7MB\n")), b.Rehearse(b.ctx), b.Write(file, []byte("no_such_setting = 8MB\n")), b.Rehearse(b.ctx)))

		var held []*pgx.Conn
		config := b.Admin()
		config.User, config.Password = engine.Superuser, b.opts.SuperuserPassword
		testkit.Eventually(t, "the server to be full", func() error {
			for conn, err := pgnode.Connect(b.ctx, config); err == nil; conn, err = pgnode.Connect(b.ctx, config) {
				held = append(held, conn)
			}
			if err := b.Rehearse(b.ctx); err == nil || !strings.Contains(err.Error(), "too many clients") {
				return errors.Join(err, errors.New("the rehearsal does not say so"))
			}
			return nil
		})
		testkit.Must(t, a.Stop(a.ctx))
		b.settle()
		_, err := b.Promote(b.ctx, 3, cluster.Quorum{})
		testkit.Must(t, errors.Join(err, b.Barrier(b.ctx)))
		for _, conn := range held {
			conn.Close(b.ctx)
		}
		b.tendUntil("current_setting('work_mem') = '7MB'")
		testkit.Must(t, b.Write(file, []byte("work_mem = 8MB\n")))
		b.tendUntil("current_setting('work_mem') = '8MB'")

		// The tools' sessions are proof against the same.
		testkit.Must(t, a.Start(a.ctx))
		a.promote(4)
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx), b.Stop(b.ctx), b.Start(b.ctx)))
		up := b.promote(5)
		a.settle()
		a.rebuild(up)
		b.awaitReplay(a)
		if strings.Contains(a.log.String(), "equal the source's") {
			t.Error("the old primary was not rewound")
		}
	})
}

func TestRehearsalNamesWhatIsWrongAndThePrimaryKeepsItsLogin(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		fit := func() { testkit.Eventually(t, "the rehearsal to pass", func() error { return b.Rehearse(b.ctx) }) }
		tend := func() {
			testkit.Eventually(t, "the agents to log in again", func() error {
				_, err := a.Status(a.ctx)
				return errors.Join(err, b.Rehearse(b.ctx))
			})
		}
		fit()
		for sql, obstacle := range map[string]string{
			"alter role holdfast_agent nologin":                  "not permitted to log in",
			"alter role holdfast_agent valid until '2001-01-01'": "authentication failed",
			"alter database postgres allow_connections false":    "not currently accepting connections",
			"drop database postgres with (force)":                "does not exist",
		} {
			a.exec(sql)
			b.wantObstacle(obstacle)
			tend()
		}

		b.exec("select pg_drop_replication_slot('" + slots.Name("c") + "')")
		b.wantObstacle("no replication slot")
		b.tendUntil(slotCount + " >= 2")
		testkit.Must(t, b.Write(b.DataPath("postgresql.auto.conf"), []byte("work_mem = '\n")))
		b.wantObstacle("postgresql.auto.conf, line 1")
		testkit.Must(t, b.Write(b.DataPath("postgresql.auto.conf"), nil))
		fit()
	})
}

func TestStartNeedsNoMessages(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version, silent)
		_, err := a.connect().Exec(a.ctx, "begin;"+strings.Repeat("savepoint s; insert into t values (0);", 100))
		testkit.Must(t, err)
		a.exec("checkpoint", "select pg_switch_wal()", "insert into t values (1)")
		a.awaitReplay(b)
		b.exec("checkpoint")
		last := b.DataPath("pg_wal/" + a.text("pg_walfile_name(pg_current_wal_lsn())"))
		testkit.Must(t, errors.Join(a.Stop(a.ctx), b.Stop(b.ctx), b.Start(b.ctx)))
		if _, err := b.Status(b.ctx); err == nil {
			t.Fatal("it takes connections, so the test shows nothing")
		}
		b.settle()

		wantDamaged := func(n *node, why string) {
			t.Helper()
			if err := n.Start(n.ctx); err == nil || errors.Is(err, cluster.ErrNotTheData) {
				t.Errorf("%s: %v", why, err)
			}
		}
		testkit.Must(t, errors.Join(b.Stop(b.ctx), os.Remove(last), os.RemoveAll(a.DataPath("pg_twophase"))))
		wantDamaged(b, "with files that are ahead of the log")
		wantDamaged(a, "without pg_twophase")
	})
}

func TestPromotionWakesTheSummarizerAndFreesTheStandbysOfDeadLocks(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		settings := func(o *engine.Options) {
			o.Settings["bgwriter_delay"] = "10s"
			if version >= 17 {
				o.Settings["summarize_wal"], o.Settings["archive_mode"], o.Settings["archive_command"] = "on", "on", "true"
			}
		}
		a, b := newPair(t, version, settings)
		c := newNode(t, version, "c", settings)
		history, err := os.ReadFile(filepath.Join(a.LogDir(), "00000002.history"))
		testkit.Must(t, err)
		up := cluster.Upstream{SQLAddr: a.opts.Listen, Epoch: 2}
		up.History, err = cluster.ParseHistory(history, 2)
		testkit.Must(t, err)
		c.rebuild(up)
		a.exec("insert into t select generate_series(1, 100000)") // draws out the checkpoint that follows a promotion
		_, err = a.connect().Exec(a.ctx, "begin; lock t")
		testkit.Must(t, err)
		a.awaitReplay(b, c)
		if version >= 17 {
			// Each wake that finds no new log doubles its sleep.
			b.sendToSleep(b.text("(pg_get_wal_summarizer_state()).summarizer_pid"))
		}
		testkit.Must(t, a.Stop(a.ctx))
		c.settle()
		b.settle()
		b.ctx = brief(t)
		up = b.promote(3, "c")
		c.follow(up)
		c.exec("set lock_timeout = '8s'", "select from t")
	})
}

func (n *node) sendToSleep(process string) {
	pid, err := strconv.Atoi(process)
	testkit.Must(n.t, err)
	for range 20 {
		testkit.Must(n.t, errors.Join(syscall.Kill(pid, syscall.SIGUSR1), wait.Sleep(n.ctx, 10*time.Millisecond)))
	}
}

// brief is shorter than the timers that a promotion must not wait for.
func brief(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 15*time.Second)
	t.Cleanup(cancel)
	return ctx
}
