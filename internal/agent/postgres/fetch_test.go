package postgres_test

import (
	"fmt"
	"testing"

	"holdfast/internal/tools/testkit"
)

// Both standbys end in a torn record, each in another, and the one that is behind is promoted.
func TestAStandbyFetchesWhatItLacksFromADetachedOne(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		const size = 3 << 20
		large := fmt.Sprintf("select pg_logical_emit_message(true, 'x', repeat('y', %d))", size)
		a, b, c, _ := newTrio(t, version)
		behind := b.settle()
		a.exec(large, "insert into t values (1)")
		a.awaitReplay(c)
		ahead := c.settle()
		a.exec("set synchronous_commit = local", large)
		testkit.Must(t, a.Stop(a.ctx))
		b.receive(a, behind, size*2/3)
		c.receive(a, ahead, size*2/3)
		if behind, ahead = b.settle(), c.settle(); behind.LSN >= ahead.LSN {
			t.Fatalf("b is at %s, and c at %s", behind, ahead)
		}

		testkit.Must(t, b.Fetch(b.ctx, c.opts.Listen, ahead.LSN))
		if at := b.settle(); at != ahead {
			t.Fatalf("b settles at %s, and c is at %s", at, ahead)
		}
		c.follow(b.promote(3, "c"))
		b.exec("insert into t values (2)")
		b.awaitReplay(c)
		c.want(ids, "1,2")
	})
}
