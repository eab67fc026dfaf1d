package patroni

import (
	"errors"
	"strings"
	"testing"

	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

func TestSettingsAreComparedAndSubscriptionsWait(t *testing.T) {
	r, ctx := startWith(t, peers.Object{"max_sync_workers_per_subscription": 0}), testkit.LongContext(t)
	primary := r.primary()
	app, admin := testkit.Connect(t, r.dsns[0]), testkit.Connect(t, primary.URL.String())
	r.run(app, "create table moment as select timestamptz '2026-01-01 20:00+00' as at")
	r.run(app, "alter system set timezone = 'Etc/GMT+7'")
	r.run(admin, "select pg_reload_conf()")
	r.await(admin, "select current_setting('timezone')", "Etc/GMT+7")
	testkit.Connect(t, primary.URL.String()) // the postmaster takes a connection only when it has signalled every backend
	wantHour := func() {
		t.Helper()
		for range 50 {
			if got := answer(ctx, app, "select extract(hour from at)::text from moment"); got != "13" {
				t.Fatalf("the hour is %s", got)
			}
		}
	}
	wantHour()
	testkit.Eventually(t, "holdfast check names the setting", func() error {
		output, err := testkit.Command(t, r.binary, "check", "--config", r.path(primary.Name, ".toml")).CombinedOutput()
		if err == nil || strings.Count(string(output), "serves no reads, since its settings differ from the primary's: timezone") != members-1 {
			return errors.Join(err, errors.New(string(output)))
		}
		return nil
	})
	wantHour()
	r.run(admin, "alter system reset timezone")
	r.run(admin, "select pg_reload_conf()")
	r.healthy()

	r.await(admin, "select count(*)::text from pg_event_trigger", "2")
	r.await(admin, "select count(*)::text from pg_stat_activity where application_name ^@ 'holdfast ddl'", "1")
	r.run(admin, "create subscription feed connection '' publication feed with (connect = false)")
	r.await(admin, "select subsynccommit from pg_subscription", "on")

	// A table has had its first copy, and has no slot when an epoch opens.
	server := testkit.StartPostgres(t, *release, "wal_level=logical")
	publisher := testkit.Connect(t, server.DSN)
	r.run(publisher, "create table moment (); create publication feed for table moment")
	r.run(admin, "create subscription copied connection '"+server.DSN+"' publication feed")
	r.run(admin, `update pg_subscription_rel set srsubstate = 'f'; select pg_replication_origin_create('mine');
		update pg_replication_origin set roname = format('pg_%s_%s', srsubid, srrelid) from pg_subscription_rel where roname = 'mine';
		select pg_replication_origin_advance(format('pg_%s_%s', srsubid, srrelid), 'FF/0') from pg_subscription_rel`)
	r.processes[primary.Name].Kill()
	r.launch(primary.Name)
	r.await(publisher, "select count(*)::text from pg_replication_slots where slot_name <> 'copied' and not temporary", "1")
}
