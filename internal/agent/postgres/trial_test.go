package postgres_test

import (
	"context"
	"errors"
	"os"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/cluster"
	"holdfast/internal/testkit"
)

func TestATrialOfABackupKeepsOutOfItsSourcesArchive(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, archive := newArchiving(t, version, "cp %p DIR/%f.part && mv DIR/%f.part DIR/%f")
		a.opts.Record = func(context.Context) (cluster.Record, error) {
			return cluster.Record{Epoch: 2, Members: []cluster.Member{{SQLAddr: a.opts.Listen}}}, nil
		}
		a.promote(2)
		a.awaitArchived(2)
		a.tendUntil("(pg_stat_file('holdfast.archived.by', true)).size > 0")
		backup := func(password string) *node {
			b := newNode(t, version, "b", adopting, func(o *engine.Options) {
				o.AgentPassword, o.Settings["archive_mode"], o.Settings["archive_command"] = password, "on", a.opts.Settings["archive_command"]
			})
			b.takeBackupOf(a)
			testkit.Must(t, b.Write(b.DataPath("recovery.signal"), nil))
			b.restoreWith("cp " + archive + "/%f %p")
			return b
		}

		trial, elsewhere := backup("another secret's"), testkit.Dir(t)
		trial.wantRefusal("has another secret")
		testkit.Must(t, os.Chmod(elsewhere, 0o777))

		// The backup's command reads a copy of the archive. A refusal is remembered by the text of archive_command.
		mirror := testkit.Dir(t)
		testkit.Must(t, errors.Join(os.Chmod(mirror, 0o777), os.Rename(archive+"/00000002.history", mirror+"/00000002.history")))
		trial.restoreWith("cp " + mirror + "/%f %p")
		trial.opts.Settings["archive_command"] += " # again"
		trial.wantRefusal("has another secret")

		// The source's archive has no history file now, but it has the backup's log.
		a.tendUntil("not exists (select from pg_ls_archive_statusdir() where name like '%.ready')")
		trial.opts.Settings["archive_command"] += " # again"
		trial.opts.Settings["restore_command"] = "cp " + archive + "/%f %p"
		trial.wantRefusal("has another secret")

		trial.opts.Settings["archive_command"], trial.opts.Settings["restore_command"] = "cp %p "+elsewhere+"/%f", "cp "+elsewhere+"/%f %p"
		trial.wantFound(true)

		twin, heir := backup(a.opts.AgentPassword), backup(a.opts.AgentPassword)
		twin.wantRefusal("still runs at " + a.opts.Listen)
		testkit.Must(t, a.Quit(a.ctx))
		heir.wantRefusal("may still run at " + a.opts.Listen)
		testkit.Must(t, os.Remove(heir.DataPath("holdfast.archived.by")))
		heir.wantFound(true)

		twin.opts.Settings["archive_command"] += " # again"
		twin.opts.Record = func(context.Context) (cluster.Record, error) {
			return cluster.Record{Members: []cluster.Member{{SQLAddr: a.opts.Listen}}}, nil
		}
		twin.wantFound(true)
	})
}

// A new database with the role and its comment stands for what pg_upgrade leaves.
func TestATrialOfAnUpgradeKeepsOutOfItsSourcesArchive(t *testing.T) {
	t.Parallel()
	a, archive, elsewhere := newNode(t, 18, "a"), testkit.Dir(t), testkit.Dir(t)
	testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile)),
		os.Chmod(archive, 0o777), os.Chmod(elsewhere, 0o777), os.WriteFile(archive+"/00000007.history", nil, 0o644)))
	adopting(a.opts)
	a.runPlain("", "comment on role holdfast_agent is 'timeline 7'")
	a.opts.AgentPassword, a.opts.Settings["archive_mode"] = "another secret's", "on"
	use := func(dir string) {
		a.opts.Settings["archive_command"], a.opts.Settings["restore_command"] = "cp %p "+dir+"/%f", "cp "+dir+"/%f %p"
	}
	use(archive)
	a.wantRefusal("has another secret")
	a.wantRefusal("has another secret")
	use(elsewhere)
	a.wantFound(true)
	if _, err := os.Stat(a.DataPath("pg_wal/0000006D.history")); err == nil {
		t.Error("a refusal has cost a timeline")
	}
}

func TestATrialOfABackupLeavesItsSourcesSubscriptionsAlone(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create subscription feed connection 'host="+a.opts.Dir+"' publication feed with (connect = false)", "alter subscription feed enable")
		for password, enabled := range map[string]string{a.opts.AgentPassword: "1", "another secret's": "0"} {
			b := newNode(t, version, "b", adopting, func(o *engine.Options) { o.AgentPassword = password })
			b.takeBackupOf(a)
			b.wantFound(true)
			testkit.Must(t, b.Start(b.ctx))
			b.want("select count(*) from pg_subscription where subenabled", enabled)
		}
	})
}

// The backups have the trial's secret and address. One is from another host, and one from a release that recorded neither.
func TestABackupIsATrialUnlessSomethingSaysOtherwise(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, _ := newArchiving(t, version, "cp %p DIR/%f.part && mv DIR/%f.part DIR/%f")
		a.promote(2)
		a.awaitArchived(2)
		b := newNode(t, version, "b", adopting, func(o *engine.Options) {
			o.AgentPassword, o.Settings["archive_mode"], o.Settings["archive_command"] = a.opts.AgentPassword, "on", a.opts.Settings["archive_command"]
			o.Record = func(context.Context) (cluster.Record, error) {
				return cluster.Record{Members: []cluster.Member{{SQLAddr: o.Listen}}}, nil
			}
		})
		b.takeBackupOf(a)
		origin, archivers, text := b.DataPath("holdfast.origin"), b.DataPath("holdfast.archived.by"), []byte("host=another\n"+b.opts.Listen+"\n")
		testkit.Must(t, errors.Join(b.Write(origin, text), b.Write(archivers, text)))
		b.wantRefusal("at the same addresses on another network")
		testkit.Must(t, errors.Join(os.Remove(origin), os.Remove(archivers)))
		b.wantRefusal("did not record where it runs")
		testkit.Must(t, b.Write(origin, nil))
		b.wantFound(true)
	})
}

func (n *node) takeBackupOf(source *node) {
	_, err := engine.Output(n.Command(n.ctx, "pg_basebackup", "-D", n.opts.DataDir, "-c", "fast", "--no-sync",
		"-d", "postgres://"+engine.AgentRole+":"+source.opts.AgentPassword+"@"+source.opts.Listen))
	testkit.Must(n.t, err)
}
