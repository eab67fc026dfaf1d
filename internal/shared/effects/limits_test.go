package effects

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
)

// nestings make a tree whose height grows with n.
var nestings = map[string]func(n int) string{
	"operators":  func(n int) string { return "select writer()" + strings.Repeat("+1", n) },
	"casts":      func(n int) string { return "select writer()" + strings.Repeat("::int", n) },
	"postfix":    func(n int) string { return "select writer()" + strings.Repeat(" isnull", n) },
	"prefix":     func(n int) string { return "select " + strings.Repeat("not ", n) + "writer()" },
	"signs":      func(n int) string { return "select " + strings.Repeat("+-", n) + "writer()" },
	"betweens":   func(n int) string { return "select writer()" + strings.Repeat(" between 1 and 2 isnull", n) },
	"cases":      func(n int) string { return "select writer()" + strings.Repeat("+case when a and b then 1 end", n) },
	"labels":     func(n int) string { return "select writer()" + strings.Repeat("+t.and", n) },
	"unions":     func(n int) string { return "select writer(), 1" + strings.Repeat(" union select 1, 2", n) },
	"joins":      func(n int) string { return "select writer() from plain" + strings.Repeat(" join plain on a and b", n) },
	"calls":      func(n int) string { return "select " + strings.Repeat("writer(", n) + strings.Repeat(")", n) },
	"subqueries": func(n int) string { return strings.Repeat("select (", n) + "writer()" + strings.Repeat(")", n) },
	"arrays": func(n int) string {
		return "select array" + strings.Repeat("[", n) + "writer()" + strings.Repeat("]", n)
	},
	"ctes": func(n int) string {
		return strings.Repeat("with a as (", n) + "select writer()" + strings.Repeat(") select", n)
	},
	"stacked chains": func(n int) string {
		return "select " + strings.Repeat("(", n/100) + "writer()" + strings.Repeat(strings.Repeat("+1", 100)+")", n/100)
	},
}

func TestDeepStatementsDoNotCrashOrPin(t *testing.T) {
	a := SmallAnalyzer(t)
	for name, nest := range nestings {
		for _, n := range []int{50, 120, 160, 240, 330, 490, 990, 9000, 100_000} {
			text := nest(n)
			if flags := a.Analyze([]byte(text), Lexing{}).Statements[0].Flags; flags&Writes == 0 || flags&Opaque != 0 {
				t.Errorf("%s, %d deep: flags %b", name, n, flags)
			}
			if _, err := Parse(text); n == 50 && err != nil || n == 100_000 && !errors.Is(err, ErrTooDeep) {
				t.Errorf("%s, %d deep: Parse gave %v", name, n, err)
			}
		}
	}
}

func TestDeepStatementsFitASmallStack(t *testing.T) {
	script := `ulimit -s 1024 && exec "$0" -test.run TestDeepStatementsDoNotCrashOrPin`
	if output, err := exec.CommandContext(t.Context(), "sh", "-c", script, os.Args[0]).CombinedOutput(); err != nil {
		t.Errorf("%v\n%.500s", err, output)
	}
}

func TestLongFlatStatementsAreUnderstood(t *testing.T) {
	repeat := func(n int, format string) string {
		var text strings.Builder
		for i := range n {
			fmt.Fprintf(&text, format, i)
		}
		return text.String()
	}
	a := SmallAnalyzer(t)
	for _, c := range []struct{ text, want string }{
		{"insert into plain values " + repeat(300_000, "(%d, 'v%[1]d', null, -1.5, '{}'::json), ") + "(nextval('counter'))", "W ForceMarker seq:20002"},
		{"insert into plain values " + repeat(30_000, "($1%d, nextval('counter')), ") + "(1, 1)", "W ForceMarker seq:20002"},
		{"select * from plain where id in (" + repeat(1_000_000, "%d,") + "0)", "read"},
		{"select * from plain where (a, b) in (" + repeat(100_000, "(%d, 'x'),") + "(0, writer()))", "W"},
		{"select * from plain where id = any (array[" + repeat(100_000, "%d,") + "0])", "read"},
		{"select * from plain where " + repeat(10_000, "id between %d and 9 or ") + "false", "read"},
		{"select '" + strings.Repeat("x", 20<<20) + "'", "read"},
		{"update plain set v = case " + repeat(100_000, "when id = %d then 'a' ") + "end", "W ReadsAnySetting TransactionTime"},
	} {
		if got := Describe(a.Analyze([]byte(c.text), Lexing{}), nil); got != c.want {
			t.Errorf("%.60s: got %s, want %s", c.text, got, c.want)
		}
	}
	if got := a.Analyze([]byte(repeat(50_000, "insert into plain values (%d);")), Lexing{}); len(got.Statements) != 50_000 {
		t.Errorf("a script gave %d statements", len(got.Statements))
	}
}

func TestNestedCodeIsBounded(t *testing.T) {
	nested := "select 1"
	for i := range 1000 {
		nested = fmt.Sprintf("do $t%d$ begin %s; end $t%[1]d$", i, nested)
	}
	doubling := "do $$ declare q text := 'select 1'; begin " + strings.Repeat("q := q || q;", 200) + " execute q; end $$"
	formats := "do $$ begin execute " + strings.Repeat("format('%1$s%1$s', ", 200) + "''" + strings.Repeat(")", 200) + "; end $$"
	for _, text := range []string{nested, doubling, formats} {
		if got := Describe(SmallAnalyzer(t).Analyze([]byte(text), Lexing{}), nil); got != "Unknown" {
			t.Errorf("%.60s: got %s", text, got)
		}
	}
}
