package effects_test

import (
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/effects"
	"holdfast/internal/testkit"
)

func sameWords(a, b string) bool {
	return slices.EqualFunc(strings.Split(a, ";"), strings.Split(b, ";"), func(a, b string) bool {
		return slices.Equal(slices.Sorted(strings.FieldsSeq(a)), slices.Sorted(strings.FieldsSeq(b)))
	})
}

// One analyzer sees every case twice, so a constant that the cache wrongly
// ignores gives one case the answer of another.
func TestStatements(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		f := fixtureFor(t, version)
		a := AnalyzerOf(t, f.snapshot)
		for range 2 {
			for _, c := range ReadCases(t) {
				if c.Only18 && version < 18 {
					continue
				}
				query := a.Analyze([]byte(c.Text), Lexing{})
				if got := Describe(query, f.sequences); !sameWords(got, c.Want) {
					t.Errorf("%s\n got: %s\nwant: %s", c.Text, got, c.Want)
				}
				if spans := Split([]byte(c.Text), Lexing{}, nil); c.Want != "Unparsed" && len(spans) != len(query.Statements) {
					t.Errorf("%s: %d spans for %d statements", c.Text, len(spans), len(query.Statements))
				}
			}
			if t.Failed() {
				return
			}
		}
	})
}

func TestQuickAgreesWithAnalyzeOrDeclines(t *testing.T) {
	f := fixtureFor(t, 15)
	a := AnalyzerOf(t, f.snapshot)
	for text, answers := range map[string]bool{
		"select * from plain where id = 1": true, "insert into serials (v) values (1)": true, "select set_config('a.b', '', true)": true,
		"select reads()": false, "update audited set id = 1": false, "do 'begin end'": false, "select run('select 1')": false,
		"select " + strings.Repeat("1, ", 1000) + "1": true, "values (" + strings.Repeat("1, ", 1000) + "1)": false,
	} {
		if got := AnalyzerOf(t, f.snapshot).Quick([]byte(text), Lexing{}); (got != nil) != answers {
			t.Errorf("%.50s: got %v", text, got)
		}
	}
	for _, c := range ReadCases(t) {
		if got := a.Quick([]byte(c.Text), Lexing{}); got != nil && !c.Only18 && !sameWords(Describe(got, f.sequences), c.Want) {
			t.Errorf("%s: got %s, want %s", c.Text, Describe(got, f.sequences), c.Want)
		}
		a.Analyze([]byte(c.Text), Lexing{})
	}
}
