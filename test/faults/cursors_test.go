package faults_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func (r *holdingsRig) cursorsMatch(t *testing.T) {
	proxied, direct := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.PrimaryNode(t).DSN)
	proxied.Exec(t, `create table items as select n, 'é''' || n as "The Name", nullif(n % 2, 0) / 3.0::float8 as part,
		timestamptz '2020-01-02 03:04:05+00' + n * interval '1 day' as at, array[n] as list, int4send(n) as bytes from generate_series(1, 9) n`)
	directions := []string{"", "next", "prior", "first", "last", "all", "forward all", "backward all", "backward", "#", "forward #", "backward #", "absolute #", "relative #"}
	commands := []string{
		"Query fetch @ from c", "Query fetch @ in c", `Query FETCH @ FROM "c";`, "Query move @ in c", "Query select 1; fetch @ from c; move c", "Run fetch @ from c | Sync",
		"Parse - fetch @ from c | Describe S - | Bind - - =>binary | Describe P - | Execute - | Sync", "Parse - fetch @ from c | Bind - - | Execute - 2 | Execute - | Sync",
		"Query begin | Query insert into log values ('x') | Query fetch @ from c | Query rollback", "Query begin | Query select 1/0 | Query fetch c | Query rollback",
		"Query begin; set local timezone = 'Asia/Tokyo'; fetch @ from c | Query rollback", "Query set datestyle = 'SQL, DMY'; set bytea_output = escape | Query fetch @ from c | Query reset all",
		"Query move backward all in c", "Query begin | Query reset all | Query fetch c | Query declare c cursor for select 1 | Query fetch c | Query rollback",
		"Describe P c | Execute c 2 | Sync", "Query declare c cursor with hold for select 1", "Run select 1/0 | Run fetch c | Close P c | Sync",
	}
	endings := []string{"Query close c", "Query close all", "Run close c | Sync", "Close P c | Sync", "Query discard all", "Query begin; close c; rollback",
		"Query select name, is_scrollable from pg_cursors | Query move 0 in c | Query close c"}
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(all ...string) string { return all[random.IntN(len(all))] }
	for range 150 {
		declare := fmt.Sprintf("declare c %s cursor with hold for select * from items where n <= %d order by n", pick("", "scroll", "scroll", "no scroll"), random.IntN(7))
		steps := []string{pick("Query "+declare, "Run "+declare+" | Sync")}
		for range 8 {
			steps = append(steps, strings.ReplaceAll(strings.ReplaceAll(pick(commands...), "@", pick(directions...)), "#", fmt.Sprint(random.IntN(8)-3)))
		}
		steps = append(steps, pick(endings...), "Query fetch c")
		for i, step := range steps {
			got, err := proxied.Do(step)
			testkit.Must(t, err)
			want, err := direct.Do(step)
			if testkit.Must(t, err); !slices.Equal(got.Brief(), want.Brief()) || got.Failure() == "" && got.String() != want.String() {
				t.Fatalf("%s\ngave\n%s\nand directly\n%s", strings.Join(steps[:i+1], "\n"), got, want)
			}
		}
	}
}

func (r *holdingsRig) cursorsSurvive(t *testing.T) {
	pgtest.Exec(t, r.DSN(0), "create function next_of(c refcursor, out n int) language plpgsql as $$begin fetch c into n; end$$",
		"create view my_cursors as select name from pg_cursors where is_holdable")
	wide := r.session(t, 0, "declare c cursor with hold for select repeat('x', 5000000)")
	wantRow(t, wide, "fetch c; close c", "(5000000 bytes, 03a7bd51)")
	idle := r.session(t, 0, "declare c no scroll cursor with hold for select generate_series(1, 2000)", "fetch 2 from c")
	busy := r.session(t, 0, "declare c scroll cursor with hold for select generate_series(1, 9)", "begin", "insert into log values ('busy')", "fetch c", "fetch c")
	large := r.session(t, 0, "declare c no scroll cursor with hold for select n from generate_series(1, 2001) n")
	wantRow(t, large, "fetch c", "1")
	if pinned := r.consoles[0].Exec(t, "show pinned"); len(pinned) != 1 {
		t.Errorf("these are pinned: %q", pinned)
	}
	r.crash(t)
	wantRow(t, idle, "fetch c", "3")
	wantRow(t, busy, "fetch c", "3")
	busy.Exec(t, "commit")
	wantRow(t, busy, "fetch prior from c", "2")
	wantRow(t, idle, "select next_of('c')", "4")
	wantRow(t, idle, "fetch c", "5")
	wantRow(t, busy, "table my_cursors", "c")
	wantFailure(t, large, "fetch c", "FATAL 08006")
}
