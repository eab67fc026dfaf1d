package commit

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The writers log in as worker, who may read the sequence only as clerk.
const settingsTable = `create role clerk; create role worker login noinherit password 'secret' in role clerk;
create table seen (id bigint generated always as identity, share int, settings text default concat_ws('/', current_user = 'clerk', current_setting('work_mem'),
	current_setting('application_name'), nullif(current_setting('app.tenant', true), ''), timestamptz '2020-01-01 00:00+00'));
grant all on seen to public; grant all on seen_id_seq to clerk`

// writeSettings inserts rows that show the settings they were written under, and fails some of them.
func writeSettings(t *testing.T, client *pgtest.Client, n int, stop *atomic.Bool) {
	sets, want := "set timezone = 'UTC'", "f/4MB//2020-01-01"
	if n%8 > 0 {
		sets = fmt.Sprintf("set work_mem = '%dMB'; set application_name = s%d; set app.tenant = %[2]d; set timezone = 'Etc/GMT-%d'; set role %s",
			5+n, n, n%8, []string{"none", "clerk"}[n%2])
		want = fmt.Sprintf("%s/%dMB/s%d/%[3]d/2020-01-01 %02d:00:00", []string{"f", "t"}[n%2], 5+n, n, n%8)
	}
	if _, err := client.Must("Query " + sets); err != nil {
		t.Error(err)
		return
	}
	const insert = "insert into seen (share) values (1 / $1) returning id, settings"
	_, _ = client.Do("Parse w " + insert + " | Sync") // its calls show whether that worked
	steps := []string{"Call w # | Sync", "Run " + insert + " <- # | Sync", "Query " + strings.Replace(insert, "$1", "#", 1)}
	for i := n; !stop.Load(); i++ {
		step := strings.Replace(steps[i%len(steps)], "#", fmt.Sprint(i%17), 1)
		replies, err := client.Do(step)
		got, expected := replies.String(), want
		if i%17 == 0 {
			expected = "ERROR 22012"
		}
		if err != nil || !strings.Contains(got, expected) || strings.Contains(got, "ParameterStatus") {
			t.Errorf("%s: %v, want %q in\n%s", step, err, expected, got)
			return
		}
		if i%17 == 5 && n%2 == 1 {
			id, _, _ := strings.Cut(replies.Of("DataRow")[0], " ")
			if replies, err = client.Must("Run select lastval() | Sync"); err != nil || replies.Of("DataRow")[0] != id {
				t.Errorf("%v, want lastval to be %s in\n%s", err, id, replies)
				return
			}
		}
	}
}

func TestStackedWritesRunUnderTheirOwnSettings(t *testing.T) {
	const enough = 1000
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		options := local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 3}
		r := &rig{Cluster: testkit.StartCluster(t, options), async: true}
		pgtest.Exec(t, r.DSN(0), settingsTable)
		worker, admin := pgtest.As(t, r.DSN(0), "worker"), pgtest.Connect(t, r.PrimaryNode(t).DSN)
		var stop atomic.Bool
		var writers sync.WaitGroup
		defer func() { stop.Store(true); writers.Wait() }()
		for n := range 48 {
			client := pgtest.Connect(t, worker)
			writers.Go(func() { writeSettings(t, client, n, &stop) })
		}
		testkit.Eventually(t, "many writes are stacked", func() error {
			if n := r.counter(t, "writes_stacked_total"); n < enough && !t.Failed() {
				return fmt.Errorf("%v were", n)
			}
			return nil
		})

		// A session whose setting names something since dropped is ended, unless its
		// backend still has that value. Those behind it in a stack notice nothing.
		rounds, written, movedBefore := 0, 0, r.counter(t, "writes_moved_total")
		testkit.Eventually(t, "the server refuses a setting in a stack", func() error {
			rounds++
			visitor, name := pgtest.Connect(t, worker), fmt.Sprint("public.gone", rounds)
			admin.Exec(t, "create text search configuration "+name+" (copy = simple)")
			visitor.Exec(t, "set default_text_search_config = '"+name+"'")
			admin.Exec(t, "drop text search configuration "+name)
			// A shape that has had to run alone is not stacked for a while, so each is new.
			insert := fmt.Sprint("insert into seen (share) values (-1) returning current_setting('default_text_search_config') as c", rounds)
			replies, err := visitor.Do([]string{"Query " + insert, "Run " + insert + " | Sync"}[rounds%2])
			if testkit.Must(t, err); slices.Equal(replies.Of("DataRow"), []string{name}) {
				written++
			} else if replies.Failure() != "FATAL 08006" {
				t.Fatalf("want %s or the session's end, got\n%s", name, replies)
			}
			if moved := r.counter(t, "writes_moved_total") - movedBefore; moved < 3 && !t.Failed() {
				return fmt.Errorf("it has %v times in %d", moved, rounds)
			}
			return nil
		})
		if rows := admin.Exec(t, "select id from seen where share = -1"); len(rows) != written {
			t.Errorf("%d of their writes took effect, and %d were acknowledged", len(rows), written)
		}
	})
}
