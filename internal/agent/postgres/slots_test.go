package postgres_test

import (
	"errors"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

// A stopped sender stands for one that has not heard of its connection's reset.
// Nothing asks b for its Status, as when its agent is paused from before the login.
func TestAStandbyThatReconnectsCountsOnce(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		c.settle()
		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b", "c"}, Need: 2}))
		wantWarning(t, a.Admin(), false)
		done := a.begin("insert into t values (1)")
		b.await("exists (select from t)")
		confirmed := "select flush_lsn >= '" + a.text("select pg_current_wal_flush_lsn()") + "' from pg_stat_replication where state = 'streaming'"

		for _, fault := range []struct {
			what   string
			strike func()
		}{
			{"its receiver had ended", func() { b.signal("pg_stat_wal_receiver", syscall.SIGTERM) }},
			{"its server had restarted", func() {
				testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx)))
				b.follow(up)
			}},
		} {
			a.await(confirmed)
			sender, err := strconv.Atoi(a.text("select pid from pg_stat_replication where state = 'streaming'"))
			testkit.Must(t, err)
			testkit.FreezeAtRest(t, sender)
			fault.strike()
			select {
			case err := <-done:
				t.Fatalf("one standby made a quorum of two after %s (error: %v)", fault.what, err)
			case <-time.After(500 * time.Millisecond):
			}
			a.want("select count(*) from pg_stat_replication where state = 'streaming'", "1")
			testkit.Must(t, syscall.Kill(sender, syscall.SIGCONT))
			a.await(confirmed + " and pid <> " + strconv.Itoa(sender)) // with no help from its agent
		}
		c.follow(up)
		testkit.Must(t, testkit.Receive(t, done))
	})
}

func TestSlotsKeepNothingForAStandbyThatIsAwayOrFarBehind(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, up := newTrio(t, version)
		slot := func(node, condition string) string {
			return "exists (select from pg_replication_slots where slot_name = '" + slots.Name(node) + "' and " + condition + ")"
		}
		const unused = "not active and restart_lsn is null and xmin is null and wal_status is null"
		b.tendUntil(slot("a", unused) + " and " + slot("c", unused) + " and " + slotCount + " = 2")

		a.await(slot("c", "active and xmin is not null"))
		c.settle()
		a.tendUntil(slot("c", unused))

		// PostgreSQL 18 refuses a slot that it has invalidated.
		write := func() {
			for range 12 {
				a.exec("insert into t values (1)", "select pg_switch_wal()")
			}
		}
		c.follow(up)
		a.await(slot("c", "restart_lsn is not null"))
		c.settle()
		a.exec("alter system set max_slot_wal_keep_size = '4MB'", "select pg_reload_conf()")
		a.exec("alter system set wal_keep_size = 0", "select pg_reload_conf()", "select pg_create_physical_replication_slot('mine')")
		write()
		a.exec("checkpoint")
		a.await(slot("c", "wal_status = 'lost'"))
		a.exec("alter system reset max_slot_wal_keep_size", "alter system set max_wal_size = '8MB'", "alter system set min_wal_size = '2MB'", "select pg_reload_conf()")
		a.tendUntil(slot("c", unused))
		c.rebuild(up)

		// A standby that stays connected, and falls behind.
		a.await(slot("c", "active and restart_lsn is not null"))
		c.settle()
		a.await(slot("c", "not active"))
		needed := "'" + a.text("select pg_walfile_name(pg_current_wal_lsn() + 1)") + "' in (select name from pg_ls_waldir())"
		config := a.Admin()
		config.RuntimeParams = map[string]string{"replication": "true", "wal_sender_timeout": "0"}
		slow, err := pgconn.ConnectConfig(a.ctx, &config.Config)
		testkit.Must(t, err)
		defer slow.Conn().Close()
		slow.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION SLOT " + slots.Name("c") + " " + a.text("select pg_current_wal_flush_lsn()")})
		testkit.Must(t, slow.Frontend().Flush())
		a.await(slot("c", "active"))
		write()
		a.exec("checkpoint")
		a.want(needed, "true")
		a.tendUntil(slot("c", unused))
		a.exec("checkpoint")
		a.want(needed, "false")

		long := strings.Repeat("d-", 24)
		a.members.Store(&[]string{"a", "b", long + "1", long + "2"})
		a.tendUntil("not " + slot("c", "true") + " and " + slot(long+"1", unused) + " and " + slot(long+"2", unused))
		a.want("select count(*) from pg_replication_slots where active or slot_name = 'mine'", "2")

		a.exec("alter system set max_replication_slots = 1")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Quit(a.ctx), b.Quit(b.ctx))) // a as after a switchover
		if left, err := os.ReadDir(b.DataPath("pg_replslot")); err != nil || len(left) != 0 {
			t.Fatalf("a standby that has quit has the slots %v (error: %v)", left, err)
		}
		if left, err := os.ReadDir(a.DataPath("pg_replslot")); err != nil || len(left) != 1 || left[0].Name() != "mine" {
			t.Fatalf("a server that has quit has the slots %v (error: %v), want only the user's", left, err)
		}
		testkit.Must(t, a.Start(a.ctx))
		a.tendUntil(slotCount + " = 4")
	})
}

func TestAStandbyWaitsForItsSlot(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		up := a.promote(2, "b")
		a.exec("select pg_drop_replication_slot('" + slots.Name("b") + "')")
		b.rebuild(up)
		done := a.wantStuck("create table t ()")
		a.tendUntil(slotCount + " = 2")
		testkit.Must(t, testkit.Receive(t, done))

		testkit.Must(t, a.SetQuorum(a.ctx, cluster.Quorum{Standbys: []string{"b", "c"}, Need: 2}))
		wantWarning(t, a.Admin(), false)
		b.exec("alter system set primary_slot_name = ''", "select pg_reload_conf()") // its Status is not called, which would undo this
		testkit.Eventually(t, "the gate turns it away", func() error {
			if !strings.Contains(string(a.Process.LogSince(0)), `"b@2" is a standby's`) {
				return errors.New("not yet")
			}
			return nil
		})
		a.await("not exists (select from pg_stat_replication where flush_lsn is not null)")

		ungated := testkit.StartPostgres(t, version, "synchronous_standby_names=ANY 2 (b, c)", "synchronous_commit=local")
		ungated.StartStandby(t, "b")
		conn := testkit.Connect(t, ungated.DSN)
		testkit.Eventually(t, "its standby streams", func() error {
			return holds(t.Context(), conn, "exists (select from pg_stat_replication where sync_priority > 0)")
		})
		wantWarning(t, conn.Config(), true)
	})
}

// wantWarning checks whether the audit tells of a standby that could count twice.
func wantWarning(t *testing.T, admin *pgx.ConnConfig, want bool) {
	t.Helper()
	services := pgservices.New(admin)
	defer services.Close()
	findings, err := services.Audit(testkit.Context(t), 1)
	testkit.Must(t, err)
	if slices.ContainsFunc(findings, func(f control.Finding) bool { return strings.Contains(f.Text, "count twice") }) != want {
		t.Fatalf("the audit finds %v; want a warning of a standby that counts twice: %t", findings, want)
	}
}

func (n *node) signal(view string, s syscall.Signal) (pid int) {
	n.t.Helper()
	pid, err := strconv.Atoi(n.text("select pid from " + view))
	testkit.Must(n.t, err)
	testkit.Must(n.t, syscall.Kill(pid, s))
	return pid
}
