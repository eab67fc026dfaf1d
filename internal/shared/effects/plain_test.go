package effects_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
)

// checkPlain fails if reading text without the parser misses an effect. It tells
// whether there were two answers to compare.
func checkPlain(t *testing.T, a *Analyzer, text string) bool {
	plain, parsed := BothWays(a, text)
	if plain == nil || parsed[0].Flags&Unparsed != 0 {
		return false
	}
	got, want := plain[0], parsed[0]
	if len(parsed) != 1 || want.Flags&^got.Flags != 0 || want.Traits&^got.Traits&(ShowsTemporarySchema|ComparesTemporarySchema) != 0 ||
		!covers(got.Gets, want.Gets) || !covers(got.Sets, want.Sets) || !covers(got.Sequences, want.Sequences) {
		t.Fatalf("%s\nwithout the parser: %+v\nwith it: %+v", text, plain, parsed)
	}
	return true
}

func covers[T comparable](all, some []T) bool {
	return !slices.ContainsFunc(some, func(x T) bool { return !slices.Contains(all, x) })
}

var plainSelects = []string{
	`select a , b . c as d from plain p , log where a = 1 order by a , b limit 1`,
	`select distinct on ( a ) count ( * ) filter ( where a ) over ( partition by a , b ) from plain left join log l on a = b , twin`,
	`select ( select a from plain ) , a from ( select 1 ) t , ( plain join log using ( a , b ) ) where a is not distinct from b`,
	`select extract ( year from a ) , cast ( a as int ) , a :: text , array [ a , b ] , date 'x' from public . plain group by a , b having a`,
	`select case when a in ( 1 , 2 ) then lower ( a ) else $1 end from plain union all ( select a from log where exists ( select from twin ) )`,
}

// Words with effects, and keywords in places where they are only names.
var plainWords = strings.Fields(`far scratch guarded missing counter other . twin writer notifier touch noisy wrapped nextval
	lastval now 'now' current_date ### +- ( ) [ ] , . * ; :: as from join on where group order by select distinct is not "from" "far"
	for share into with table lateral only union cross window fetch offset within rows at time zone is 1 a collate using over filter`)

func TestPlainSelectsMissNothing(t *testing.T) {
	a := AnalyzerOf(t, fixtureFor(t, 15).snapshot)
	random := rand.New(rand.NewPCG(1, 2))
	for _, text := range plainSelects {
		if !checkPlain(t, a, text) {
			t.Errorf("%s needs the parser", text)
		}
	}
	for _, call := range []string{"pg_my_temp_schema()", "current_schemas(true)", "pg_is_other_temp_schema(1)"} {
		checkPlain(t, a, "select "+call)
		checkPlain(t, a, "select from plain where a = "+call)
	}
	compared := 0
	for range 150_000 {
		words := strings.Fields(plainSelects[random.IntN(len(plainSelects))])
		for range 1 + random.IntN(3) {
			at := 1 + random.IntN(len(words)-1)
			words = slices.Delete(words, at, min(at+random.IntN(3), len(words)))
			for range random.IntN(3) {
				words = slices.Insert(words, at, plainWords[random.IntN(len(plainWords))])
			}
		}
		if checkPlain(t, a, strings.Join(words, " ")) {
			compared++
		}
	}
	if t.Logf("%d texts compared", compared); compared < 10_000 {
		t.Errorf("only %d texts were compared", compared)
	}
}

func FuzzPlainSelect(f *testing.F) {
	for _, c := range ReadCases(f) {
		f.Add(c.Text)
	}
	for _, text := range plainSelects {
		f.Add(text)
	}
	a := AnalyzerOf(f, fixtureFor(f, 15).snapshot)
	f.Fuzz(func(t *testing.T, text string) { checkPlain(t, a, text) })
}

// A query that could show another's temporary schema is refused in a transaction that cannot move. Lookups of the catalogs must not be.
func TestOnlyALookupByTheSearchPathShowsNoTemporarySchema(t *testing.T) {
	a := AnalyzerOf(t, fixtureFor(t, 15).snapshot)
	for query, shows := range map[string]bool{
		"select from pg_namespace where oid = pg_my_temp_schema()":                                                                                      true,
		"select from pg_namespace where not pg_is_other_temp_schema(oid)":                                                                               true,
		"select from pg_namespace join pg_roles r on r.oid = nspowner where nspname = any(current_schemas(true))":                                       true,
		"with s as (select oid from pg_namespace where not pg_is_other_temp_schema(oid)) table s":                                                       true,
		"select from pg_namespace n left join pg_class on n.oid = relnamespace where n.oid = pg_my_temp_schema()":                                       true,
		"select from (table pg_namespace) n left join pg_class on n.oid = relnamespace where n.oid = pg_my_temp_schema()":                               true,
		"select from pg_tables where schemaname in (select unnest(current_schemas(true)) limit 1)":                                                      true,
		"select from pg_tables where schemaname in (select cardinality(current_schemas(true)))":                                                         true,
		"select from pg_tables where schemaname < any(select unnest(current_schemas(true)))":                                                            true,
		"select from pg_tables where schemaname = array(select unnest(current_schemas(true)))":                                                          true,
		"select from generate_series(1, 99999) a where a = pg_my_temp_schema()":                                                                         true,
		"select from generate_series(1, 99999) a where not pg_is_other_temp_schema(a)":                                                                  true,
		"select from pg_namespace n, pg_database where n.oid = pg_my_temp_schema()":                                                                     true,
		"select from pg_namespace n join pg_class c on true where n.oid = pg_my_temp_schema()":                                                          true,
		"select from pg_namespace n join pg_class on n.oid = relnamespace or true where n.oid = pg_my_temp_schema()":                                    true,
		"select from pg_namespace n join pg_class on n.oid <> relnamespace where n.oid = pg_my_temp_schema()":                                           true,
		"select from pg_class full join pg_namespace n on n.oid = relnamespace where n.oid = pg_my_temp_schema()":                                       true,
		"select from pg_namespace m, pg_namespace n join pg_class on n.oid = relnamespace where m.oid = pg_my_temp_schema()":                            true,
		"select oid from pg_namespace where oid = pg_my_temp_schema() union select oid from pg_class":                                                   true,
		"select from (select 0::oid) t where oid = pg_my_temp_schema()":                                                                                 true,
		"select from generate_series(1, 99999) oid where not pg_is_other_temp_schema(oid)":                                                              true,
		"select from pg_class c (relnamespace) where c.relnamespace = pg_my_temp_schema()":                                                              true,
		"with pg_class as (select 0 relnamespace) select from pg_class where pg_class.relnamespace = pg_my_temp_schema()":                               true,
		"select from plain p where p.oid = pg_my_temp_schema()":                                                                                         true,
		"select from plain where a in (select unnest(current_schemas(true)))":                                                                           true,
		"select from pg_namespace n join (select generate_series(1, 99999) relnamespace) c on n.oid = c.relnamespace where n.oid = pg_my_temp_schema()": true,
		"select from plain where a in (values (pg_my_temp_schema()))":                                                                                   true,

		"select nspname = any(current_schemas(true)) from pg_type t join pg_namespace n on typnamespace = n.oid":                                                    false,
		"select from pg_class left join pg_namespace n on n.oid = relnamespace where nspname = any(current_schemas(true))":                                          false,
		"select from pg_class where relnamespace in (select oid from pg_namespace where nspname = any(current_schemas(true)))":                                      false,
		"select from pg_class where not pg_is_other_temp_schema(relnamespace)":                                                                                      false,
		"select from pg_namespace where nspname = any(current_schemas(false))":                                                                                      false,
		"select from pg_tables where schemaname in (select unnest(current_schemas(true)))":                                                                          false,
		"select from pg_class c, pg_namespace n where n.oid = c.relnamespace and relname = 't' and nspname = any(current_schemas(true))":                            false,
		"select from pg_namespace n join pg_proc p on p.pronamespace = n.oid where not pg_is_other_temp_schema(n.oid)":                                              false,
		"select from pg_class where relnamespace = pg_my_temp_schema()":                                                                                             false,
		"select from pg_type t join pg_type e on t.typelem = e.oid join pg_namespace n on t.typnamespace = n.oid where n.nspname = any(current_schemas(true))":      false,
		"with k as (select from pg_namespace nr, pg_class r, unnest(r.reloptions) o where nr.oid = r.relnamespace and not pg_is_other_temp_schema(nr.oid)) table k": false,
		"select from information_schema.columns where table_schema = any(current_schemas(true))":                                                                    false,
		"select from information_schema.tables": false,
	} {
		if parsed := Uncached(a, query, Lexing{}); parsed[0].Traits&ShowsTemporarySchema != 0 != shows {
			t.Errorf("%s: got %+v", query, parsed)
		}
	}
}
