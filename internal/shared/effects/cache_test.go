package effects

import (
	"fmt"
	"strings"
	"sync"
	"testing"
)

func TestTextsThatShareAQuery(t *testing.T) {
	for _, c := range []struct {
		first, second string
		shared        bool
	}{
		{"select * from plain where id = 1 and v = 'a'", "select * from plain where id = 2.5e+3 and v = $$b$$", true},
		{"select 1 /* trace 1 */", "select 1 /* trace 2 */", true},
		{"set app.tenant = 'a'", "set app.tenant = 'b'", true},
		{"select set_config('app.a', 'x', false)", "select set_config('app.a', 'y', false)", true},
		{"notify c, 'x'", "notify c, 'y'", true},
		{"select set_config('app.a', 'x', false)", "select set_config('app.b', 'x', false)", false},
		{"select nextval('counter')", "select nextval('serials_id_seq')", false},
		{"set transaction_isolation = 'read committed'", "set transaction_isolation = 'serializable'", false},
		{"select '2020-01-01'::date", "select 'today'::date", false},
		{"do 'begin null; end'", "do 'begin commit; end'", false},
		{"listen a1", "listen a2", false},
		{"select set_config($1, $2, true)", "select set_config($2, $1, true)", false},
	} {
		a := SmallAnalyzer(t)
		first := a.Analyze([]byte(c.first), Lexing{})
		if got := a.Lookup([]byte(c.second), Lexing{}); c.shared && got != first || !c.shared && got != nil {
			t.Errorf("after %s, a lookup of %s gave %v", c.first, c.second, got)
		}
		if a.Analyze([]byte(c.second), Lexing{}); a.Lookup([]byte(c.first), Lexing{}) != first {
			t.Errorf("%s displaced %s", c.second, c.first)
		}
	}
}

func TestShapeHidesConstants(t *testing.T) {
	query := SmallAnalyzer(t).Analyze([]byte("  update plain\n\tset v = 'secret' /* who */ where id = 17 "), Lexing{})
	if want := "update plain set v = ? where id = ?"; query.Shape != want {
		t.Errorf("got %q, want %q", query.Shape, want)
	}
}

func TestLookupDoesNotAllocate(t *testing.T) {
	a := SmallAnalyzer(t)
	for _, text := range []string{pointQuery, "select set_config('app.a', 'x', false)", "select " + strings.Repeat("1,", 5000) + "1"} {
		bytes := []byte(text)
		a.Analyze(bytes, Lexing{})
		if n := testing.AllocsPerRun(200, func() { a.Lookup(bytes, Lexing{}) }); n > 0 {
			t.Errorf("%.40s: %v allocations", text, n)
		}
	}
}

func TestCacheIsBoundedAndKeepsWhatIsUsed(t *testing.T) {
	a := SmallAnalyzer(t)
	hot := a.Analyze([]byte(pointQuery), Lexing{})
	padding := strings.Repeat(" ", 4000)
	var wg sync.WaitGroup
	for worker := range 4 {
		wg.Go(func() {
			for i := range 3000 {
				name := fmt.Sprintf("app.n%d_%d", worker, i)
				got := a.Analyze(fmt.Appendf(nil, "select set_config('%s', '', false) as c%d%s", name, i, padding), Lexing{})
				if got.Statements[0].Sets[0].Name != name || a.Lookup([]byte(pointQuery), Lexing{}) != hot {
					t.Errorf("wrong answer, or the hot query was evicted, at %s", name)
					return
				}
			}
		})
	}
	wg.Wait()
	total := 0
	for i := range a.cache.slots {
		if e := a.cache.slots[i].Load(); e != nil {
			total += e.size
		}
	}
	if total != a.cache.bytes || total > maxCacheBytes {
		t.Errorf("the cache holds %d bytes and counts %d", total, a.cache.bytes)
	}
}

func TestAKnownMistakeSpoilsTheWholeText(t *testing.T) {
	a := SmallAnalyzer(t)
	a.Analyze([]byte("set app.x 5"), Lexing{})
	for _, text := range []string{"commit; set app.x 5", "commit;set app.x 5"} {
		if got := Describe(a.Analyze([]byte(text), Lexing{}), nil); got != "Unparsed" {
			t.Errorf("%s: got %s", text, got)
		}
	}
}
