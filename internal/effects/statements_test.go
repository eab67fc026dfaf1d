package effects

import (
	"slices"
	"strings"
	"testing"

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
		a := analyzerOf(t, f.snapshot)
		for range 2 {
			for _, c := range readCases(t) {
				if c.only18 && version < 18 {
					continue
				}
				query := a.Analyze([]byte(c.text), Lexing{})
				if got := describe(query, f.sequences); !sameWords(got, c.want) {
					t.Errorf("%s\n got: %s\nwant: %s", c.text, got, c.want)
				}
				if spans := Split([]byte(c.text), Lexing{}, nil); c.want != "Unparsed" && len(spans) != len(query.Statements) {
					t.Errorf("%s: %d spans for %d statements", c.text, len(spans), len(query.Statements))
				}
			}
			if t.Failed() {
				return
			}
		}
	})
}
