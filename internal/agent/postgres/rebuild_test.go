package postgres_test

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

// through returns a way to the primary that counts what that sends, and is lost for good once cut says so.
func through(t *testing.T, up cluster.Upstream, cut func(sent int64) bool) (cluster.Upstream, *atomic.Int64) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testkit.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	var sent atomic.Int64
	carry := func(near net.Conn, addr string) {
		defer near.Close()
		far, err := net.Dial("tcp", addr)
		if err != nil {
			return
		}
		defer far.Close()
		go func() {
			_, _ = io.Copy(far, near) // it ends with either side
			far.Close()
		}()
		buffer := make([]byte, 32<<10)
		for n, err := far.Read(buffer); err == nil; n, err = far.Read(buffer) {
			if cut(sent.Add(int64(n))) {
				listener.Close()
				return
			}
			if _, err := near.Write(buffer[:n]); err != nil {
				return
			}
		}
	}
	go func(addr string) {
		for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
			go carry(near, addr)
		}
	}(up.SQLAddr)
	up.SQLAddr = listener.Addr().String()
	return up, &sent
}

// interrupted wants a rebuild to fail, and gives the node a new agent, which must find nothing to vote with.
func (n *node) interrupted(ctx context.Context, up cluster.Upstream) {
	n.t.Helper()
	if n.Rebuild(ctx, up) == nil {
		n.t.Fatal("the rebuild was not interrupted")
	}
	n.Close()
	var err error
	n.Server, err = postgres.New(*n.opts)
	testkit.Must(n.t, err)
	if found, err := n.Inspect(n.ctx); err != nil || found != (cluster.Found{}) {
		n.t.Fatalf("half a rebuild passes for a database: %+v, %v", found, err)
	}
}

func sizeOf(path string) int64 {
	info, err := os.Stat(path)
	if err != nil {
		return 0
	}
	return info.Size()
}

// wantSame compares all that t holds, through the table and through its index.
func (n *node) wantSame(primary *node) {
	n.t.Helper()
	primary.awaitReplay(n)
	for _, sql := range []string{
		"select md5(string_agg(t::text || ctid::text, ',' order by ctid)) from t",
		"select count(*) from generate_series(1, 60000) i, lateral (select from t where id = i offset 0) found",
	} {
		n.want(sql, primary.text(sql))
	}
}

const (
	fill    = "insert into t select i, repeat('old', 300) from generate_series(1, 10000) i"
	index   = "create index on t (id)"
	locally = "set synchronous_commit = local"
)

func TestInterruptedRewindGoesOnFromAnotherPrimary(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b, c, _ := newTrio(t, version)
		a.exec(fill, index, "checkpoint", "alter system set work_mem = '7MB'")
		table := a.DataPath(a.text("pg_relation_filepath('t')"))
		a.awaitReplay(b, c)
		b.settle()
		c.settle()
		a.exec(locally, "delete from t where id % 50 = 0", "insert into t values (0, 'lost')")
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		a.settle()
		before := sizeOf(table)

		// The rewind copies pages that the next failover loses.
		up := b.promote(3, "c")
		c.follow(up)
		b.awaitReplay(c)
		c.settle()
		b.exec(locally, "update t set filler = 'doomed' where id % 70 = 0", "insert into t select i, repeat('doomed', 150) from generate_series(20001, 40000) i", "checkpoint")
		way, _ := through(t, up, func(int64) bool { return sizeOf(table) > before+1<<20 })
		a.interrupted(a.ctx, way)
		testkit.Must(t, b.Stop(b.ctx))
		up = c.promote(4, "a")
		c.exec(locally, "insert into t select i, repeat('new', 300) from generate_series(50001, 53000) i")

		// The next run is cut while it fetches those pages again.
		way, _ = through(t, up, func(sent int64) bool { return sent > 3<<20 })
		a.interrupted(a.ctx, way)

		// The third completes, and its replay is interrupted.
		ctx, cancel := context.WithCancel(a.ctx)
		go func() {
			defer cancel()
			for ; ctx.Err() == nil && a.Instance() == ""; time.Sleep(time.Millisecond) {
			}
		}()
		a.interrupted(ctx, up)

		way, sent := through(t, up, func(int64) bool { return false })
		testkit.Must(t, a.Rebuild(a.ctx, way))
		if sent.Load() > 2<<20 || strings.Contains(a.log.String(), "equal the source's") {
			t.Errorf("it did not go on from where it was, and the last attempt fetched %d bytes", sent.Load())
		}
		a.follow(up)
		a.wantSame(c)
		a.want("current_setting('work_mem')", "7MB")
	})
}

func TestInterruptedCopyKeepsWhatIsRight(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newNode(t, version, "a"), newNode(t, version, "b")
		testkit.Must(t, errors.Join(a.Init(a.ctx), a.Start(a.ctx)))
		up := a.promote(2)
		a.exec("create table t (id int, filler text)", fill, index, "create table gone as select 1", "vacuum freeze", "checkpoint")
		table, gone := b.DataPath(a.text("pg_relation_filepath('t')")), b.DataPath(a.text("pg_relation_filepath('gone')"))
		way, _ := through(t, up, func(sent int64) bool { return sent > 25<<20 })
		b.interrupted(b.ctx, way)

		// Whatever lies there is put right.
		testkit.Must(t, errors.Join(os.MkdirAll(filepath.Dir(table), 0o700), b.Write(table, []byte(strings.Repeat("torn", 5<<20))), b.Write(gone, nil)))
		space := filepath.Join(a.opts.Dir, "server", "space")
		a.exec("drop table gone", "copy (select where false) to program 'mkdir "+space+"'", "create tablespace space location '"+space+"'", "create table far tablespace space as select 7 id")
		// The two share a host, so this one has the tablespace elsewhere.
		link, elsewhere := b.DataPath("pg_tblspc/"+a.text("select oid from pg_tablespace where spcname = 'space'")), filepath.Join(b.opts.Dir, "server", "space")
		testkit.Must(t, errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.Mkdir(elsewhere, 0o700), os.Symlink(elsewhere, link)))
		testkit.Must(t, errors.Join(a.Stop(a.ctx), a.Start(a.ctx)))
		up = a.promote(3)
		way, _ = through(t, up, func(sent int64) bool { return sent > 6<<20 })
		b.interrupted(b.ctx, way)

		busy := a.begin("do $$ begin for i in 1..300 loop update t set filler = i where id = i; commit; perform pg_sleep(0.003); end loop; end $$")
		way, last := through(t, up, func(int64) bool { return false })
		testkit.Must(t, errors.Join(b.Rebuild(b.ctx, way), testkit.Receive(t, busy)))
		b.follow(up)
		b.wantSame(a)
		b.want("select id from far", "7")
		if _, err := os.Stat(gone); err == nil {
			t.Error("a dropped table's file is left")
		}
		whole, err := strconv.ParseInt(a.text("select sum(pg_database_size(oid)) from pg_database"), 10, 64)
		if err != nil || last.Load() > whole*3/4 {
			t.Errorf("the last attempt fetched %d bytes of %d (%v)", last.Load(), whole, err)
		}
	})
}

func TestARebuildGoesOnToThePrimaryAfterAStandbyThatCannotBeRead(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		_, b, c, up := newTrio(t, version)
		c.peers.Store(&[]string{b.opts.Listen})
		testkit.Must(t, os.WriteFile(b.DataPath("postgresql.conf.bak"), []byte("# old\n"), 0))
		testkit.Must(t, errors.Join(c.Quit(c.ctx), os.RemoveAll(c.opts.DataDir), os.Mkdir(c.opts.DataDir, 0o700)))
		if err := c.Rebuild(c.ctx, up); err != nil { // unless the standby was too slow to be chosen
			testkit.Must(t, c.Rebuild(c.ctx, up))
		}
		c.want("select count(*) from t", "0")
	})
}
