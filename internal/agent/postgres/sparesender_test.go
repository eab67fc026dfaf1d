package postgres_test

import (
	"errors"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestAVoteUsesTheSpareSenderOrDoesWithout(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		for _, n := range []*node{b, c, b} {
			testkit.Eventually(t, "the rehearsal to pass", func() error {
				_, err := n.Status(n.ctx) // which makes the slots
				return errors.Join(err, n.Rehearse(n.ctx))
			})
			n.await("(select count(*) from pg_stat_replication) = 1")
		}
		c.exec("select pg_terminate_backend(pid, 60000) from pg_stat_replication")
		testkit.Must(t, a.Stop(a.ctx))
		for _, n := range []*node{b, c} {
			if at := n.settle(); at.Epoch != 2 {
				t.Errorf("%s votes with %s", n.opts.Name, at)
			}
			n.await("not exists (select from pg_stat_replication)")
		}
	})
}
