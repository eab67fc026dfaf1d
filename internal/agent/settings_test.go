package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func (r *rig) awaitNode(name, what string, ok func(control.NodeStatus) bool) {
	r.t.Helper()
	testkit.Eventually(r.t, name+" "+what, func() error {
		status, err := r.Control().Status(r.ctx())
		for _, n := range status.Nodes {
			if n.Name == name && !ok(n) {
				return fmt.Errorf("%+v", n)
			}
		}
		return err
	})
}

func (r *rig) awaitCheck(want string) {
	r.t.Helper()
	testkit.Eventually(r.t, "check says "+want, func() error {
		if output, _ := r.command("check"); !strings.Contains(output, want) {
			return errors.New(output)
		}
		return nil
	})
}

func TestAnAnswerDoesNotDependOnTheServersSettings(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		const reload = "select pg_reload_conf()"
		r := slotRig(t, version, local.Options{Configure: patient})
		r.Healthy(t)
		primary, standbys := r.PrimaryNode(t), r.Standbys(t)
		everywhere := func(sql, want string) {
			t.Helper()
			for _, node := range r.Info().Nodes {
				awaitAnswer(t, node.DSN, sql, want)
			}
		}
		client, admin := testkit.Connect(t, r.DSN(0)), testkit.Connect(t, primary.DSN)
		r.exec("create table moment as select timestamptz '2026-01-01 20:00+00' as at")
		wantHour := func(want int) {
			t.Helper()
			for range 30 {
				var hour int
				if err := client.QueryRow(r.ctx(), "select extract(hour from at)::int from moment").Scan(&hour); err != nil || hour != want {
					t.Fatalf("the hour is %d (error: %v), want %d", hour, err, want)
				}
			}
		}

		// From the moment at which the primary has a new value, no read gets the old one.
		for offset := 1; offset <= 3; offset++ {
			r.Healthy(t)
			wantHour(20 - offset + 1)
			direct(t, r.DSN(0), fmt.Sprintf("alter system set timezone = 'Etc/GMT+%d'", offset))
			_, err := admin.Exec(r.ctx(), reload)
			for zone := ""; err == nil && zone != fmt.Sprintf("Etc/GMT+%d", offset); {
				err = admin.QueryRow(r.ctx(), "select current_setting('timezone') from pg_sleep(0.001)").Scan(&zone)
			}
			testkit.Must(t, err)
			direct(t, primary.DSN) // the postmaster takes a connection only when it has signalled every backend
			wantHour(20 - offset)
		}

		// The agent and ALTER SYSTEM write one file, and neither may lose the other's change.
		for i := range 20 {
			direct(t, primary.DSN, fmt.Sprintf("set a.a%d = 1", i), fmt.Sprintf("alter system set a.a%d = ''", i), reload)
			for j := range 3 {
				direct(t, standbys[1].DSN, fmt.Sprintf("set a.b%d_%d = 1", i, j), fmt.Sprintf("alter system set a.b%d_%d = ''", i, j))
			}
		}
		awaitAnswer(t, standbys[1].DSN, "select count(*) from pg_file_settings where name like 'a.%'", "80")

		r.exec("create text search configuration own (copy = simple)")
		direct(t, primary.DSN, "alter system set default_text_search_config = 'public.own'", reload)
		everywhere("current_setting('default_text_search_config')", "public.own")

		direct(t, standbys[1].DSN, "alter system set work_mem = '9MB'")
		direct(t, primary.DSN, "set app.mode = ''", `alter system set app.mode = 'it''s \ é'`, `alter system set search_path = "$user", public, "A, ""b"`,
			"alter system set cluster_name = 'mine'", "alter system set wal_level = minimal", reload)
		everywhere("current_setting('app.mode', true) || current_setting('search_path')", `it's \ é"$user", public, "A, ""b"`)
		direct(t, primary.DSN, "alter system reset app.mode", reload)
		everywhere("current_setting('app.mode', true)", "")
		everywhere("select count(*) from pg_file_settings where setting = 'minimal'", "0")
		awaitAnswer(t, standbys[1].DSN, "select current_setting('work_mem') || count(*) from pg_file_settings where setting = 'mine'", "9MB0")
		direct(t, primary.DSN, "alter system reset cluster_name", reload)

		// A role's default hides nothing from the comparison.
		r.exec("alter database postgres set datestyle = 'German'")
		direct(t, standbys[0].DSN, "alter system set timezone = 'Asia/Tokyo'", reload)
		file := filepath.Join(standbys[1].DataDir, "postgresql.conf")
		testkit.Must(t, os.WriteFile(file, []byte("datestyle = 'ISO, DMY'\napp.own = 1\n"), 0o600))
		direct(t, standbys[1].DSN, reload)
		for i, names := range []string{"timezone", "app.own, datestyle"} {
			r.awaitNode(standbys[i].Name, "serves no reads", func(n control.NodeStatus) bool { return !n.Readable && strings.HasSuffix(n.Detail, names) })
			r.awaitCheck("error:   " + standbys[i].Name + ": its settings differ from the primary's: " + names)
		}
		wantHour(17)
		testkit.Must(t, os.WriteFile(file, nil, 0o600))
		r.awaitNode(standbys[1].Name, "still differs", func(n control.NodeStatus) bool { return !n.Readable })
		direct(t, standbys[1].DSN, reload)
		r.awaitNode(standbys[1].Name, "serves reads", func(n control.NodeStatus) bool { return n.Readable && n.Detail == "" })

		// A standby's own value does not become the cluster's, and one that it missed reaches a node that returns.
		direct(t, primary.DSN, "alter system set extra_float_digits = 2", reload)
		testkit.Must(t, r.Switchover(r.ctx(), standbys[0].Name))
		wantHour(17)
		r.powerOff(primary.Name)
		direct(t, r.DSN(0), "alter system reset timezone", reload)
		r.powerOn(primary.Name)
		everywhere("current_setting('timezone') || current_setting('extra_float_digits')", "UTC2")
		r.audit()
	})
}

func TestADelayedStandbyKeepsItsDelayOrIsReported(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := slotRig(t, version, local.Options{Replicas: 3, Configure: patient})
		r.write()
		r.Healthy(t)
		standbys := r.Standbys(t)
		late, second := standbys[0], standbys[1]
		awaitAnswer(t, late.DSN, "select count(*) from t", "5")
		hold, release := []string{"alter system set recovery_min_apply_delay = '1h'", "select pg_reload_conf()"},
			[]string{"alter system reset recovery_min_apply_delay", "select pg_reload_conf()"}
		pause, resume := []string{"select pg_wal_replay_pause()"}, []string{"select pg_wal_replay_resume()"}
		if version == 15 {
			hold, release, pause, resume = pause, resume, hold, release
		}
		direct(t, late.DSN, hold...)
		r.awaitNode(late.Name, "has given up its vote", func(n control.NodeStatus) bool { return n.Role == "delayed" && !n.Readable })
		r.wantRefusal("delayed", "switchover", "--to", late.Name)

		// The three that are left cannot spare another.
		direct(t, second.DSN, pause...)
		r.awaitCheck("error:   " + second.Name + ": a failover would end its recovery_min_apply_delay or pause")
		direct(t, second.DSN, resume...)
		r.awaitNode(second.Name, "serves reads", func(n control.NodeStatus) bool { return n.Readable })

		rescue := testkit.Connect(t, late.DSN)
		_, err := rescue.Exec(r.ctx(), "begin; select from t")
		testkit.Must(t, err)
		r.write()
		epoch := r.epoch()
		r.KillPrimary(t)
		r.awaitEpochAfter(epoch)
		r.write()
		testkit.Must(t, syscall.Kill(r.node(late.Name).AgentPID, syscall.SIGKILL))
		r.awaitLog(late.Name, "the agent has started", 2)
		r.awaitNode(late.Name, "is still delayed", func(n control.NodeStatus) bool { return n.Role == "delayed" })
		var rows int
		if err := rescue.QueryRow(r.ctx(), "select count(*) from t where pg_is_in_recovery()").Scan(&rows); err != nil || rows != 5 {
			t.Fatalf("after a failover, the delayed standby has %d rows of the 5 that it had (error: %v)", rows, err)
		}
		testkit.Must(t, rescue.Close(r.ctx()))

		direct(t, late.DSN, release...)
		r.awaitNode(late.Name, "votes again", func(n control.NodeStatus) bool { return n.Role == "standby" && n.Readable })
		r.audit()
	})
}

func TestASubscriptionLosesNoRowInAFailover(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		const ids = "select string_agg(id::text, ',' order by id) from t"
		publisher := testkit.StartPostgres(t, version, "wal_level=logical")
		direct(t, publisher.DSN, "create table t (id bigint primary key)", "insert into t values (1)", "create publication feed for table t")
		r := slotRig(t, version, local.Options{Configure: patient})
		r.Healthy(t)
		r.exec("create subscription feed connection '" + publisher.DSN + "' publication feed")
		primary := r.PrimaryNode(t)
		awaitAnswer(t, primary.DSN, "select bool_and(srsubstate in ('s', 'r')) from pg_subscription_rel", "true")
		direct(t, publisher.DSN, "insert into t values (2)")
		awaitAnswer(t, primary.DSN, ids, "1,2")

		direct(t, primary.DSN, "alter subscription feed set (synchronous_commit = off)")
		testkit.StopSenders(t, primary.DSN, "true")
		awaitAnswer(t, primary.DSN, "select subsynccommit from pg_subscription", "on")
		direct(t, publisher.DSN, "insert into t values (3)")
		awaitAnswer(t, primary.DSN, "select count(*) from pg_stat_activity where wait_event = 'SyncRep' and backend_type like 'logical%'", "1")
		awaitAnswer(t, primary.DSN, ids, "1,2")

		// The new primary has the option as the user left it.
		epoch := r.epoch()
		r.KillPrimary(t)
		r.awaitEpochAfter(epoch)
		direct(t, publisher.DSN, "insert into t values (4)")
		end, err := ask(t, publisher.DSN, "pg_current_wal_lsn()")
		testkit.Must(t, err)
		awaitAnswer(t, r.DSN(0), ids, "1,2,3,4")
		awaitAnswer(t, r.PrimaryNode(t).DSN, "select subsynccommit || current_setting('wal_receiver_status_interval') from pg_subscription", "on1s")
		awaitAnswer(t, publisher.DSN, "select confirmed_flush_lsn >= '"+end+"' from pg_replication_slots where slot_name = 'feed'", "true")
	})
}
