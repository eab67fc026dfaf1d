package postgres_test

import (
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func TestAStandbysSlotGoesWithThePrimarysOfTheSameName(t *testing.T) {
	t.Parallel()
	a, b, c, up := newTrio(t, 18, decodes)
	a.exec("select pg_create_logical_replication_slot(name, 'pgoutput') from unnest('{feed,moved}'::name[]) name")
	made := c.begin("select pg_create_logical_replication_slot(name, 'pgoutput') from unnest('{feed,moved,own}'::name[]) name")
	for len(made) == 0 {
		a.exec("select pg_log_standby_snapshot()")
		a.awaitReplay(c)
	}
	testkit.Must(t, <-made)
	c.beats.Load().Store(&cluster.Heartbeat{Upstream: up})
	const twins = "(select string_agg(slot, ',' order by slot) from pg_ls_dir('pg_replslot') slot, pg_ls_dir('pg_replslot/' || slot, true, false) file where file = 'holdfast.twin.a')"
	c.tendUntil(twins + " = 'feed,moved'")
	a.exec("select pg_drop_replication_slot('moved')")
	c.tendUntil(twins + " = 'feed'")

	c.consume("feed")
	c.settle()
	a.awaitReplay(b)
	c.follow(b.promote(3, "c"))
	c.want(logicalSlots, "moved,own")
}
