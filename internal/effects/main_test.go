package effects

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/testkit"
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

func fixtureFor(t testkit.T, version int) *fixture {
	fixtureMu.Lock()
	defer fixtureMu.Unlock()
	if fixtures[version] == nil {
		f := &fixture{Postgres: testkit.StartPostgres(&shared, version), sequences: map[uint32]string{0: "0"}}
		conn := connect(t, f.DSN)
		execute(t, conn, readFile(t, "testdata/schema.sql"))
		for _, r := range execute(t, conn, "select oid, relname from pg_class where relkind = 'S'") {
			f.sequences[parseOID(r[0])] = string(r[1])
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

func connect(t testkit.T, dsn string) *pgconn.PgConn { return testkit.Connect(t, dsn).PgConn() }

// execute returns the rows of the last statement.
func execute(t testkit.T, conn *pgconn.PgConn, sql string) [][][]byte {
	t.Helper()
	results, err := conn.Exec(testkit.Context(t), sql).ReadAll()
	if err != nil {
		t.Fatalf("%.300s: %v", sql, err)
	}
	return results[len(results)-1].Rows
}

func readFile(t testkit.T, name string) string {
	data, err := os.ReadFile(name)
	testkit.Must(t, err)
	return string(data)
}

func load(t testkit.T, conn *pgconn.PgConn) []byte {
	t.Helper()
	snapshot, err := LoadCatalog(testkit.Context(t), conn)
	testkit.Must(t, err)
	return snapshot
}

func analyzerOf(t testkit.T, snapshot []byte) *Analyzer {
	t.Helper()
	a, err := NewAnalyzer(snapshot)
	testkit.Must(t, err)
	return a
}

// smallAnalyzer needs no server.
func smallAnalyzer(t testkit.T) *Analyzer {
	return analyzerOf(t, BuildCatalog(
		[]Table{{Name: "plain"}, {Name: "serials", Sequences: []uint32{20001}}, {Name: "pgbench_accounts"}},
		[]Sequence{{"serials_id_seq", 20001}, {"counter", 20002}},
		[]Function{{"writer", writes}}))
}

var (
	flagNames = strings.Fields(`Writes PrimaryOnly Outside Opaque Unlogged ForceMarker Holds Schema OwnTransaction
		NeedsBlock CopyIn ReadsSequence ReadsAnySetting ResetsAll TransactionTime Unparsed Acquires SessionLock`)
	kindNames = strings.Fields(`Plain Begin StartTransaction Commit Rollback Savepoint Release RollbackTo
		PrepareTransaction Prepare Execute Deallocate DeallocateAll DiscardAll DiscardSequences Listen Unlisten`)
)

// describe writes a query in the notation of testdata/statements.txt.
func describe(q *Query, sequences map[uint32]string) string {
	var statements []string
	for _, s := range q.Statements {
		statements = append(statements, describeStatement(s, sequences))
	}
	return strings.Join(statements, "; ")
}

func describeStatement(s Statement, sequences map[uint32]string) string {
	var words []string
	add := func(condition bool, word string) {
		if condition {
			words = append(words, word)
		}
	}
	switch {
	case s.Flags&(Unknown|Unparsed) == Unknown|Unparsed:
		return "Unparsed"
	case s.Flags&Unknown == Unknown:
		return "Unknown"
	}
	add(s.Kind != Plain, strings.TrimSuffix(kindNames[s.Kind]+":"+strings.ReplaceAll(s.Name, " ", "_"), ":"))
	add(s.Kind == Plain && s.Flags == 0, "read")
	rest := s.Flags
	for i, group := range []Flags{changesSchema, writes} {
		if rest&group == group {
			words, rest = append(words, []string{"DDL", "W"}[i]), rest&^group
		}
	}
	for i, name := range flagNames {
		add(rest&(1<<i) != 0, name)
	}
	add(s.Chain, "chain")
	add(s.ReadOnly, "readonly")
	add(s.Isolation == ReadCommitted, "readcommitted")
	add(s.Isolation == Snapshot, "snapshot")
	for i, settings := range [][]Setting{s.Sets, s.Gets} {
		for _, setting := range settings {
			word := []string{"set:", "get:"}[i] + setting.Name
			if setting.Param > 0 {
				word += fmt.Sprint("$", setting.Param)
			}
			words = append(words, word+map[bool]string{true: "/local"}[setting.Local]+map[bool]string{true: "/reset"}[setting.Reset])
		}
	}
	for _, oid := range s.Sequences {
		add(sequences != nil, "seq:"+sequences[oid])
		add(sequences == nil, fmt.Sprint("seq:", oid))
	}
	return strings.Join(words, " ")
}

type testCase struct {
	text, want string
	only18     bool
	dontRun    bool
}

func readCases(t testkit.T) []testCase {
	var cases []testCase
	pending := ""
	for line := range strings.Lines(readFile(t, "testdata/statements.txt")) {
		if strings.HasPrefix(line, "# ") || line == "\n" {
			continue
		}
		text, want, complete := strings.Cut(pending+line, "=> ")
		if pending = text; complete {
			c := testCase{want: strings.TrimSpace(want)}
			text, c.only18 = strings.CutPrefix(text, "18: ")
			c.text, c.dontRun = strings.CutPrefix(text, "! ")
			cases, pending = append(cases, c), ""
		}
	}
	return cases
}
