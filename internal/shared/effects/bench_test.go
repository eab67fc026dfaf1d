package effects

import (
	"fmt"
	"strings"
	"testing"
)

const pointQuery = "SELECT some_column FROM pgbench_accounts WHERE aid = 4711;"

var benchTexts = []struct{ name, text string }{
	{"point", pointQuery},
	{"set_config", "select set_config('app.tenant', '4711', false) as some_column"},
	{"update", "UPDATE pgbench_accounts SET some_column = abalance + -17 WHERE aid = 4711;"},
	{"orm", `SELECT ` + strings.Repeat(`"plain"."some_column", `, 30) + `"serials"."id" FROM "plain" INNER JOIN "serials" ` +
		`ON ("plain"."id" = "serials"."id") WHERE ("plain"."v" = 'someone@example.com' AND "serials"."id" IN (1, 2, 3)) LIMIT 21`},
	{"insert_1000_rows", "insert into plain (some_column, b, c) values " + strings.Repeat("(4711, 'some text', null), ", 999) + "(1, 'a', null)"},
}

func BenchmarkLookup(b *testing.B) {
	for _, c := range benchTexts {
		b.Run(c.name, func(b *testing.B) {
			a, text := SmallAnalyzer(b), []byte(c.text)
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

// Each text has a shape of its own, so it is analysed and evicts another.
func BenchmarkNeverRepeated(b *testing.B) {
	for _, c := range benchTexts {
		b.Run(c.name, func(b *testing.B) {
			a := SmallAnalyzer(b)
			before, after, _ := strings.Cut(c.text, "some_column")
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				a.Analyze(fmt.Appendf(nil, "%sn%d%s", before, i, after), Lexing{})
			}
		})
	}
}

// The shapes are asked for in turn, so that few are in the CPU's cache.
func BenchmarkManyShapes(b *testing.B) {
	for _, shapes := range []int{1000, 10_000, 25_000} {
		b.Run(fmt.Sprint(shapes), func(b *testing.B) {
			a, texts, misses := SmallAnalyzer(b), make([][]byte, shapes), 0
			for i := range texts {
				texts[i] = []byte(strings.Replace(pointQuery, "some_column", fmt.Sprint("n", i), 1))
				a.Analyze(texts[i], Lexing{})
			}
			for i := 0; b.Loop(); i++ {
				if text := texts[i%shapes]; a.Lookup(text, Lexing{}) == nil {
					a.Analyze(text, Lexing{})
					misses++
				}
			}
			b.ReportMetric(100*float64(misses)/float64(b.N), "%missed")
		})
	}
}
