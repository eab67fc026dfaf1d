// Package drivers runs unmodified clients through a proxy while the primary dies.
package drivers

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"
	"github.com/lib/pq"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Every client names itself in a setting and records the numbers 1 to 4 in the
// ledger. It calls gate() between 2 and 3, inside a transaction. The gate is a
// lock that the test holds on the primary, so only that server's death opens it.
const schema = `
create role alice login password 'secret';
grant all on schema public to alice;
set role alice;
create table ledger (driver text not null default current_setting('app.driver'), n int);
create function gate() returns boolean language sql as 'select pg_catalog.pg_advisory_xact_lock_shared(1); select true'`

const (
	python  = "/usr/bin/python3" // Debian's, which has Debian's drivers
	jdbcJar = "/usr/share/java/postgresql.jar"
)

// client does its work against a DSN.
type client func(ctx context.Context, dsn string) error

func clients(t *testing.T, version int) map[string]client {
	return map[string]client{
		"psql":       program(filepath.Join(testkit.PGBin(t, version), "psql"), "-X", "-f", "psql.sql"),
		"psycopg2":   program(python, "with_psycopg2.py"),
		"psycopg3":   program(python, "with_psycopg3.py"),
		"asyncpg":    program(python, "with_asyncpg.py"),
		"sqlalchemy": program(python, "with_sqlalchemy.py"),
		"django":     program(python, "-B", "django/main.py"),
		"node":       program("node", "node/main.js"),
		"jdbc":       program("java", "-ea", "-cp", jdbcJar, "WithJdbc.java"),
		"pdo":        program("php", "with_pdo.php"),
		"dbi":        program("perl", "with_dbi.pl"),
		"rails":      program("ruby", "with_rails.rb"),
		"pgx":        withPgx,
		"libpq":      withLibpq,
	}
}

func command(ctx context.Context, dsn, name string, args ...string) (*exec.Cmd, error) {
	address, err := url.Parse(dsn)
	if err != nil {
		return nil, err
	}
	password, _ := address.User.Password()
	cmd := exec.CommandContext(ctx, name, args...)
	cmd.Dir = "testdata"
	cmd.Env = append(os.Environ(), "PGHOST="+address.Hostname(), "PGPORT="+address.Port(),
		"PGUSER="+address.User.Username(), "PGPASSWORD="+password, "PGDATABASE="+address.Path[1:])
	return cmd, nil
}

func program(name string, args ...string) client {
	return func(ctx context.Context, dsn string) error {
		cmd, err := command(ctx, dsn, name, args...)
		if err != nil {
			return err
		}
		if output, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%s (scripts/setup.sh installs the clients): %w\n%s", name, err, output)
		}
		return nil
	}
}

func withPgx(ctx context.Context, dsn string) error {
	const record = "insert into ledger (n) values ($1)"
	config, err := pgxpool.ParseConfig(dsn)
	if err != nil {
		return err
	}
	config.ConnConfig.RuntimeParams["app.driver"] = "pgx"
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return err
	}
	defer pool.Close()
	if _, err := pool.Exec(ctx, record, 1); err != nil {
		return err
	}
	err = pgx.BeginFunc(ctx, pool, func(tx pgx.Tx) error {
		_, copyErr := tx.CopyFrom(ctx, pgx.Identifier{"ledger"}, []string{"n"}, pgx.CopyFromRows([][]any{{2}}))
		batch := &pgx.Batch{}
		batch.Queue("select gate()")
		batch.Queue(record, 3)
		return errors.Join(copyErr, tx.SendBatch(ctx, batch).Close())
	})
	if err != nil {
		return err
	}
	_, err = pool.Exec(ctx, record, 4)
	return err
}

func openLibpq(dsn string) (*sql.DB, error) {
	config, err := pq.NewConfig(dsn)
	if err != nil {
		return nil, err
	}
	config.Options, config.SSLMode = "-c app.driver=libpq", pq.SSLModeDisable
	connector, err := pq.NewConnectorConfig(config)
	if err != nil {
		return nil, err
	}
	return sql.OpenDB(connector), nil
}

func withLibpq(ctx context.Context, dsn string) error {
	db, err := openLibpq(dsn)
	if err != nil {
		return err
	}
	record, err := db.PrepareContext(ctx, "insert into ledger (n) values ($1)")
	if err != nil {
		return err
	}
	_, first := record.ExecContext(ctx, 1)
	tx, err := db.BeginTx(ctx, nil)
	if err != nil {
		return err
	}
	_, second := tx.StmtContext(ctx, record).ExecContext(ctx, 2)
	_, gate := tx.ExecContext(ctx, "select gate()")
	_, third := tx.StmtContext(ctx, record).ExecContext(ctx, 3)
	commit := tx.Commit()
	_, fourth := record.ExecContext(ctx, 4)
	return errors.Join(first, second, gate, third, commit, fourth, record.Close(), db.Close())
}

func startCluster(t *testing.T, version int) (cluster *testkit.Cluster, dsn string) {
	cluster = testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1})
	pgtest.Exec(t, cluster.DSN(0), schema)
	return cluster, pgtest.As(t, cluster.DSN(0), "alice")
}

// runAcrossFailover starts the clients, kills the primary once all are at the gate, and returns their errors.
func runAcrossFailover(t *testing.T, cluster *testkit.Cluster, dsn string, all map[string]client) map[string]error {
	gatekeeper := pgtest.Connect(t, cluster.PrimaryNode(t).DSN)
	gatekeeper.Exec(t, "select pg_advisory_lock(1)")
	ctx, cancel := context.WithTimeout(t.Context(), 2*testkit.Patience)
	defer cancel()
	type result struct {
		name string
		err  error
	}
	results := make(chan result, len(all))
	for name, run := range all {
		go func() { results <- result{name, run(ctx, dsn)} }()
	}
	const waiting = "select pid from pg_locks where locktype = 'advisory' and objid = 1 and objsubid = 1 and not granted"
	for len(gatekeeper.Exec(t, waiting))+len(results) < len(all) {
		time.Sleep(20 * time.Millisecond) // the context ends every client
	}
	errs := map[string]error{}
	for range len(results) {
		r := <-results
		errs[r.name] = errors.Join(errors.New("it ended before the failover"), r.err)
	}
	cluster.KillPrimary(t)
	for len(errs) < len(all) {
		r := <-results
		errs[r.name] = r.err
	}
	return errs
}

var installing sync.Mutex

func installNodeModules(t *testing.T) {
	installing.Lock()
	defer installing.Unlock()
	if _, err := os.Stat("testdata/node/node_modules"); err != nil {
		if output, err := testkit.Command(t, "npm", "ci", "--prefix", "testdata/node").CombinedOutput(); err != nil {
			t.Fatalf("npm ci: %v\n%s", err, output)
		}
	}
}

func TestClientsWorkAcrossAFailover(t *testing.T) {
	t.Parallel()
	installNodeModules(t)
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, dsn := startCluster(t, version)
		for name, err := range runAcrossFailover(t, cluster, dsn, clients(t, version)) {
			t.Run(name, func(t *testing.T) {
				testkit.Must(t, err)
				rows := pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "select n from ledger where driver = '"+name+"' order by n")
				if !slices.Equal(rows, []string{"1", "2", "3", "4"}) {
					t.Errorf("its ledger rows are %v", rows)
				}
			})
		}
	})
}

// The check on stops holds up the COPY of a restore at the gate.
const archived = `
create table stops (id serial primary key, city text check (gate()));
insert into stops (city) select 'city ' || g from generate_series(1, 100) g;
create table legs (stop int references stops, note text);
insert into legs select 1 + g % 100, md5(g::text) from generate_series(1, 100000) g;
create index on legs (stop);
create view busy as select stop, count(*) from legs group by stop;
select lo_from_bytea(0, 'manifest')`

// dump runs pg_dump, and calls midway once it has read the start of the output.
func dump(t *testing.T, bin, dsn string, midway func()) (string, error) {
	cmd, err := command(testkit.Context(t), dsn, filepath.Join(bin, "pg_dump"))
	testkit.Must(t, err)
	var script, complaints bytes.Buffer
	cmd.Stderr = &complaints
	output, err := cmd.StdoutPipe()
	testkit.Must(t, err)
	testkit.Must(t, cmd.Start())
	_, startErr := io.CopyN(&script, output, 1<<20)
	midway()
	_, restErr := io.Copy(&script, output)
	if err := errors.Join(startErr, restErr, cmd.Wait()); err != nil {
		return "", fmt.Errorf("pg_dump: %w\n%s", err, &complaints)
	}
	// These two lines hold a random key.
	lines := slices.DeleteFunc(strings.Split(script.String(), "\n"), func(line string) bool {
		return strings.HasPrefix(line, `\restrict`) || strings.HasPrefix(line, `\unrestrict`)
	})
	return strings.Join(lines, "\n"), nil
}

func TestDumpAndRestoreAcrossAFailover(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, dsn := startCluster(t, version)
		bin := testkit.PGBin(t, version)
		pgtest.Exec(t, dsn, archived)
		dumpDirectly := func() string {
			script, err := dump(t, bin, pgtest.As(t, cluster.PrimaryNode(t).DSN, "alice"), func() {})
			testkit.Must(t, err)
			return script
		}
		want := dumpDirectly()
		checkDump := func(when string) {
			if got, err := dump(t, bin, dsn, func() {}); err != nil || got != want {
				t.Fatalf("%s, the dump differs from a direct one: %v", when, err)
			}
		}
		checkDump("before any fault")

		// pg_dump reads at repeatable read, which is never replayed. It may only fail aloud.
		got, err := dump(t, bin, dsn, func() { cluster.KillPrimary(t) })
		if err == nil && got != want || err != nil && !strings.Contains(err.Error(), "ERROR:") {
			t.Fatalf("an interrupted dump must be whole or end with an ERROR: %v", err)
		}
		cluster.Healthy(t)
		before, positions := want, regexp.MustCompile(`(?m)^(SELECT pg_catalog.setval\('[^']+'),.*$`)
		if want = dumpDirectly(); positions.ReplaceAllString(want, "$1") != positions.ReplaceAllString(before, "$1") {
			t.Fatal("the promotion has changed more than the positions of sequences")
		}
		checkDump("after a failover")

		archive := filepath.Join(t.TempDir(), "archive")
		// Its workers share a snapshot, so they must all be on one server.
		testkit.Must(t, program(filepath.Join(bin, "pg_dump"), "--format=directory", "--jobs=3", "--file", archive)(testkit.Context(t), dsn))
		pgtest.Exec(t, dsn, "drop table stops, legs, ledger cascade; drop function gate; select lo_unlink(oid) from pg_largeobject_metadata")
		cluster.Healthy(t)
		restore := program(filepath.Join(bin, "pg_restore"), "--exit-on-error", "--dbname=app", archive)
		testkit.Must(t, runAcrossFailover(t, cluster, dsn, map[string]client{"pg_restore": restore})["pg_restore"])
		checkDump("after a restore")
	})
}
