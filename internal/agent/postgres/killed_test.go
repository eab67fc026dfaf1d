package postgres_test

import (
	"errors"
	"os"
	"testing"
	"time"

	"holdfast/internal/tools/testkit"
)

func TestALogThatHasChangedSinceTheStopIsNotUntouched(t *testing.T) {
	t.Parallel()
	a := newNode(t, 18, "a")
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	a.promote(2)
	segment, earlier := a.DataPath("pg_wal/"+a.text("pg_walfile_name(pg_current_wal_flush_lsn() - 1)")), time.Now().Add(-time.Hour)
	testkit.Must(t, a.Stop(a.ctx))
	a.AwaitNoteOfKill()
	testkit.Must(t, errors.Join(os.Chtimes(segment, earlier, earlier), a.Start(a.ctx)))
	if settled, err := a.Settle(a.ctx); err != nil || settled.Untouched {
		t.Errorf("an older segment gives %+v: %v", settled, err)
	}
}
