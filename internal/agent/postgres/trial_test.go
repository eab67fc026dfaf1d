package postgres_test

import (
	"errors"
	"os"
	"os/exec"
	"sync/atomic"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

const (
	needsOrder = "holdfast adopt --replace"
	inherited  = "concat_ws(' ', current_setting('archive_mode'), current_setting('max_logical_replication_workers'))"
)

func (n *node) give(order postgres.Order) {
	n.t.Helper()
	testkit.Must(n.t, postgres.GiveOrder(*n.opts, order))
}

func (n *node) wantHeritage(trial bool) {
	n.t.Helper()
	n.wantFound(true)
	testkit.Must(n.t, n.Start(n.ctx))
	n.want(inherited, map[bool]string{true: "off 0", false: "on 4"}[trial])
	if settled, err := n.Settle(n.ctx); err != nil || settled.Trial != trial {
		n.t.Fatalf("it has settled as %+v, %v", settled, err)
	}
}

func (n *node) takeCopyOf(source *node) {
	testkit.Must(n.t, exec.CommandContext(n.ctx, "cp", "-aT", source.opts.DataDir, n.opts.DataDir).Run())
}

func TestACopyInheritsNothingWithoutAnOrder(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, _ := newArchiving(t, version, "cp %p DIR/%f.part && mv DIR/%f.part DIR/%f")
		a.promote(2)
		a.awaitArchived(2)
		var record atomic.Pointer[cluster.Record]
		record.Store(&cluster.Record{})
		twin := func() *node {
			return newNode(t, version, "a", adopting, func(o *engine.Options) {
				o.Settings["archive_mode"], o.Settings["archive_command"] = "on", a.opts.Settings["archive_command"]
				o.LastRecord = func() cluster.Record { return *record.Load() }
			})
		}

		backup, copied := twin(), twin()
		backup.takeBackupOf(a)
		backup.wantRefusal(needsOrder)
		backup.give(postgres.Replace)
		copied.takeCopyOf(backup) // and of the order
		copied.wantRefusal(needsOrder)
		backup.wantHeritage(false)
		copied.give(postgres.Trial)
		copied.wantHeritage(true)
		if err := postgres.GiveOrder(*copied.opts, postgres.Replace); err == nil {
			t.Error("an order is taken after the decision")
		}

		// A snapshot needs no adoption. The node that it was taken from goes on as it was, unless it is told otherwise.
		testkit.Must(t, a.Quit(a.ctx))
		snapshot := twin()
		snapshot.opts.Adopt = false
		snapshot.takeCopyOf(a)
		snapshot.wantRefusal(needsOrder)
		snapshot.opts.Settings["archive_mode"] = "off"
		snapshot.wantFound(true)
		snapshot.opts.Settings["archive_mode"] = "on"
		snapshot.wantHeritage(true)
		founding(a.opts)
		a.wantHeritage(false)
		testkit.Must(t, a.Quit(a.ctx))
		a.give(postgres.Trial)
		a.wantHeritage(true)

		// The order is used up, and the record decides from then on.
		record.Store(&cluster.Record{Epoch: 104})
		copied.tendUntil("pg_stat_file('holdfast.adopt', true) is null and pg_stat_file('holdfast.trial', true) is null")
		if !copied.RunsAsTrial() {
			t.Error("it does not know that it needs a restart")
		}
		testkit.Must(t, copied.Quit(copied.ctx))
		copied.wantHeritage(false)
		record.Store(&cluster.Record{Epoch: 104, Trial: true})
		testkit.Must(t, copied.Quit(copied.ctx))
		copied.wantHeritage(true)
	})
}

// A new database with the role and its comment stands for what pg_upgrade leaves.
func TestAnUpgradedDatabaseInheritsNothingWithoutAnOrder(t *testing.T) {
	t.Parallel()
	for _, note := range []string{"timeline 7", "timeline 0"} {
		a := newNode(t, 18, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile))))
		founding(a.opts)
		a.runPlain("", "comment on role holdfast_agent is '"+note+"'")
		a.opts.Adopt, a.opts.Settings["archive_mode"], a.opts.Settings["archive_command"] = true, "on", "false"
		a.wantRefusal(needsOrder)
		a.wantRefusal(needsOrder)
		a.opts.Adopt = false // the order is enough
		a.give(postgres.Replace)
		a.wantHeritage(false)
		if _, err := os.Stat(a.DataPath("pg_wal/0000006D.history")); err == nil {
			t.Error("a refusal has cost a timeline")
		}
	}
}

func (n *node) takeBackupOf(source *node) {
	_, err := engine.Output(n.Command(n.ctx, "pg_basebackup", "-D", n.opts.DataDir, "-c", "fast", "--no-sync",
		"-d", "postgres://"+engine.AgentRole+":"+source.opts.AgentPassword+"@"+source.opts.Listen))
	testkit.Must(n.t, err)
}
