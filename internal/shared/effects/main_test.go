package effects_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

var shared testkit.Shared

func TestMain(m *testing.M) { shared.Main(m) }

// fixture is a server that holds testdata/schema.sql, which tests must not change.
type fixture struct {
	*testkit.Postgres
	snapshot  []byte
	sequences map[uint32]string
}

var (
	fixtureMu sync.Mutex
	fixtures  = map[int]*fixture{}
)

func fixtureFor(t testing.TB, version int) *fixture {
	fixtureMu.Lock()
	defer fixtureMu.Unlock()
	if fixtures[version] == nil {
		f := &fixture{Postgres: testkit.StartPostgres(&shared, version), sequences: map[uint32]string{0: "0"}}
		conn := connect(t, f.DSN)
		execute(t, conn, ReadFile(t, "testdata/schema.sql"))
		for _, r := range execute(t, conn, "select oid, relname from pg_class where relkind = 'S'") {
			f.sequences[ParseOID(r[0])] = string(r[1])
		}
		f.snapshot = load(t, conn)
		fixtures[version] = f
	}
	return fixtures[version]
}

// newDatabase connects to an empty database of the test's own.
func (f *fixture) newDatabase(t testing.TB, options string) (conn *pgconn.PgConn, dsn string) {
	name := strings.ToLower(strings.NewReplacer("/", "_", "#", "_").Replace(t.Name()))
	admin := connect(t, f.DSN)
	execute(t, admin, "drop database if exists "+name+" (force)")
	execute(t, admin, "create database "+name+" template template0 "+options)
	return connect(t, f.URL(name)), f.URL(name)
}

func connect(t testing.TB, dsn string) *pgconn.PgConn { return testkit.Connect(t, dsn).PgConn() }

// execute returns the rows of the last statement.
func execute(t testing.TB, conn *pgconn.PgConn, sql string) [][][]byte {
	t.Helper()
	results, err := conn.Exec(testkit.Context(t), sql).ReadAll()
	if err != nil {
		t.Fatalf("%.300s: %v", sql, err)
	}
	return results[len(results)-1].Rows
}

func load(t testing.TB, conn *pgconn.PgConn) []byte {
	t.Helper()
	var s Store
	testkit.Must(t, s.Read(testkit.Context(t), conn, Changes{All: true}))
	snapshot, _ := s.Since(nil)
	return snapshot
}
