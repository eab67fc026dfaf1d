package drivers

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// An order is one transaction that inserts three parts, in a way that no replay can match: "outer", then "undone" in
// a nested block that it gives up, and then "optional" in a nested block whose error it catches.
const insertPart = "insert into parts values ($1, $2) returning clock_timestamp()"

// placer places orders at once, each on a connection of its own. It returns a line for each: its name, and "ok" or its error.
type placer func(ctx context.Context, dsn string, orders []string) (string, error)

var placers = map[string]placer{
	"psycopg2":          placeBy(python, "nested/place.py", "psycopg2"),
	"psycopg3":          placeBy(python, "nested/place.py", "psycopg3"),
	"psycopg3_pipeline": placeBy(python, "nested/place.py", "psycopg3_pipeline"),
	"asyncpg":           placeBy(python, "nested/place.py", "asyncpg"),
	"sqlalchemy":        placeBy(python, "nested/place.py", "sqlalchemy"),
	"django":            placeBy(python, "nested/place.py", "django"),
	"odbc":              placeBy(python, "nested/place.py", "odbc"),
	"node":              placeBy("node", "node/place.js"),
	"jdbc":              placeBy("java", "-cp", jdbcJar, "nested/Place.java", "never"),
	"jdbc_autosave":     placeBy("java", "-cp", jdbcJar, "nested/Place.java", "always"),
	"pdo":               placeBy("php", "nested/place.php"),
	"dbi":               placeBy("perl", "nested/place.pl"),
	"rails":             placeBy("ruby", "nested/place.rb"),
	"pgx":               placeEach(placeWithPgx),
	"libpq":             placeEach(placeWithLibpq),
}

func placeBy(name string, args ...string) placer {
	return func(ctx context.Context, dsn string, orders []string) (string, error) {
		cmd, err := command(ctx, dsn, name, slices.Concat(args, orders)...)
		if err != nil {
			return "", err
		}
		var complaints bytes.Buffer
		cmd.Stderr = &complaints
		output, err := cmd.Output()
		if err != nil {
			err = fmt.Errorf("%w\n%s", err, &complaints)
		}
		return string(output), err
	}
}

func placeEach(place func(ctx context.Context, dsn, order string) error) placer {
	return func(ctx context.Context, dsn string, orders []string) (string, error) {
		lines := make([]string, len(orders))
		var all sync.WaitGroup
		for i, order := range orders {
			all.Go(func() {
				lines[i] = order + " ok\n"
				if err := place(ctx, dsn, order); err != nil {
					lines[i] = fmt.Sprintf("%s %q\n", order, err)
				}
			})
		}
		all.Wait()
		return strings.Join(lines, ""), nil
	}
}

func placeWithPgx(ctx context.Context, dsn, order string) error {
	conn, err := pgx.Connect(ctx, dsn)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	givenUp := errors.New("given up")
	insert := func(tx pgx.Tx, part string, then error) error {
		if _, err := tx.Exec(ctx, insertPart, order, part); err != nil {
			return err
		}
		return then
	}
	return pgx.BeginFunc(ctx, conn, func(tx pgx.Tx) error {
		if err := insert(tx, "outer", nil); err != nil {
			return err
		}
		if err := pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error { return insert(tx, "undone", givenUp) }); !errors.Is(err, givenUp) {
			return err
		}
		_ = pgx.BeginFunc(ctx, tx, func(tx pgx.Tx) error { return insert(tx, "optional", nil) })
		return nil
	})
}

func placeWithLibpq(ctx context.Context, dsn, order string) error {
	db, err := openLibpq(dsn)
	if err != nil {
		return err
	}
	defer db.Close()
	tx, err := db.BeginTx(ctx, &sql.TxOptions{})
	if err != nil {
		return err
	}
	defer tx.Rollback() //nolint:errcheck // it is for the early returns
	for _, step := range []struct {
		text string
		args []any
	}{{insertPart, []any{order, "outer"}}, {"savepoint a", nil}, {insertPart, []any{order, "undone"}}, {"rollback to a", nil}} {
		if _, err := tx.ExecContext(ctx, step.text, step.args...); err != nil {
			return err
		}
	}
	if _, err := tx.ExecContext(ctx, insertPart, order, "optional"); err != nil {
		_, _ = tx.ExecContext(ctx, "rollback to a")
	}
	return tx.Commit()
}

// shop is a cluster in which orders are placed.
type shop struct {
	*testkit.Cluster
	dsn      string
	requests map[string]int // of one order, by its driver
	rounds   int
}

// placeAll has each driver place one order for each of its requests, and calls fault once each order is stopped at another.
// send lets them go on. It checks what is stored, and returns how many orders of each driver have failed.
func (s *shop) placeAll(t *testing.T, fault func(send func())) (failures map[string]int) {
	s.rounds++
	open, stiles, ctx := make(chan struct{}), map[string]*turnstile{}, testkit.LongContext(t)
	outputs := map[string]func() (string, error){}
	for driver, place := range placers {
		stile, orders := newTurnstile(t, s.dsn, open), make([]string, max(1, s.requests[driver]))
		for i := range orders {
			orders[i] = fmt.Sprintf("%s_%d_%d", driver, s.rounds, i)
		}
		stiles[driver], outputs[driver] = stile, sync.OnceValues(func() (string, error) { return place(ctx, stile.dsn, orders) })
		go outputs[driver]() //nolint:errcheck // it is asked again below
	}
	await := func(what string, left func(driver string) int64) {
		for driver := range placers {
			testkit.Eventually(t, what, func() error {
				if n := left(driver); n > 0 {
					return fmt.Errorf("%d of %s have yet to", n, driver)
				}
				return nil
			})
		}
	}
	await("the orders to come to their stops", func(driver string) int64 { return int64(max(1, s.requests[driver])) - stiles[driver].arrived.Load() })
	send := sync.OnceFunc(func() {
		close(open)
		await("the orders to go on", func(driver string) int64 { return stiles[driver].waiting.Load() })
	})
	fault(send)
	send()

	failures = map[string]int{}
	for driver := range placers {
		output, err := outputs[driver]()
		if err != nil || strings.Count(output, "\n") != max(1, s.requests[driver]) {
			t.Fatalf("%s: %v\n%s", driver, err, output)
		}
		if failures[driver] = s.check(t, output); s.requests[driver] == 0 {
			s.requests[driver] = int(stiles[driver].requests.Load())
		}
	}
	return failures
}

func (s *shop) check(t *testing.T, output string) (failures int) {
	observer := pgtest.Connect(t, s.PrimaryNode(t).DSN)
	defer observer.Close()
	for line := range strings.Lines(output) {
		order, told, _ := strings.Cut(strings.TrimSpace(line), " ")
		stored := strings.Join(observer.Exec(t, "select part from parts where name = '"+order+"' order by part desc"), " ")
		allowed := []string{""}
		switch {
		case told == "ok":
			allowed = []string{"outer optional"}
		case strings.Contains(told, "outcome of the transaction is unknown"):
			allowed = []string{"", "outer optional"}
		default:
			failures++
		}
		if !slices.Contains(allowed, stored) {
			t.Errorf("%s was told %s, and has stored %q", order, told, stored)
		}
	}
	return failures
}

// freezeBackends keeps the primary from answering the orders.
func (s *shop) freezeBackends(t *testing.T) (thaw func()) {
	var pids []int
	for _, text := range pgtest.Exec(t, s.PrimaryNode(t).DSN, "select pid from pg_stat_activity where usename = 'alice' and state = 'idle in transaction'") {
		pid, err := strconv.Atoi(text)
		testkit.Must(t, err)
		pids = append(pids, pid)
	}
	return testkit.Freeze(t, pids...)
}

func TestANestedTransactionIsStoredIfAndOnlyIfItsDriverSaysSo(t *testing.T) {
	t.Parallel()
	installNodeModules(t)
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 300, Configure: testkit.Patient})
		pgtest.Exec(t, cluster.DSN(0), schema+"; create table parts (name text, part text)")
		s := &shop{Cluster: cluster, dsn: pgtest.As(t, cluster.DSN(0), "alice"), requests: map[string]int{}}
		for driver, n := range s.placeAll(t, func(func()) {}) {
			if n > 0 {
				t.Fatalf("%s has failed with no fault", driver)
			}
		}
		t.Logf("requests in an order: %v", s.requests)
		for name, fault := range map[string]func(*testing.T){
			"a failover": func(t *testing.T) { cluster.KillPrimary(t) },
			"a worker's death": func(t *testing.T) {
				testkit.Must(t, syscall.Kill(local.WorkerPIDs(cluster.ConfigPath("proxy1"))[0], syscall.SIGKILL))
			},
		} {
			for _, underWay := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s, under way %v", name, underWay), func(t *testing.T) {
					cluster.Healthy(t)
					witness := pgtest.Connect(t, cluster.DSN(0))
					failures := s.placeAll(t, func(send func()) {
						if !underWay {
							fault(t)
							witness.Exec(t, "select 1")
							return
						}
						defer s.freezeBackends(t)()
						send()
						witness.Exec(t, ";") // the proxy answers this in its turn, after it has read the requests
						fault(t)
					})
					for driver, n := range failures {
						if n < 3 {
							t.Errorf("only %d orders of %s have met the fault", n, driver)
						}
					}
				})
			}
		}
	})
}
