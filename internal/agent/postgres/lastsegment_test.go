package postgres_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/testkit"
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
