package effects

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"
)

func TestValuesAreOnlyThoseThatNoServerChanges(t *testing.T) {
	a := SmallAnalyzer(t)
	values := func(text string) (values [][]byte) {
		for _, set := range a.Assignments(a.Analyze([]byte(text), Lexing{}), []byte(text), Lexing{}) {
			if set.Value == nil {
				set.Value = fmt.Appendf(nil, "<%s>", set.Text)
			}
			values = append(values, set.Value)
		}
		return values
	}
	for text, want := range map[string]string{
		"set app.a = 'x y'":                                                             "x y",
		"; SET SESSION App.A TO 0; set a.b.c='';;":                                      "0|",
		"set session.x = 123456789 -- and a comment\n":                                  "123456789",
		"set jit = off;; set app.a = 1; set app.b = -1.5; set search_path = \"A\", 'b'": `<set jit = off>|1|<set app.b = -1.5>|<set search_path = "A", 'b'>`,
	} {
		if got := values(text); got == nil || string(bytes.Join(got, []byte("|"))) != want {
			t.Errorf("%s gave %q, want %q", text, got, want)
		}
	}
	for _, text := range []string{
		"set work_mem = 1", "set local app.a = 1", "set app.a to default", "set app.a from current", "reset app.a",
		"set app.a = 01", "set app.a = 1.0", "set app.a = 1_0", "set app.a = 1x", "set app.a = -1", "set app.a = 1234567890",
		"set app.a = on", "set app.a = 'a', 'b'", "set app.a = 'a''b'", `set app.a = 'a\b'`, "set app.a = 'a'\n'b'", "set app.a = 'é'",
		"set app.a = $$a$$", `set "app.a" = 1`, "set app.user = 1", "set app." + strings.Repeat("x", 64) + " = 1",
		"set app.a = 1; select 1", "select set_config('app.a', '1', false)", "do 'begin set app.a = 1; end'",
		"alter role r set app.a = 1", "set app.a = 1; set work_mem = 0x100", `set app.a = 1; set application_name = 'a\b'`,
		"set app.a = 1; set role " + strings.Repeat("x", 64), "set app.a = 1; reset work_mem", "set app.a =\v1",
	} {
		if got := values(text); got != nil {
			t.Errorf("%s gave %q, and needs a server", text, got)
		}
	}
}

func TestASetThatIsCachedAloneKeepsItsMeaning(t *testing.T) {
	a := SmallAnalyzer(t)
	for _, text := range []string{
		"begin; set app.a = 1; set transaction_isolation = 'read committed'",
		"commit; set app.a = 2; set transaction_isolation = 'serializable'",
		"create table made (); set app.a = 3",
		"select 1; set app.a = 4; set local app.a = 5; set app.a to default",
	} {
		if got, want := a.Analyze([]byte(text), Lexing{}).Statements, Uncached(a, text, Lexing{}); !reflect.DeepEqual(got, want) {
			t.Errorf("%s gave %+v, want %+v", text, got, want)
		}
	}
}
