package postgres_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/tools/testkit"
)

// jamAgentDir keeps the agent from noting the primary's overrides in its own directory, as a full disk would.
func (n *node) jamAgentDir() (free func()) {
	path := filepath.Join(n.opts.Dir, "server", "shared.conf")
	testkit.Eventually(n.t, "a directory has the file's place", func() error { return errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)) })
	return func() { testkit.Must(n.t, os.Remove(path)) }
}

func TestAnOverrideThatCouldNotBeNotedIsStillReset(t *testing.T) {
	t.Parallel()
	const stored = "pg_read_file('postgresql.auto.conf') ~ 'work_mem'"
	a, b := newPair(t, 18)
	beat := listen(b)
	beat.tell(a, b)
	free := b.jamAgentDir()
	a.exec("alter system set work_mem = '7MB'")
	beat.send(a)
	b.tendUntil(stored)
	a.exec("alter system reset work_mem")
	beat.send(a)
	b.tendUntil("not " + stored)
	free()
	beat.tell(a, b)
	b.want(stored, "false")
}

func TestAdoptionKeepsSettingsFromOutsideTheDataDirectory(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b")
		testkit.Must(t, errors.Join(a.Init(a.ctx), os.Remove(a.DataPath(postgres.FormatFile)), os.Remove(a.DataPath("postgresql.conf"))))
		outer := filepath.Join(a.opts.Dir, "etc.conf")
		testkit.Must(t, a.Write(outer, []byte("TimeZone = 'Europe/Berlin'\ncluster_name = main\nlock_timeout = 1min\ninclude 'etc.conf.more'\n")))
		testkit.Must(t, a.Write(outer+".more", []byte("app.note = 'it''s größer' # so\n")))
		a.runPlain("-c config_file="+outer, "select")
		adopting(a.opts)
		a.opts.Settings["lock_timeout"] = "2min"

		testkit.Must(t, os.Rename(outer, outer+".away"))
		a.wantRefusal("cannot be found")
		testkit.Must(t, os.Rename(outer+".away", outer))
		a.wantFound(true)
		testkit.Must(t, a.Start(a.ctx))
		b.rebuild(a.promote(2))
		a.want(settingsNamed("timezone,app.note,cluster_name,lock_timeout"), "Europe/Berlin it's größer a 2min")
		b.want(settingsNamed("timezone,app.note,cluster_name"), "Europe/Berlin it's größer b")
	})
}

func TestChangedFilesArePendingUntilARestartAppliesThem(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		wantPending := func(want string) {
			t.Helper()
			if names, err := a.Pending(a.ctx); err != nil || strings.Join(names, " ") != want {
				t.Fatalf("%v are pending, want %q (error: %v)", names, want, err)
			}
		}
		a.opts.Settings["work_mem"] = "7MB"
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Write(a.DataPath("postgresql.auto.conf"), []byte("max_locks_per_transaction = '64'\n")), a.Start(a.ctx)))
		wantPending("")

		a.opts.Settings = map[string]string{"shared_buffers": "16MB", "archive_mode": "on", "max_worker_processes": "9"}
		testkit.Must(t, a.Write(a.DataPath("postgresql.conf"), []byte("max_locks_per_transaction = 70\nmax_worker_processes = 12\ninclude 'more.conf'\n")))
		testkit.Must(t, a.Write(a.DataPath("more.conf"), []byte("max_prepared_transactions = 3\n")))
		wantPending("archive_mode max_locks_per_transaction max_prepared_transactions max_worker_processes work_mem")

		testkit.Must(t, errors.Join(a.Quit(a.ctx), a.Start(a.ctx)))
		wantPending("")
		a.want(settingsNamed("max_locks_per_transaction,max_prepared_transactions,max_worker_processes"), "70 3 9")
	})
}
