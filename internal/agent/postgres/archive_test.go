package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// newArchiving returns a started server whose archive_command has the folder in place of DIR.
func newArchiving(t *testing.T, version int, command string) (n *node, archive string) {
	archive = testkit.Dir(t)
	testkit.Must(t, os.Chmod(archive, 0o777))
	n = newNode(t, version, "a", func(o *engine.Options) {
		o.Settings["archive_mode"], o.Settings["archive_command"] = "on", strings.ReplaceAll(command, "DIR", archive)
	})
	testkit.Must(t, errors.Join(n.Init(n.ctx), n.Start(n.ctx)))
	return n, archive
}

// awaitArchived makes a segment end, and tends the server until its mark is beyond that.
func (n *node) awaitArchived(epoch uint64) {
	n.t.Helper()
	end, err := cluster.ParseLSN(n.text("select pg_switch_wal() from pg_logical_emit_message(false, '', '')"))
	testkit.Must(n.t, err)
	testkit.Eventually(n.t, "the archive is whole", func() error {
		status, err := n.Status(n.ctx)
		if err == nil && (status.Archived.Epoch != epoch || status.Archived.LSN < end) {
			err = fmt.Errorf("its mark is %s", status.Archived)
		}
		return err
	})
}

func (n *node) awaitDispute(file string) {
	n.t.Helper()
	testkit.Eventually(n.t, "the refusal is reported", func() error {
		status, err := n.Status(n.ctx)
		if err == nil && (!strings.Contains(status.Warning, file) || !slices.Contains(n.Faults(), status.Warning)) {
			err = fmt.Errorf("the warning is %q, and the faults are %q", status.Warning, n.Faults())
		}
		return err
	})
}

func TestASegmentIsKeptForAsLongAsTheArchiveRefusesIt(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, archive := newArchiving(t, version, "test ! -e DIR/%f.unfit && cp %p DIR/%f")
		a.promote(2)
		a.awaitArchived(2)
		name := a.text("select pg_walfile_name(pg_logical_emit_message(false, '', ''))")
		unfit := filepath.Join(archive, name+".unfit")
		testkit.Must(t, os.WriteFile(unfit, nil, 0o644))
		a.exec("select pg_switch_wal()", "select pg_logical_emit_message(true, '', '')")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		a.promote(3)
		a.awaitDispute(name)
		status, err := a.Status(a.ctx)
		testkit.Must(t, err)
		a.want("right(pg_walfile_name('"+status.Archived.LSN.String()+"'::pg_lsn + 1), 16)", name[8:])

		testkit.Must(t, os.Remove(unfit))
		a.awaitArchived(3)
		_, err = os.Stat(filepath.Join(archive, name))
		testkit.Must(t, err)
	})
}

func TestSkippedEpochsAreArchivedAlsoWhereAnAbandonedOneHasLeftFiles(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, archive := newArchiving(t, version, "test ! -f DIR/%f && cp %p DIR/%f")
		a.promote(2)
		a.awaitArchived(2)
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		abandoned := []byte("1\t0/1\tanother server's\n")
		testkit.Must(t, os.WriteFile(filepath.Join(archive, "00000003.history"), abandoned, 0o644))
		a.promote(5)
		a.awaitDispute("00000003.history")
		a.awaitArchived(2)
		testkit.Must(t, a.Write(a.DataPath("pg_wal/archive_status/00000003.history.done"), nil))
		a.awaitArchived(5)
		if histories, _ := filepath.Glob(archive + "/*.history"); len(histories) != 4 {
			t.Errorf("the archive has %v, want those of epochs 2 to 5", histories)
		}
	})
}

func TestAFileThatTheArchiveFailedToTakeIsNotTakenToBeThere(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		// One file of an earlier timeline fails eight times, while the others are taken.
		a, archive := newArchiving(t, version, "case %f in 00000003.history) echo >>DIR/tries; test $(wc -l <DIR/tries) -gt 8 || exit 1; esac; cp %p DIR/%f")
		a.promote(4)
		a.awaitArchived(4)
		_, err := os.Stat(filepath.Join(archive, "00000003.history"))
		testkit.Must(t, err)
	})
}

func TestAnArchiveCommandMayFinishWhenItsServerIsKilled(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, archive := newArchiving(t, version, "while test -e DIR/slow; do touch DIR/begun; sleep 0.01; done; cp %p DIR/%f")
		a.promote(2)
		a.awaitArchived(2)
		testkit.Must(t, os.WriteFile(filepath.Join(archive, "slow"), nil, 0o644))
		name := a.text("select pg_walfile_name(pg_switch_wal()) from pg_logical_emit_message(false, '', '')")
		a.tendUntil("(pg_stat_file('" + archive + "/begun', true)).size = 0")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), os.Remove(filepath.Join(archive, "slow")), a.Start(a.ctx)))
		if info, err := os.Stat(filepath.Join(archive, name)); err != nil || info.Size() != 1<<20 {
			t.Fatalf("the archive has %v (error: %v)", info, err)
		}
	})
}

func TestANewPrimaryConfirmsNothingToAPublisherBeforeItsBarrier(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const interval = "current_setting('wal_receiver_status_interval')"
		a := newNode(t, version, "a", adopting)
		old := testkit.StartPostgres(t, version)
		_, err := testkit.Connect(t, old.DSN).Exec(a.ctx, "create subscription feed connection '' publication feed with (connect = false)")
		testkit.Must(t, err)
		testkit.Must(t, a.Command(a.ctx, "pg_ctl", "stop", "-D", old.DataDir).Run())
		a.opts.DataDir, a.opts.SuperuserPassword = old.DataDir, old.Password
		_, err = a.Inspect(a.ctx)
		testkit.Must(t, errors.Join(err, a.Start(a.ctx)))
		a.want("select subsynccommit from pg_subscription", "on") // since the adoption

		a.tendUntil("true")
		a.promote(2)
		a.want(interval, "0")
		testkit.Must(t, a.Barrier(a.ctx))
		a.await(interval + " = '1s'")
	})
}

func TestAStandbysTimeoutDoesNotBindAPrimarysSubscriptions(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const timeout = "current_setting('wal_receiver_timeout')"
		a := newNode(t, version, "a", func(o *engine.Options) { o.Settings["wal_receiver_timeout"] = "5min" })
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.want(timeout, "10s")
		a.promote(2)
		a.await(timeout + " = '5min'")
	})
}

func TestOnlyAStandbysSenderHasTheShortTimeout(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, _, _ := newTrio(t, version)
		a.want("current_setting('wal_sender_timeout')", "1min")
		asStandby := b.text("select current_setting('primary_conninfo')")
		psql := exec.Command(filepath.Join(a.opts.BinDir, "psql"), "-XAt", "-c", "SHOW wal_sender_timeout", asStandby+" replication=true passfile='' password=agent-password")
		if output, err := psql.CombinedOutput(); string(output) != "5s\n" {
			t.Fatalf("a standby's sender has %s (error: %v)", output, err)
		}
	})
}

func TestAServerWithoutTheContribModulesDoesNotStart(t *testing.T) {
	t.Parallel()
	// Debian's programs find their other files from where they are.
	root, bin := testkit.Dir(t), testkit.PGBin(t, 15)
	const script = `mkdir -p ".$0" usr; cp -a "$0" ".$0/.."; cp -as "${0%/bin}/lib" ".$0/.."; ln -s /usr/share usr; rm ".$0/../lib/pageinspect.so"; chmod -R a+rX .`
	testkit.Must(t, exec.Command("env", "-C", root, "sh", "-ec", script, bin).Run())
	a := newNode(t, 15, "a", func(o *engine.Options) { o.BinDir = root + bin })
	testkit.Must(t, a.Init(a.ctx))
	if err := a.Start(a.ctx); !errors.Is(err, cluster.ErrNotTheData) || !strings.Contains(err.Error(), "contrib") {
		t.Fatalf("got %v", err)
	}
}

func TestWhatAFileOrAlterSystemSaysDoesNotStopAStandby(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, _, up := newTrio(t, version)
		b.exec("alter system set max_connections = 30", "alter system set wal_level = minimal")
		target := "recovery_target_lsn = '" + a.text("pg_current_wal_lsn()") + "'\nrecovery_target_action = promote\n"
		testkit.Must(t, errors.Join(b.Write(b.DataPath("postgresql.conf"), []byte(target)), b.Stop(b.ctx), b.Start(b.ctx)))
		b.follow(up)
		a.exec("insert into t values (1)")
		a.awaitReplay(b)
		b.want("pg_is_in_recovery()", "true")
	})
}
