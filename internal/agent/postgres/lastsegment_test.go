package postgres_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestAPrimaryThatIsToStopArchivesItsLastSegment(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, archive := newArchiving(t, version, "test ! -e DIR/closed && cp %p DIR/%f")
		a.promote(2)
		last := filepath.Join(archive, a.text("select pg_walfile_name(pg_logical_emit_message(true, '', ''))"))
		closed := filepath.Join(archive, "closed")
		testkit.Must(t, os.WriteFile(closed, nil, 0o644))
		a.exec("select pg_logical_emit_message(true, '', '')")
		if err := a.ArchiveLog(a.ctx, false); err == nil || !strings.Contains(err.Error(), "the archive lacks") {
			t.Fatalf("with the archive closed, it got %v", err)
		}

		testkit.Must(t, os.Remove(closed))
		testkit.Must(t, a.ArchiveLog(a.ctx, true))
		_, err := os.Stat(last)
		testkit.Must(t, err)
		a.wantStuck("select pg_logical_emit_message(true, '', '')")
	})
}

func TestAServerThatStopsWithNoPrimarySaysWhatTheArchiveLacks(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		for _, planned := range []bool{true, false} {
			a, b, _ := archivingPair(t, version, "on", "on")
			b.opts.Peers = func() []string { return []string{a.opts.Listen} }
			a.awaitArchived(2)
			passOn(a, b, "(pg_stat_file('holdfast.archived.by', true)).size > 0")
			a.exec("insert into t values (1)")
			testkit.Must(t, b.ArchiveLog(b.ctx, true))
			if planned {
				testkit.Must(t, a.ArchiveLog(a.ctx, true))
				b.await("pg_last_wal_replay_lsn() >= '" + a.text("pg_current_wal_flush_lsn()") + "'")
			}
			testkit.Must(t, a.Quit(a.ctx))
			if err := b.ArchiveLog(b.ctx, true); planned != (err == nil) || !planned && !strings.HasSuffix(err.Error(), "has archived them") {
				t.Errorf("after a stop that was planned (%t), it got %v", planned, err)
			}
		}
	})
}
