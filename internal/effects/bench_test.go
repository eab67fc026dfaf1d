package effects

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/testkit"
)

const pointQuery = "SELECT abalance FROM pgbench_accounts WHERE aid = 4711;"

var benchTexts = []struct{ name, text string }{
	{"point", pointQuery},
	{"set_config", "select set_config('app.tenant', '4711', false)"},
	{"orm", `SELECT ` + strings.Repeat(`"plain"."some_column", `, 30) + `"serials"."id" FROM "plain" INNER JOIN "serials" ` +
		`ON ("plain"."id" = "serials"."id") WHERE ("plain"."v" = 'someone@example.com' AND "serials"."id" IN (1, 2, 3)) LIMIT 21`},
	{"insert_1000_rows", "insert into plain values " + strings.Repeat("(4711, 'some text', null), ", 999) + "(1, 'a', null)"},
}

func BenchmarkLookup(b *testing.B) {
	for _, c := range benchTexts {
		b.Run(c.name, func(b *testing.B) {
			a, text := smallAnalyzer(b), []byte(c.text)
			a.Analyze(text, Lexing{})
			b.ReportAllocs()
			b.SetBytes(int64(len(text)))
			for b.Loop() {
				if a.Lookup(text, Lexing{Encoding: "UTF8"}) == nil {
					b.Fatal("missed")
				}
			}
		})
	}
}

// Each text has a shape of its own, so it is parsed and evicts another.
func BenchmarkNeverRepeated(b *testing.B) {
	for _, c := range benchTexts {
		b.Run(c.name, func(b *testing.B) {
			a := smallAnalyzer(b)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				a.Analyze(fmt.Appendf(nil, "with n%d as (select) %s", i, c.text), Lexing{})
			}
		})
	}
}

func BenchmarkCatalog(b *testing.B) {
	for _, tables := range []int{100, 10_000} {
		b.Run(fmt.Sprint(tables), func(b *testing.B) {
			conn, _ := fixtureFor(b, 18).newDatabase(b, "")
			execute(b, conn, readFile(b, "testdata/schema.sql"))
			for i := range tables {
				execute(b, conn, fmt.Sprintf(`create table t%d (id bigserial primary key, parent bigint references t%d, name text not null,
					made timestamptz default now(), amount numeric check (amount >= 0), a int, b int, c int)`, i, i/10*10))
			}
			execute(b, conn, "vacuum analyze")
			snapshot := load(b, conn)
			b.Run("Fingerprint", func(b *testing.B) {
				for b.Loop() {
					_, err := Fingerprint(b.Context(), conn)
					testkit.Must(b, err)
				}
			})
			b.Run("LoadCatalog", func(b *testing.B) {
				for b.Loop() {
					load(b, conn)
				}
				b.ReportMetric(float64(len(snapshot)), "bytes")
			})
			b.Run("NewAnalyzer", func(b *testing.B) {
				for b.Loop() {
					analyzerOf(b, snapshot)
				}
			})
		})
	}
}
