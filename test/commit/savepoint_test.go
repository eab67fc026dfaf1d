package commit

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// An error under a savepoint frees a lock, and a rival takes that and commits. The error is on its way to the proxy, or
// has reached it without its ReadyForQuery, when the primary dies. By then its cause is gone, so a replay would succeed.
func TestALockThatAnUnseenErrorFreedIsNotTakenBack(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		rival := pgtest.Connect(t, r.PrimaryNode(t).DSN)
		var answers []func() string
		var failures []func() // each starts its client's time limit, so they come after all else
		var names []string
		for _, lock := range []string{"update t@ set n = n", "select pg_advisory_xact_lock(@)", "lock t@"} {
			for _, c := range []struct {
				passed      int
				first, then string
				flushed     bool
			}{{passed: 3}, {}, {then: " | Run release s"}, {first: "Run release inner_ | "}, {flushed: true}} {
				named := strings.NewReplacer("@", fmt.Sprint(len(names))).Replace
				client := pgtest.Connect(t, r.DSN(0))
				client.Exec(t, named("create table t@ as select 1 n; create table d@ as select 0 n"),
					"begin", "insert into ledger values ('first')", "savepoint s")
				_, err := client.Must(named(map[bool]string{false: "Query " + lock, true: "Run " + lock + " | Flush"}[c.flushed]))
				testkit.Must(t, err)
				if c.first != "" {
					client.Exec(t, "savepoint inner_")
				}
				names = append(names, fmt.Sprint(lock, c))
				failures = append(failures, func() {
					cut := r.tap.CutTagged(pgtest.ToProxy, c.passed)
					answers = append(answers, begin(client, named(c.first+"Parse - select 1 / n, '"+cut.Tag+"' from d@ | Bind - - | Execute -"+c.then+" | Sync")))
					rival.Exec(t, named("begin; set local synchronous_commit = local; "+lock+"; update d@ set n = 1; commit"))
					<-cut.Fired
				})
			}
		}
		for _, fail := range failures {
			fail()
		}
		rival.Exec(t, "insert into ledger values ('the standbys have it all')")
		r.KillPrimary(t)
		for i, answer := range answers {
			if got := answer(); got != notReplayed {
				t.Errorf("%s: the statement got %q", names[i], got)
			}
		}
	})
}
