package effects_test

import (
	"fmt"
	"slices"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// Every word that is a keyword only in a later version can name a function and a table.
func TestALaterKeywordIsAName(t *testing.T) {
	const keywords = "select word from pg_get_keywords() where catcode <> 'U'"
	older, _ := fixtureFor(t, 15).newDatabase(t, "")
	taken := execute(t, older, keywords)
	var words []string
	for _, r := range execute(t, connect(t, fixtureFor(t, 18).DSN), keywords) {
		if !slices.ContainsFunc(taken, func(other [][]byte) bool { return string(other[0]) == string(r[0]) }) {
			words = append(words, string(r[0]))
			execute(t, older, fmt.Sprintf(`create schema s_%[1]s; create view s_%[1]s.%[1]s as select current_setting('app.v_%[1]s', true);
				create function %[1]s(int default 0, int default 0) returns text return current_setting('app.%[1]s', true);
				create function in_%[1]s() returns text language plpgsql as 'begin return %[1]s(1, 2); end'`, r[0]))
		}
	}
	if len(words) < 13 {
		t.Fatalf("the new keywords are only %v", words)
	}
	a := AnalyzerOf(t, load(t, older))
	for _, word := range words {
		for form, setting := range map[string]string{
			"values (%s())": "app.", "values (%s(1))": "app.", "values (%s(1, 2))": "app.", "select %s(1, 2)": "app.",
			"values (in_%s())": "app.", "with w as (select) select * from %s": "app.v_",
		} {
			text := fmt.Sprintf(form, word)
			if got, want := Describe(a.Analyze([]byte(text), Lexing{}), nil), "read get:"+setting+word; got != want {
				t.Errorf("%s: got %s, want %s", text, got, want)
			}
		}
	}
}

// Whatever may run on a standby must give the primary's answer there.
func TestAStandbyCannotBeToldFromThePrimary(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		f := fixtureFor(t, version)
		a := AnalyzerOf(t, f.snapshot)
		primary, standby := connect(t, f.DSN), connect(t, f.StartStandby(t, "twin").DSN)
		answer := func(text string, onStandby bool) string {
			conn := primary
			if onStandby {
				conn = standby
			}
			result := conn.ExecParams(testkit.Context(t), text, nil, nil, nil, nil).Read()
			return fmt.Sprintf("%s %v", result.Rows, result.Err)
		}
		compared := 0
		for _, r := range execute(t, primary, `select format('select %I()', proname) from pg_proc where oid < 16384 and pronargs = 0 and prokind = 'f'
			union all select 'show ' || name from pg_settings where name <> 'application_name'`) {
			text := string(r[0])
			if !provenRead(a.Analyze(r[0], Lexing{})) {
				continue
			}
			if want, got := answer(text, false), answer(text, true); want == answer(text, false) { // it is no clock, nor random
				if compared++; got != want {
					t.Errorf("%s: the standby says %.100s, and the primary %.100s", text, got, want)
				}
			}
		}
		if compared < 40 {
			t.Errorf("only %d answers were compared", compared)
		}
	})
}

// No supported server has a kind of node that the reader lacks, so the test renames one in the catalog.
func TestAStoredNodeOfAnUnknownKindIsNotUnderstood(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, `create view later as select greatest(1, 2); create view above as table later;
			create table checked (n int check (greatest(n, 1) > 0)); create table defaulted (n int default greatest(1, 2));
			create function atomic() returns int return greatest(1, 2);
			create cast (text as pg_node_tree) without function;
			update pg_rewrite set ev_action = replace(ev_action, 'MINMAXEXPR', 'GRAPHPATTERN')::pg_node_tree where ev_class = 'later'::regclass;
			update pg_constraint set conbin = replace(conbin, 'MINMAXEXPR', 'GRAPHPATTERN')::pg_node_tree where conrelid = 'checked'::regclass;
			update pg_attrdef set adbin = replace(adbin, 'MINMAXEXPR', 'GRAPHPATTERN')::pg_node_tree;
			update pg_proc set prosqlbody = replace(prosqlbody, 'MINMAXEXPR', 'GRAPHPATTERN')::pg_node_tree where proname = 'atomic';
			create table graph (); create view over_graph as table graph; update pg_class set relkind = 'g' where relname = 'graph'`)
		a := AnalyzerOf(t, load(t, conn))
		for _, text := range []string{
			"table later", "select * from above", "insert into checked values (1)", "insert into defaulted default values", "select atomic()", "table over_graph",
		} {
			if got := Describe(a.Analyze([]byte(text), Lexing{}), nil); got != "Unknown" {
				t.Errorf("%s: got %s", text, got)
			}
		}
	})
}

// The reader must know every kind that today's servers store, or ordinary views would pin their sessions.
func TestTodaysStoredNodesAreUnderstood(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, `create domain positive as int check (value > 0); create type pair as (a int, b int);
			create table t (n int primary key, p pair, a int[], s text); create table heir () inherits (t);
			create view expressions as select case n when 1 then 2 end, (p).a, a[1] as first, a::int8[] as wide, s::int as number, s collate "C", n::positive,
				(n, 1) < (2, 3) as less, n is distinct from 1 as other, n in (1, 2) as among, (n > 0) is true and s is null as sure, least(n, 1), heir::t,
				xmlelement(name e), make_date(day => 1, month => 1, year => 1), current_user, array[n], row(n, n)::pair, nullif(n, 1), coalesce(n, 1), s::varchar as short
				from heir tablesample system (1);
			create view queries as with recursive r (n) as (select 1 union all select n from r) search depth first by n set o cycle n set c using w
				select grouping(n), rank() over (order by n), count(*), (select 1) as one
				from r join generate_series(1, 2) n using (n), xmltable('/' passing '<a/>' columns x int) group by rollup (n);
			create function writes() returns void begin atomic
				insert into t (n, p.a, s) values (1, 1, default) on conflict (n) do update set a[1] = 1;
				merge into t using heir h on true when matched then delete; select from t for update; end`)
		texts := []string{"table expressions", "table queries", "select writes()"}
		if version >= 18 {
			execute(t, conn, `create view jsons as select json_value('1', '$' default 1 on error), json_object('a': 1), '1' is json as valid, json_arrayagg(1)
					from json_table('1', '$' columns (nested '$' columns (a int), nested '$' columns (b int)));
				create function returns() returns void begin atomic
					merge into t using heir h on true when matched then delete returning merge_action(), old.n; end`)
			texts = append(texts, "table jsons", "select returns()")
		}
		for i, r := range execute(t, conn, "select pg_get_viewdef(oid) from pg_class where relkind = 'v' and relnamespace = 'information_schema'::regnamespace") {
			execute(t, conn, fmt.Sprintf("create view copy%d as %s", i, r[0]))
			texts = append(texts, fmt.Sprint("table copy", i))
		}
		a := AnalyzerOf(t, load(t, conn))
		for _, text := range texts {
			if a.Analyze([]byte(text), Lexing{}).Statements[0].Flags&Opaque != 0 {
				t.Errorf("%s is not understood", text)
			}
		}
	})
}
