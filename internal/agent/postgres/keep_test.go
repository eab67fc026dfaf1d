package postgres_test

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/tools/testkit"
)

func TestAKeptDatabaseOutlastsARebuildThatIsCutShort(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		up := a.promote(2)
		space, volume := filepath.Join(a.opts.Dir, "server", "space"), filepath.Join(b.opts.Dir, "server", "space")
		a.exec("copy (select where false) to program 'mkdir "+space+"'", "create tablespace space location '"+space+"'",
			"create table t (id int, filler text) tablespace space", fill, "checkpoint")
		link := b.DataPath("pg_tblspc/" + a.text("select oid from pg_tablespace where spcname = 'space'"))
		if b.Rebuild(b.ctx, up) == nil {
			t.Fatal("it has copied into the other node's tablespace")
		}
		testkit.Must(t, errors.Join(os.Mkdir(volume, 0o700), os.Symlink(volume, link)))
		b.rebuild(up)
		a.awaitReplay(b)
		b.settle()
		a.exec("delete from t where id > 3", "create table other as select 1 id", "checkpoint")
		other := a.DataPath(a.text("pg_relation_filepath('other')"))
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		before := a.settle()

		up = b.promote(3)
		up.Keep = true
		b.exec("insert into t select * from t", "checkpoint")
		cut, _ := through(t, up, func(sent int64) bool { return sent > 4<<20 })
		if a.Rebuild(a.ctx, cut) == nil || sizeOf(other) != 0 {
			t.Fatal("the rebuild was not interrupted while it changed the files")
		}
		a.Close()
		var err error
		a.Server, err = postgres.New(*a.opts)
		testkit.Must(t, err)
		if found, err := a.Inspect(a.ctx); err != nil || !found.HasData {
			t.Fatalf("the old database is gone: %+v, %v", found, err)
		}
		testkit.Must(t, a.Start(a.ctx))
		if after := a.settle(); after != before {
			t.Errorf("its log ended at %s, and now at %s", before, after)
		}
		a.want(ids, "1,2,3")
		a.want("table other", "1")

		a.rebuild(up)
		a.wantSound(b, 4)
		for _, dir := range []string{a.opts.DataDir, a.LogDir(), space} {
			if left, _ := filepath.Glob(filepath.Join(dir, "holdfast.kept*")); left != nil {
				t.Errorf("%q is left", left)
			}
		}
	})
}

// An agent that runs as root makes them, and pgBackRest restores over no file of another user's.
func TestATablespacesLinkBelongsToTheServersUser(t *testing.T) {
	t.Parallel()
	a, b := newNode(t, 18, "a"), newNode(t, 18, "b")
	testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
	up := a.promote(2)
	space := filepath.Join(a.opts.Dir, "server", "space")
	a.exec("copy (select where false) to program 'mkdir "+space+"'", "create tablespace space location '"+space+"'")
	name := "pg_tblspc/" + a.text("select oid from pg_tablespace where spcname = 'space'")
	if b.Rebuild(b.ctx, up) == nil { // which it finds out through the link
		t.Fatal("it has copied into the other node's tablespace")
	}
	var servers, agents syscall.Stat_t
	testkit.Must(t, errors.Join(syscall.Lstat(a.DataPath(name), &servers), syscall.Lstat(b.DataPath(name), &agents)))
	if agents.Uid != servers.Uid || agents.Gid != servers.Gid {
		t.Errorf("it belongs to %d:%d", agents.Uid, agents.Gid)
	}
}
