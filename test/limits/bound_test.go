package limits

import (
	"cmp"
	"fmt"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

const bound = 512 * mebibyte

// Each abuse asks for more than the bound. Meanwhile a light client must go on being served.
func TestAProxyKeepsWithinItsBoundOnMemory(t *testing.T) {
	t.Parallel()
	proxy := start(t, 40, func(l *config.Limits) { l.Memory.Bytes = bound }).Info().Proxies[0]
	ctx, light := testkit.LongContext(t), pgtest.Connect(t, proxy.DSN)
	light.Exec(t, "create table t (n int)")
	refused := func(err error) bool { return err != nil && strings.Contains(err.Error(), "54000") }
	// each runs work in several sessions at once, and returns how many were refused.
	each := func(sessions int, work func(*pgconn.PgConn) error) int {
		var refusals atomic.Int32
		var all sync.WaitGroup
		for range sessions {
			conn := connect(t, proxy.DSN)
			all.Go(func() {
				defer conn.Close(ctx)
				if err := work(conn); refused(err) {
					refusals.Add(1)
				} else if err != nil {
					t.Error(err)
				}
			})
		}
		all.Wait()
		light.Exec(t, "select 1")
		return int(refusals.Load())
	}

	value := [][]byte{make([]byte, 30*mebibyte)}
	sendValue := func(conn *pgconn.PgConn) error {
		result := conn.ExecParams(ctx, "select length($1::bytea) from pg_sleep(0.5)", value, nil, []int16{1}, nil).Read()
		if result.Err == nil && string(result.Rows[0][0]) != fmt.Sprint(len(value[0])) {
			return fmt.Errorf("the server got %s bytes", result.Rows[0][0])
		}
		return cmp.Or(conn.Ping(ctx), result.Err)
	}
	if n := each(4, sendValue); n > 0 {
		t.Errorf("%d values were refused, although all fit", n)
	}
	if n := each(20, sendValue); n == 0 || n == 20 {
		t.Errorf("%d of 20 values were refused", n)
	}

	padding := strings.Repeat(" ", 256<<10)
	if n := each(1, func(conn *pgconn.PgConn) error {
		batch := &pgconn.Batch{}
		batch.ExecParams("insert into t values (1)", nil, nil, nil, nil)
		for range 400 {
			batch.ExecParams("select 1"+padding, nil, nil, nil, nil)
		}
		err := conn.Exec(ctx, "begin").Close()
		for i := 0; i < 6 && err == nil; i++ {
			err = conn.ExecBatch(ctx, batch).Close()
		}
		return err
	}); n > 0 {
		t.Error("a long transaction of unnamed statements was refused")
	}

	var binds []string
	for i := range 30000 {
		binds = append(binds, fmt.Sprintf("Bind p%d s", i))
	}
	if _, err := pgtest.Connect(t, proxy.DSN).Must("Query begin | Parse s select 1 | " + strings.Join(binds, " | ") + " | Execute p7 | Sync | Query commit"); err != nil {
		t.Errorf("many portals: %.300s", err)
	}

	if n := each(1, func(conn *pgconn.PgConn) (err error) {
		for i := 0; i < 2*bound/len(padding) && err == nil; i++ {
			_, err = conn.Prepare(ctx, fmt.Sprint("s", i), fmt.Sprint("select ", i, padding), nil)
		}
		return err
	}); n != 1 {
		t.Error("a session kept twice the bound in statements")
	}
	pgtest.Connect(t, proxy.DSN).Exec(t, "select 1") // that cost nobody a login

	// The row comes while its commit is under way, and so cannot be passed on in parts.
	replies, err := light.Do("Query insert into t values (2) returning repeat('x', 200 << 20)")
	testkit.Must(t, err)
	if told := replies.Failure() + " " + light.Exec(t, "select count(*) from t where n = 2")[0]; told != "ERROR 54000 0" && told != "ERROR 08007 1" {
		t.Errorf("a row that does not fit ended in %s", told)
	}
	checkPeak(t, proxy, bound)
}
