package limits

import (
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const (
	mebibyte = 1 << 20
	gibibyte = 1 << 30
	// streamingMemory is the stated peak of a proxy that streams any amount to or from a few clients.
	streamingMemory = 128 * mebibyte
	// stall is how long one side takes nothing. A proxy without back-pressure would gather most of the data in it.
	stall = 3 * time.Second
)

func defaults(*config.Limits) {}

func connect(t *testing.T, dsn string) *pgconn.PgConn { return testkit.Connect(t, dsn).PgConn() }

func TestGigabyteResultToASlowReader(t *testing.T) {
	const rows = "select repeat('x', 16384) from generate_series(1, 65536)"
	queries := map[string]string{
		"from a standby": rows,
		"in a block":     "begin; create table made (); " + rows + "; commit",
		"in wide rows":   "select repeat('x', 128 << 20) from generate_series(1, 8)",
	}
	t.Parallel()
	proxy := start(t, 10, defaults).Info().Proxies[0]
	for name, sql := range queries {
		results, total := connect(t, proxy.DSN).Exec(testkit.LongContext(t), sql), 0
		time.Sleep(stall)
		for results.NextResult() {
			for result := results.ResultReader(); result.NextRow(); {
				if total += len(result.Values()[0]); total == gibibyte/2 {
					time.Sleep(stall)
				}
			}
		}
		if err := results.Close(); err != nil || total != gibibyte {
			t.Fatalf("%s: %d bytes, %v", name, total, err)
		}
	}
	checkPeak(t, proxy, streamingMemory)
}

// lines is an endless supply of rows for COPY, each of one KiB.
type lines struct{ offset int }

func (l *lines) Read(p []byte) (int, error) {
	for i := range p {
		if l.offset++; l.offset%1024 == 0 {
			p[i] = '\n'
		} else {
			p[i] = 'x'
		}
	}
	return len(p), nil
}

// stallingWriter counts what it is given, and stalls at the start.
type stallingWriter struct{ total int }

func (w *stallingWriter) Write(p []byte) (int, error) {
	if w.total == 0 {
		time.Sleep(stall)
	}
	w.total += len(p)
	return len(p), nil
}

func TestGigabyteCopy(t *testing.T) {
	t.Parallel()
	proxy := start(t, 10, defaults).Info().Proxies[0]
	// The trigger keeps the server from reading for a while, and the filter keeps the rows off the disk.
	pgtest.Exec(t, proxy.DSN, fmt.Sprintf(`create table sink (v text);
		create function stall() returns trigger language plpgsql as $$ begin perform pg_sleep(%v); return null; end $$;
		create trigger stall before insert on sink execute function stall()`, stall.Seconds()))
	conn := connect(t, proxy.DSN)
	data := io.MultiReader(io.LimitReader(&lines{}, gibibyte), strings.NewReader("last\n"))
	if tag, err := conn.CopyFrom(testkit.LongContext(t), data, "copy sink from stdin where length(v) <> 1023"); err != nil || tag.RowsAffected() != 1 {
		t.Fatalf("COPY in: %s, %v", tag, err)
	}
	var out stallingWriter
	if _, err := conn.CopyTo(testkit.LongContext(t), &out, "copy (select repeat('x', 1023) from generate_series(1, 1 << 20)) to stdout"); err != nil || out.total != gibibyte {
		t.Fatalf("COPY out: %d bytes, %v", out.total, err)
	}
	checkPeak(t, proxy, streamingMemory)
}

// The transactions are all open at once. Each sends more than its journal may
// hold, and together they send some twenty times what all journals may.
func TestThousandTransactionsPastTheJournalCap(t *testing.T) {
	const transactions, piece = 1000, 128 << 10
	t.Parallel()
	limits := config.Default().Proxy.Limits
	cluster := start(t, transactions+20, func(l *config.Limits) { l.QueueTimeout.Duration = testkit.Patience })
	proxy := cluster.Info().Proxies[0]
	pgtest.Exec(t, proxy.DSN, "create table t (n int)")
	ctx := testkit.LongContext(t)
	var conns []*pgconn.PgConn
	for range transactions {
		conn := connect(t, proxy.DSN)
		testkit.Must(t, conn.Exec(ctx, "begin; insert into t values (1)").Close())
		conns = append(conns, conn)
	}
	value := [][]byte{make([]byte, piece)}
	turns := make(chan struct{}, 16) // so that the test does not starve the cluster of CPU
	for range limits.Journal.Bytes/piece + 2 {
		var round sync.WaitGroup
		for _, conn := range conns {
			turns <- struct{}{}
			round.Go(func() {
				if _, err := conn.ExecParams(ctx, "select length($1::bytea)", value, nil, []int16{1}, nil).Close(); err != nil {
					t.Error(err)
				}
				<-turns
			})
		}
		if round.Wait(); t.Failed() {
			return
		}
	}
	for _, conn := range conns[1:] {
		testkit.Must(t, conn.Exec(ctx, "commit").Close())
	}
	checkPeak(t, proxy, streamingMemory+3*limits.Journals.Bytes)

	cluster.KillPrimary(t)
	if err := conns[0].Exec(ctx, "commit").Close(); err == nil || !strings.Contains(err.Error(), "40001") {
		t.Errorf("a transaction without a journal got %v after a failover, want 40001", err)
	}
	if rows := pgtest.Exec(t, proxy.DSN, "select count(*) from t"); rows[0] != fmt.Sprint(transactions-1) {
		t.Errorf("%s transactions committed, want %d", rows[0], transactions-1)
	}
}
