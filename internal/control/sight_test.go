package control_test

import (
	"testing"

	"holdfast/internal/control"
	"holdfast/internal/probe"
	"holdfast/internal/testkit"
)

func TestACommitThatAWriteDidNotSeeCountsAgainstIt(t *testing.T) {
	eachEngine(t, func(t *testing.T, c *testkit.Cluster, p *standIn) {
		other := primaryBackend(t, c, p)
		other.run(t, "create table t (token text)")
		from := p.dialFrontier(t).ask(t)
		begin := func() control.Doubt {
			b := primaryBackend(t, c, p)
			b.run(t, "begin; insert into t values ('open')")
			d := b.doubt("", from)
			d.XID, d.Sight.To = uint64(count(t, b.Conn, "select txid_current()")), from.Safe
			testkit.Must(t, b.QueryRow(testkit.Context(t), probe.Snapshot).Scan(&d.Sight.Snapshot))
			return d
		}
		before := begin()
		other.run(t, "begin; insert into t values ('other')")
		during := begin()
		other.run(t, "commit")
		after := begin()
		other.run(t, probe.Barrier)
		blind, locker := after, after
		blind.Sight.Snapshot = ""
		locker.XID, locker.Sight = 0, control.Sight{To: p.dialFrontier(t).ask(t).Fresh}

		c.KillPrimary(t)
		for i, v := range resolveAll(t, p, []control.Doubt{before, during, blind, after, locker}) {
			if v.KeptLocks != (i >= 3) {
				t.Errorf("doubt %d got %+v", i, v)
			}
		}
	})
}

// In a shutdown every open transaction aborts, and then the agent's own session drops its temporary function.
func TestASessionsTidyingUpIsNoUseOfALock(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		services, b := bareServices(t, version)
		b.run(t, "create table t (n int); create role keeper superuser; set role keeper") // like the agent's, it owns things by rows in pg_shdepend
		for sql, counts := range map[string]bool{
			"discard temp": false,
			"select pg_logical_emit_message(true, 'holdfast', '')":                                                                  false,
			"insert into t values (1); select pg_logical_emit_message(true, 'holdfast', '')":                                        true,
			"begin; savepoint s; insert into t values (1); release s; select pg_logical_emit_message(true, 'holdfast', ''); commit": true,
			"insert into t values (1); discard temp":                                                                                true,
			"select pg_logical_emit_message(true, 'holdfast', 'token 1'); discard temp":                                             true,
		} {
			b.run(t, "create or replace function pg_temp.f(text) returns int language c strict as '$libdir/pageinspect', 'get_raw_page_1_9'")
			from, err := services.Barrier(t.Context())
			testkit.Must(t, err)
			seen := control.Sight{To: control.LSN(count(t, b.Conn, "select (pg_current_wal_insert_lsn() - '0/0')::int8"))}
			b.run(t, sql)
			to, err := services.Barrier(t.Context())
			testkit.Must(t, err)
			found, err := services.Search(t.Context(), control.Search{From: from, To: to, Holders: []control.Holder{{XID: 1, From: from, Sight: seen}}})
			if testkit.Must(t, err); found.KeptLocks[0] == counts {
				t.Errorf("after %q the locks were kept: %t", sql, found.KeptLocks[0])
			}
		}
	})
}
