package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

const (
	segmentSize = 1 << 20
	spareCount  = 24 // PostgreSQL itself would keep ten
)

func (n *node) segment(epoch uint64, number int) string {
	return n.DataPath(fmt.Sprintf("pg_wal/%08X%08X%08X", epoch, 0, number))
}

// recycle gives a detached standby spares from that segment on, as a restartpoint would: files of older log.
func (n *node) recycle(epoch uint64, first int) (spares []os.FileInfo) {
	written, err := filepath.Glob(n.DataPath("pg_wal/0000000?0*"))
	testkit.Must(n.t, err)
	old, err := os.ReadFile(written[0])
	testkit.Must(n.t, err)
	for number := first; number < first+spareCount; number++ {
		testkit.Must(n.t, n.Write(n.segment(epoch, number), old))
		// An open file's inode cannot be given to another.
		file, err := os.Open(n.segment(epoch, number))
		testkit.Must(n.t, err)
		n.t.Cleanup(func() { file.Close() })
		info, err := file.Stat()
		testkit.Must(n.t, err)
		spares = append(spares, info)
	}
	return spares
}

func (n *node) wantSpares(epoch uint64, spares []os.FileInfo) {
	n.t.Helper()
	paths, err := filepath.Glob(n.DataPath(fmt.Sprintf("pg_wal/%08X0*", epoch)))
	testkit.Must(n.t, err)
	lost := slices.Clone(spares)
	for _, path := range paths {
		if info, err := os.Stat(path); err == nil {
			lost = slices.DeleteFunc(lost, func(spare os.FileInfo) bool { return os.SameFile(spare, info) })
		}
	}
	if len(lost) > 0 {
		n.t.Errorf("%s: %d of %d spare segments have not come to epoch %d", n.opts.Name, len(lost), len(spares), epoch)
	}
}

// PostgreSQL would delete them one by one before it goes on.
func TestSpareSegmentsOutlastAPromotion(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec("select pg_switch_wal()", "insert into t values (1)")
		a.awaitReplay(b, c)
		whole := b.settle()
		c.settle()
		last := int(whole.LSN / segmentSize)
		spares := map[*node][]os.FileInfo{b: b.recycle(2, last+4), c: c.recycle(2, last+4)}
		// Both have the head of a record, and the follower's cap lies among the files that look like spares.
		a.exec("set synchronous_commit = local", "select pg_logical_emit_message(true, 'x', repeat('y', 3 << 20))")
		testkit.Must(t, a.Stop(a.ctx))
		b.receive(a, whole, 2*segmentSize)
		c.receive(a, whole, 2*segmentSize)

		// A promotion that fails leaves them with the name of an epoch that never was.
		failing, cancel := context.WithCancel(b.ctx)
		cancel()
		before := b.settle()
		b.Close() // so that it fails at its first login
		if _, err := b.Promote(failing, 3, cluster.Quorum{}); err == nil {
			t.Fatal("a promotion that was called off has succeeded")
		}
		b.wantSpares(3, spares[b])
		c.settle()
		c.Expect(3, before.LSN)
		c.wantSpares(3, spares[c])
		testkit.Must(t, errors.Join(b.Stop(b.ctx), b.Start(b.ctx)))
		if after := b.settle(); after != before {
			t.Fatalf("the log ended at %s before the failed promotion, and at %s after it", before, after)
		}

		c.follow(b.promote(4, "c"))
		b.exec("insert into t select 2, repeat('x', 1000) from generate_series(1, 8000)") // reaches into the spares
		b.awaitReplay(c)
		for n, files := range spares {
			n.wantSpares(4, files)
			// Its log is found again, and the older log in the spares is not taken for more of it.
			testkit.Must(t, errors.Join(n.Stop(n.ctx), n.Start(n.ctx)))
			if at := n.settle(); at.Epoch != 4 {
				t.Errorf("%s comes back at %s", n.opts.Name, at)
			}
			n.want("select count(*) from t", "8001")
		}
	})
}
