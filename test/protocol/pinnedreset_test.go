package protocol

import (
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestAPinnedSessionGetsAStartupValueBackWhateverFollowsTheReset(t *testing.T) {
	const get = "select current_setting('app.key')"
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 8)
		client, err := pgtest.Dial(dsn, map[string]string{"app.key": "sesame"})
		testkit.Must(t, err)
		defer client.Close()
		client.Exec(t, "create temp table basket ()")
		for script, want := range map[string]string{
			"reset app.key; " + get:                                                                               "sesame",
			"reset app.key; show app.key":                                                                         "sesame",
			"reset all; commit; " + get:                                                                           "sesame",
			"reset all; commit and chain; " + get:                                                                 "sesame",
			"reset all; reset all; lock basket; set work_mem = 99; " + get:                                        "sesame",
			"reset all; set transaction isolation level serializable; " + get:                                     "sesame",
			"reset app.key; savepoint s; select 1; rollback to s; " + get:                                         "sesame",
			"savepoint s; reset app.key; release s; " + get:                                                       "sesame",
			"reset app.key; set local app.key = third; commit; " + get:                                            "sesame",
			"set local app.key to default; " + get:                                                                "sesame",
			"reset app.key; set App.Key = third; " + get:                                                          "third",
			"set local app.key to default; commit; " + get:                                                        "other",
			"reset app.key; savepoint s; lock missing; rollback to s; " + get:                                     "sesame",
			"reset all; savepoint s; set app.key = third; rollback to s; select 1; rollback to s; commit; " + get: "sesame",
			"reset all; savepoint s; savepoint t; select 1; rollback to t; release s; " + get:                     "sesame",
			"reset all; savepoint s; release s; set app.key = third; savepoint s; rollback to s; " + get:          "third",
			"savepoint s; reset all; savepoint t; select 1; rollback to s; " + get:                                "other",
			"reset all; savepoint s; release s; set transaction isolation level serializable; " + get:             "sesame",
			"reset app.key; set local app.key = third; " + get:                                                    "third",
			"reset app.key; set local app.key = third; set local app.key to default; " + get:                      "sesame",
			"set local app.key to default; set local app.key = third; " + get:                                     "third",
			"reset app.key; set app.key from current; commit; " + get:                                             "sesame",
			"reset all; unlisten *; set transaction isolation level serializable; " + get:                         "sesame",
			"reset all; begin isolation level repeatable read; " + get:                                            "sesame",
			"reset app.key; rollback; " + get:                                                                     "other",
			"reset app.key; lock missing; commit; " + get:                                                         "other",
			"savepoint s; reset app.key; rollback to s; " + get:                                                   "other",
			"savepoint s; reset app.key; lock missing; rollback to s; " + get:                                     "other",
		} {
			statements := strings.Split("begin; "+script, "; ")
			var simple, extended []string
			for _, sql := range statements {
				simple, extended = append(simple, "Query "+sql), append(extended, "Run "+sql+" | Sync")
			}
			ways := [][]string{simple, extended}
			if !strings.Contains(script, "missing") {
				ways = append(ways, []string{"Query begin; " + script}, []string{"Run " + strings.Join(statements, " | Run ") + " | Sync"})
			}
			for _, steps := range ways {
				client.Exec(t, "set app.key = other")
				var rows []string
				for _, step := range steps {
					replies, err := client.Do(step)
					testkit.Must(t, err)
					rows = replies.Of("DataRow")
				}
				if !slices.Contains(rows, want) {
					t.Errorf("%q gave %q, want %s", steps, rows, want)
				}
				client.Exec(t, "rollback")
			}
		}
	})
}
