package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// archivingPair keeps no log that it need not. The archive takes nothing while it has the file "closed".
func archivingPair(t *testing.T, version int, modeOfA, modeOfB string) (a, b *node, archive string) {
	archive = testkit.Dir(t)
	testkit.Must(t, os.Chmod(archive, 0o777))
	a, b = newPair(t, version, func(o *engine.Options) {
		o.Settings["archive_mode"] = map[string]string{"a": modeOfA, "b": modeOfB}[o.Name]
		o.Settings["archive_command"], o.Settings["wal_keep_size"] = fmt.Sprintf("test ! -e %[1]s/closed && cp %%p %[1]s/%%f", archive), "0"
	})
	return a, b, archive
}

// passOn gives the standby the primary's account of the archive, until the condition holds there.
func passOn(primary, standby *node, condition string) {
	primary.t.Helper()
	beat, conn := listen(standby), standby.connect()
	testkit.Eventually(primary.t, condition, func() error {
		told, err := primary.Status(primary.ctx)
		beat.Store(&cluster.Heartbeat{Upstream: cluster.Upstream{Epoch: told.Flushed.Epoch}, Archived: told.Archived, Archive: told.Archive})
		_, unheard := standby.Status(standby.ctx)
		return errors.Join(err, unheard, holds(standby.ctx, conn, condition))
	})
}

const keepsLog = "exists (select from pg_replication_slots where slot_name = 'holdfast_archive' and restart_lsn is not null)"

func TestARewoundServerKeepsWhatTheArchiveLacks(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, archive := archivingPair(t, version, "on", "on")
		a.tendUntil(keepsLog)
		testkit.Must(t, os.WriteFile(filepath.Join(archive, "closed"), nil, 0o644))
		owed := a.nextSegment()
		a.nextSegment()
		a.nextSegment()
		a.awaitReplay(b)
		b.exec("checkpoint")
		b.settle()
		a.exec(locally, "insert into t values (1)", "select pg_switch_wal()")
		a.rebuild(b.promote(3))
		b.nextSegment()
		b.nextSegment()
		b.awaitReplay(a)
		a.tendUntil(keepsLog)
		a.exec("checkpoint")
		_, err := os.Stat(a.DataPath("pg_wal/" + owed))
		testkit.Must(t, err)
	})
}

func TestTheNextPrimaryMakesUpForOneThatDidNotArchive(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, archive := archivingPair(t, version, "off", "on")
		current := "pg_read_file('holdfast.archived') ^@ '" + a.text("'00000002 ' || lpad(upper(to_hex((pg_current_wal_flush_lsn() - '0/0')::int8 >> 20 << 20)), 16, '0')") + "'"
		a.tendUntil(current)
		passOn(a, b, keepsLog+" and "+current)
		owed := a.nextSegment()
		a.nextSegment()
		a.nextSegment()
		a.awaitReplay(b)
		// The standby's slot is moved once a second.
		passOn(a, b, "clock_timestamp() > '"+b.text("clock_timestamp() + '1.5s'")+"'")
		b.exec("checkpoint")
		testkit.Must(t, a.Stop(a.ctx))
		b.promote(3)
		b.awaitArchived(3)
		_, err := os.Stat(filepath.Join(archive, owed))
		testkit.Must(t, err)
	})
}

func TestAHoleInTheArchiveIsReportedUntilABaseBackup(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, _ := archivingPair(t, version, "on", "on")
		hole := a.nextSegment()
		wantReport := func(n *node, want bool) {
			testkit.Eventually(t, fmt.Sprint("the hole is reported: ", want), func() error {
				_, err := n.Status(n.ctx)
				if faults := strings.Join(n.Faults(), ""); strings.Contains(faults, hole) != want {
					return fmt.Errorf("the faults are %q", faults)
				}
				return err
			})
		}
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Write(a.DataPath("holdfast.archived.hole"), []byte(hole)), a.Start(a.ctx)))
		b.follow(a.promote(3))
		wantReport(a, true)
		passOn(a, b, "(pg_stat_file('holdfast.archived.hole', true)).size > 0")
		testkit.Must(t, a.Stop(a.ctx))
		up := b.promote(4)
		wantReport(b, true)
		newNode(t, version, "c").rebuild(up)
		b.tendUntil("clock_timestamp() > '" + b.text("clock_timestamp() + '1.5s'") + "'") // it looks once a second
		wantReport(b, true)
		b.exec("select pg_backup_start('', true)", "select pg_backup_stop(false)")
		wantReport(b, false)
	})
}

func TestAServerThatAlwaysArchivesKnowsWhatItsCopyCameTooLateFor(t *testing.T) {
	t.Parallel()
	a, b, archive := archivingPair(t, 18, "always", "always")
	a.awaitArchived(2)
	testkit.Must(t, os.WriteFile(filepath.Join(archive, "closed"), nil, 0o644))
	owed := a.nextSegment()
	a.nextSegment()
	history, err := cluster.ParseHistory([]byte(a.text("pg_read_file('pg_wal/00000002.history')")), 2)
	testkit.Must(t, err)
	late := newNode(t, 18, "c", func(o *engine.Options) { o.Settings = a.opts.Settings })
	late.rebuild(cluster.Upstream{Name: "a", SQLAddr: a.opts.Listen, Epoch: 2, History: history})
	testkit.Must(t, errors.Join(a.Stop(a.ctx), b.Stop(b.ctx)))
	late.promote(3)
	late.awaitDispute("the archive lacks " + owed[:16])
}
