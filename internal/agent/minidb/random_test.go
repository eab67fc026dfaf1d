package minidb_test

import (
	"flag"
	"math/rand/v2"
	"slices"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the random SQL")
	seeds     = flag.Uint64("seeds", 6, "how many seeds to run")
	trace     = flag.Bool("statements", false, "log every random statement")
)

// twins are two sessions that are sent the same steps: on PostgreSQL, and on the built-in database.
type twins [2]*pgtest.Client

// outcome is the replies in brief. How many rows come before an error depends
// on the plan, so then it is only the error and the transaction status.
func outcome(t *testing.T, c *pgtest.Client, step string) []string {
	replies, err := c.Do(step)
	if err != nil {
		t.Fatalf("%s: %v", step, err)
	}
	if failure := replies.Failure(); failure != "" {
		return []string{failure, string(c.Status)}
	}
	return replies.Brief()
}

// compare reports whether the statement succeeded.
func (pair twins) compare(t *testing.T, step string) bool {
	t.Helper()
	want, got := outcome(t, pair[0], step), outcome(t, pair[1], step)
	if *trace {
		t.Logf("%p: %.150s => %.80s", pair[0], step, want)
	}
	if !slices.Equal(got, want) {
		same := 0
		for same < min(len(got), len(want)) && got[same] == want[same] {
			same++
		}
		t.Fatalf("%s\nafter %d equal replies, PostgreSQL: %q\nbuilt-in: %q", step, same, want[same:][:min(len(want)-same, 2)], got[same:][:min(len(got)-same, 2)])
	}
	return want[0][:5] != "ERROR"
}

// eachSeed runs a program for each seed and version, on two pairs of sessions and empty tables.
func eachSeed(t *testing.T, program func(t *testing.T, random *rand.Rand, sessions []twins) (statements, succeeded int)) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dsns := []string{testkit.StartPostgres(t, version, "autovacuum=off", "jit=off").DSN, startStandalone(t).dsn}
		var statements, succeeded int
		for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
			t.Run("", func(t *testing.T) {
				t.Logf("seed %d", seed)
				sessions := make([]twins, 2)
				for i := range sessions {
					for j, dsn := range dsns {
						sessions[i][j] = pgtest.Connect(t, dsn)
						sessions[i][j].Exec(t, randomSchema...)
					}
				}
				all, good := program(t, rand.New(rand.NewPCG(seed, 0)), sessions)
				statements, succeeded = statements+all, succeeded+good
			})
		}
		if t.Logf("%d statements, of which %d succeeded", statements, succeeded); succeeded < statements/2 {
			t.Errorf("too few succeeded for the comparison to mean much")
		}
	})
}

func TestRandomSQLAnswersAsPostgreSQL(t *testing.T) {
	eachSeed(t, func(t *testing.T, random *rand.Rand, sessions []twins) (statements, succeeded int) {
		forms := [][2]string{{"Query ", ""}, {"Run ", " | Sync"}, {"Parse - ", " | Bind - - =>binary | Describe P - | Execute - | Sync"}}
		for ; statements < 1000; statements++ {
			form := forms[random.IntN(len(forms))]
			if sessions[0].compare(t, form[0]+generator{random, 40}.expand("STATEMENT", 3+random.IntN(3))+form[1]) {
				succeeded++
			}
		}
		sessions[0].compare(t, "Query commit; select * from r order by id; select * from k order by id")
		return statements, succeeded
	})
}

// Two sessions take turns, so a statement that has to wait for the other ends with its lock timeout.
func TestRandomInterleavingsAnswerAsPostgreSQL(t *testing.T) {
	eachSeed(t, func(t *testing.T, random *rand.Rand, sessions []twins) (statements, succeeded int) {
		for ; statements < 1000; statements++ {
			text := []string{"POINT", "POINT", "CONTROL"}[random.IntN(3)]
			if sessions[random.IntN(2)].compare(t, "Query "+generator{random, 5}.expand(text, 3)) {
				succeeded++
			}
		}
		return statements, succeeded
	})
}
