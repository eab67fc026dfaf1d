package postgres_test

import (
	"errors"
	"fmt"
	"path/filepath"
	"strconv"
	"testing"

	"holdfast/internal/tools/testkit"
)

// A server that is killed can leave segments that it has made and not yet written to.
func TestEmptySegmentsDoNotHideWhetherTheLogReachesAFork(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a := newNode(t, version, "a")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		a.promote(2)
		a.exec("create table t ()")
		size, err := strconv.ParseUint(a.text("select setting from pg_settings where name = 'wal_segment_size'"), 10, 64)
		testkit.Must(t, err)
		testkit.Must(t, a.Stop(a.ctx))
		a.awaitGone()
		written, err := filepath.Glob(a.DataPath("pg_wal/000000020*"))
		testkit.Must(t, err)

		for i := range 30 { // so many that one is likely to be listed first
			testkit.Must(t, a.Write(a.DataPath(fmt.Sprintf("pg_wal/0000000200000001%08X", i)), make([]byte, 8192)))
		}
		if reached, err := a.ReachesTimeline(a.ctx, 2, size); !reached || err != nil {
			t.Errorf("beside empty segments: %v, %v", reached, err)
		}
		for _, path := range written {
			testkit.Must(t, a.Write(path, make([]byte, size)))
		}
		if reached, err := a.ReachesTimeline(a.ctx, 2, size); reached || err != nil {
			t.Errorf("with the fork's own segment empty: %v, %v", reached, err)
		}
	})
}
