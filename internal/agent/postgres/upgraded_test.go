package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/tools/testkit"
)

const noted = "shobj_description('holdfast_agent'::regrole, 'pg_authid')"

func TestAClusterThatArchivesNotesItsTimeline(t *testing.T) {
	t.Parallel()
	a, _ := newArchiving(t, 15, "true")
	a.promote(2)
	a.tendUntil(noted + " = 'timeline 2'")
	testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
	a.promote(52)
	a.tendUntil(noted + " = 'timeline 52'")
}

// A new database with the role and its comment stands for what pg_upgrade leaves.
func TestAnUpgradedDatabaseBeginsAboveItsFormerTimelines(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile))))
		adopting(a.opts)
		a.runPlain("-c wal_level=logical", "comment on role holdfast_agent is 'timeline 7'", "create table t as select 1 id",
			"select pg_create_logical_replication_slot('own', 'pgoutput')")
		a.opts.Settings["wal_level"] = "logical"

		// A restore of this backup would not find the new timelines.
		backup := a.DataPath("pg_wal/000000010000000000000001.00000028.backup")
		testkit.Must(t, a.Write(backup, nil))
		a.wantFound(true)
		if _, err := os.Stat(a.DataPath("pg_wal/00000002.history")); err == nil {
			t.Fatal("it has skipped timelines after a backup")
		}

		testkit.Must(t, errors.Join(os.Remove(backup), os.Remove(a.DataPath(postgres.FormatFile))))
		a.wantFound(true)

		// An agent that is stopped near the end of that recovery leaves this, and no recovery.signal.
		testkit.Must(t, a.Write(a.DataPath("holdfast.restoring"), []byte(postgres.SkipSignal)))
		a.wantFound(true)
		testkit.Must(t, a.Start(a.ctx))
		if history := a.promote(110).History; len(history) != 4 || history[1].Epoch != 108 {
			t.Fatalf("its history is %v", history)
		}
		a.want(ids, "1")
		a.want("select count(*) from pg_replication_slots where slot_name = 'own'", "1")
	})
}

func TestASkipOfTimelinesThatWasStoppedEarlyStillSkipsThem(t *testing.T) {
	t.Parallel()
	a := newNode(t, 15, "a")
	testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile))))
	adopting(a.opts)
	a.runPlain("", "create table t as select 1 id")
	// An agent that is stopped as that recovery begins leaves these.
	for timeline := 2; timeline <= 7; timeline++ {
		testkit.Must(t, a.Write(a.DataPath(fmt.Sprintf("pg_wal/%08X.history", timeline)), []byte("# skipped\n")))
	}
	for _, file := range []string{"recovery.signal", "holdfast.restoring"} {
		testkit.Must(t, a.Write(a.DataPath(file), []byte(postgres.SkipSignal)))
	}
	a.wantFound(true)
	testkit.Must(t, a.Start(a.ctx))
	if history := a.promote(10).History; len(history) != 3 || history[1].Epoch != 8 {
		t.Fatalf("its history is %v", history)
	}
	a.want(ids, "1")
}

func TestAnUpgradedDatabaseKeepsItsSettingsOrIsRefused(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		old := newNode(t, version, "a")
		testkit.Must(t, errors.Join(old.Init(old.ctx), old.Start(old.ctx)))
		old.promote(2)
		old.exec("alter system set work_mem = '7MB'")
		old.tendUntil(noted + " like '%auto%' and pg_read_file('postgresql.auto.conf') like '%max_wal_senders%'")
		fresh := newNode(t, version, "fresh")
		_, err := engine.Output(fresh.Command(fresh.ctx, "initdb", "--no-sync", fresh.opts.DataDir))
		testkit.Must(t, err)
		take := func(to, from *node, name string) {
			text, err := os.ReadFile(from.DataPath(name))
			text = regexp.MustCompile(`(?m)^timezone = .*`).ReplaceAll(text, []byte("timezone = 'Asia/Tokyo'"))
			testkit.Must(t, errors.Join(err, to.Write(filepath.Join(to.opts.DataDir, name), text)))
		}
		upgraded := func(note, lastStart string) *node {
			n := newNode(t, version, "a")
			testkit.Must(t, errors.Join(n.Init(n.ctx), os.Remove(n.DataPath(postgres.FormatFile))))
			adopting(n.opts)
			n.runPlain(lastStart, "comment on role holdfast_agent is '"+note+"'")
			take(n, fresh, "postgresql.conf")
			take(n, fresh, "pg_hba.conf")
			return n
		}

		upgraded("", "").wantRefusal("copy postgresql.conf")
		n := upgraded(old.text(noted), "-b")
		n.wantRefusal("copy postgresql.conf")
		take(n, old, "postgresql.auto.conf")
		n.wantFound(true)
		testkit.Must(t, n.Start(n.ctx))
		n.want(`concat(current_setting('timezone'), current_setting('work_mem'), pg_read_file('pg_hba.conf') ~ '(?n)^[^#].*trust')`, "UTC7MBf")
	})
}
