package control_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// eachEngine runs test on a cluster of each kind of database, with a stand-in for its proxy.
func eachEngine(t *testing.T, test func(*testing.T, *testkit.Cluster, *standIn)) {
	t.Parallel()
	for name, o := range map[string]local.Options{"15": {PGBin: testkit.PGBin(t, 15)}, "18": {PGBin: testkit.PGBin(t, 18)}, "builtin": {Engine: "builtin"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o.Proxies = testkit.None
			c := testkit.StartCluster(t, o)
			test(t, c, startStandIn(t, clientConfig(t, c), "proxy"))
		})
	}
}

func TestLocksWereKeptUnlessACommitFollowedTheirRelease(t *testing.T) {
	eachEngine(t, func(t *testing.T, c *testkit.Cluster, p *standIn) {
		other := primaryBackend(t, c, p)
		other.run(t, "create table t (token text)")
		from := p.dialFrontier(t).ask(t)
		begin := func(sql string) (backend, control.Doubt) {
			b := primaryBackend(t, c, p)
			b.run(t, sql+"; insert into t values ('open')")
			d := b.doubt("", from)
			d.XID = uint64(count(t, b.Conn, "select txid_current()"))
			return b, d
		}
		_, open := begin("begin")
		early, overtaken := begin("begin")
		nested, partly := begin("begin; savepoint s")
		late, last := begin("begin")
		partly.Savepoint = true
		early.run(t, "rollback")
		if _, err := nested.Exec(testkit.Context(t), "select 1/0"); err == nil {
			t.Fatal("the statement did not fail")
		}
		other.run(t, "insert into t values ('other')")
		late.run(t, "rollback")
		other.run(t, probe.Barrier)

		marked, forgotten := open, open
		marked.Token, marked.Held = "never sent", marked.From
		forgotten.Token, forgotten.Held = "never sent", control.Position{Epoch: from.Epoch, LSN: 1}
		_, present := begin("begin")
		if v := resolveAll(t, p, []control.Doubt{present})[0]; v.KeptLocks {
			t.Errorf("within its epoch, a transaction got %+v", v)
		}

		c.KillPrimary(t)
		verdicts := resolveAll(t, p, []control.Doubt{open, overtaken, partly, last, marked, forgotten})
		var kept []bool
		for _, v := range verdicts {
			kept = append(kept, v.KeptLocks && !v.Committed)
		}
		if want := []bool{true, false, false, true, true, false}; !slices.Equal(kept, want) {
			t.Errorf("kept locks: %v, want %v", kept, want)
		}
	})
}

// The log since an idle transaction's last statement is long, and is skimmed if it has no abort.
func TestAnIdleTransactionsAbortIsFoundFarBack(t *testing.T) {
	findAbortBefore(t, "insert into t select generate_series(1, 50000)")
}

// archive_timeout leaves zeros where the skimming would end.
func TestAnIdleTransactionsAbortIsFoundBeforeASwitchOfSegments(t *testing.T) {
	findAbortBefore(t, "select pg_switch_wal(); insert into t values (1); select pg_switch_wal()")
}

func findAbortBefore(t *testing.T, sql string) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		h := startSolo(t, version, 10)
		p, other, ended, open := startStandIn(t, h.cfg, "p"), h.backend(t), h.backend(t), h.backend(t)
		frontier := p.dialFrontier(t)
		other.run(t, "create table t (n int)")
		doubt := func(b backend) control.Doubt {
			b.run(t, "begin")
			d := b.doubt("", frontier.ask(t))
			d.Backend.Node, d.Backend.Epoch, d.From.Epoch = "dead", epoch-1, epoch-1
			d.XID = uint64(count(t, b.Conn, "select txid_current()"))
			return d
		}
		overtaken := doubt(ended)
		ended.run(t, "rollback")
		other.run(t, "insert into t values (0)")
		kept := doubt(open)
		other.run(t, sql)
		for _, d := range []control.Doubt{kept, overtaken} {
			if v := resolveAll(t, p, []control.Doubt{d})[0]; v.KeptLocks != (reflect.DeepEqual(d, kept)) {
				t.Errorf("%+v got %+v", d, v)
			}
		}
	})
}

func TestOnlyTheHoldersOwnServerCountsAgainstIt(t *testing.T) {
	const xid = 1<<32 + 5
	for want, tell := range map[string]func(*control.LockWatch){
		"true, its xid is used again":        func(w *control.LockWatch) { w.Fork(200); w.Abort(5); w.Commit() },
		"true, the commit is the next one's": func(w *control.LockWatch) { w.Abort(5); w.Fork(200); w.Commit() },
		"true, another has aborted":          func(w *control.LockWatch) { w.Abort(6); w.Commit(); w.Fork(200) },
		"false, the fork was before it":      func(w *control.LockWatch) { w.Fork(50); w.Abort(5); w.Commit(); w.Fork(200) },
		"false, its server lives on":         func(w *control.LockWatch) { w.Abort(5) },
	} {
		w := control.NewLockWatch([]control.Holder{{XID: xid, From: 100}})
		if tell(w); fmt.Sprint(w.Kept()[0])[0] != want[0] {
			t.Errorf("got %v, want %s", w.Kept(), want)
		}
	}
}

func TestACommitOnAPrimaryInBetweenMayHaveHadTheLocks(t *testing.T) {
	for _, commits := range []bool{false, true} {
		watch := control.NewLockWatch([]control.Holder{{XID: 7, From: 1}})
		watch.Commit()
		if watch.Fork(10); commits {
			watch.Commit()
		}
		if watch.Fork(20); watch.Kept()[0] == commits {
			t.Errorf("commits is %v, and so is kept", commits)
		}
	}
}
