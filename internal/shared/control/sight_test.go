package control_test

import (
	"cmp"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit"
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
			testkit.Must(t, b.QueryRow(testkit.Context(t), probe.Snapshot.Query()).Scan(&d.Sight.Snapshot))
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

func TestWhichUnseenCommitsAreExcused(t *testing.T) {
	const table, child, since = 20000, 20001, 100
	touches := control.Touches{
		Since:   since,
		Tables:  map[control.Table]control.Storage{{Database: "app", OID: table}: {Members: []uint32{table, child}, Files: []string{"a", "b"}}},
		Changes: map[control.Touch]effects.RowChanges{{XID: 101, File: "b"}: effects.NewKey, {XID: 102, File: "a"}: effects.OtherChange, {XID: 103, File: "c"}: effects.AnyChange},
	}
	by := func(xids ...uint32) *control.Writer { return &control.Writer{XIDs: xids} }
	for name, c := range map[string]struct {
		writer          *control.Writer
		database        string
		afterFork, kept bool
	}{
		"another table":                  {writer: by(103), kept: true},
		"a change that does not matter":  {writer: by(102), kept: true},
		"one that does":                  {writer: by(101)},
		"one in a subtransaction":        {writer: by(since, 101)},
		"a start before the scan's":      {writer: by(since - 1)},
		"an altered partition":           {writer: &control.Writer{XIDs: []uint32{103}, Altered: []uint32{child}}},
		"another altered table":          {writer: &control.Writer{XIDs: []uint32{103}, Altered: []uint32{7}}, kept: true},
		"a prepared transaction":         {},
		"a table with no known files":    {writer: by(103), database: "other"},
		"the table, on the new primary":  {writer: by(101), afterFork: true},
		"another one on the new primary": {writer: by(103), afterFork: true, kept: true},
	} {
		sight := control.Sight{To: 1, Snapshot: "any", Tables: []effects.TableChanges{{OID: table, Changes: effects.NewKey}}}
		watch := control.NewLockWatch([]control.Holder{{Database: cmp.Or(c.database, "app"), XID: 50, From: 1, Sight: sight}})
		if c.afterFork {
			watch.Fork(2)
		}
		watch.MissedWriter(3, c.writer, func(string) bool { return c.afterFork }) // a new primary may use an xid that the snapshot shows
		if watch.Excuse(touches); watch.Kept()[0] != c.kept {
			t.Errorf("%s: excused is %t", name, !c.kept)
		}
	}
}
