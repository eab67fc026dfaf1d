package effects_test

import (
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestARewrittenSubscriptionWaitsFromTheStart(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		a := AnalyzerOf(t, load(t, conn))
		rewritten := func(text string) string {
			if r := Rewrite([]byte(text), Lexing{}, a.Analyze([]byte(text), Lexing{}).Statements, ^Needs(0), 1); r != nil {
				return string(r.Text)
			}
			return text
		}
		const (
			create = "create subscription synchronous_commit connection 'application_name=(synchronous_commit=off)' publication set, synchronous_commit "
			alter  = create + "with (connect = false, synchronous_commit = remote_apply); ALTER SUBSCRIPTION synchronous_commit "
		)
		for text, want := range map[string]string{
			create + "WITH(connect=false)":                                          "on",
			create + `with (connect = false, "synchronous_commit"=/**/'OFF') -- no`: "on",
			create + "with (Synchronous_Commit = local, connect = false)":           "on",
			create + "with (connect = false, synchronous_commit=0)":                 "on",
			create + "with (connect = false, slot_name = synchronous_commit)":       "on",
			alter + "set (binary = true)":                                           "remote_apply",
			alter + "set (binary, synchronous_commit = false)":                      "on",
			alter + "set (synchronous_commit = $x$remote_write$x$)":                 "on",
			alter + "set publication other with (refresh = false)":                  "remote_apply",
			alter + "set (synchronous_commit = sometimes)":                          "refused",
			alter + "set (synchronous_commit = off, synchronous_commit = off)":      "refused",
		} {
			results, err := conn.Exec(testkit.Context(t), "begin; "+rewritten(text)+"\n; select subsynccommit from pg_subscription").ReadAll()
			got := "refused"
			if err == nil {
				got = string(results[len(results)-1].Rows[0][0])
			}
			if execute(t, conn, "rollback"); got != want {
				t.Errorf("%s gives %s (error: %v), want %s", rewritten(text), got, err, want)
			}
		}
		// This one needs a publisher to run.
		if got, want := rewritten(create+"-- end\n; select 1"), create+"with (synchronous_commit = on) -- end\n; select 1"; got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	})
}
