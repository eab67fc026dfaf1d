package effects_test

import (
	"fmt"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestOnlyFreeTextCountsAsSpliced(t *testing.T) {
	bodies := map[string]bool{
		`execute 'select ' || free`:                                                                                         true,
		`execute 'select ' || $1`:                                                                                           true,
		`execute format('select %L, %s', free, free)`:                                                                       true,
		`execute format('select %2$s, %1$s', n, free)`:                                                                      true,
		`execute 'select ' || replace(quote_ident(free), '"', '')`:                                                          true,
		`for i in 1..2 loop execute 'select 1' || a; a := b; b := free; end loop`:                                           true,
		`select v into a from plain; execute 'select ' || a`:                                                                true,
		`perform query_to_xml('select ' || free, true, true, '')`:                                                           true,
		`perform run('select ' || free)`:                                                                                    true,
		`execute 'select ' || btrim(quote_ident(free), '"')`:                                                                true,
		`execute 'select ' || lower('PG_CANCEL_BACKEND(1)')`:                                                                true,
		`execute 'select 1; ' || concat_ws(' ', 'copy plain to program', quote_literal(free))`:                              true,
		`execute 'select 1 from ' || lower(format('%I_%s', free, n)) || concat_ws('_', 'x', n)`:                             false,
		`for i in 1..3 loop execute 'select 1' || a; a := b; b := ', pg_cancel_backend(1)'; end loop`:                       true,
		`execute 'select ' || to_char(now(), '"pg_cancel_backend(1)"')`:                                                     true,
		`declare c plain.v%type := free; begin execute 'select ' || c; end`:                                                 true,
		`declare c plain.id%type := free; begin execute 'select ' || c; end`:                                                false,
		`for i in 1..2 loop execute 'select ' || least(i, n) || ' where ' || concat_ws(' and ', '1 = 1', 'true'); end loop`: false,
		`select 'select ' || new.v into a from plain new; execute a`:                                                        true,
		`perform run('select ' || quote_literal(free))`:                                                                     false,
		`execute 'select $1' using free`:                                                                                    false,
		`execute format('select %L from %I', free, free)`:                                                                   false,
		`execute format('select %s from %s', n, name)`:                                                                      false,
		`select count(*) into k from plain; execute 'select ' || k || ', ' || free::int`:                                    false,
		`a := tg_table_name || to_char(now(), '_YYYY'); execute 'table ' || a`:                                              false,
		`select string_agg(quote_ident(v), ',') into a from plain; execute 'select ' || a`:                                  false,
	}
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, `create table plain (v text, id int); create function run(sql text) returns void language plpgsql as 'begin execute sql; end'`)
		calls := map[string]string{}
		for body := range bodies {
			name := fmt.Sprint("f", len(calls))
			calls[body] = "select " + name + "('', 1, 'plain')"
			execute(t, conn, "create function "+name+"(free text, n int, name regclass) returns void language plpgsql as $$"+
				"declare a text := ''; b text := ''; k bigint; begin "+body+"; end $$")
		}
		a := AnalyzerOf(t, load(t, conn))
		for body, want := range bodies {
			if got := a.Analyze([]byte(calls[body]), Lexing{}).Statements[0].Splices; got != want {
				t.Errorf("%s: Splices is %v", body, got)
			}
		}
	})
}

func TestATriggerSplicesOnlyWhatItsRowAndArgumentsMayHold(t *testing.T) {
	cases := []struct {
		suffix, arguments string
		free              bool
	}{
		{`new.id % 4`, ``, false},
		{`replace(new.day::text, '-', '_') || lpad(old.id::text, 2, '0')`, ``, false},
		{`quote_ident(new.region)`, ``, false},
		{`tg_argv[0]`, `'all', 'the.rest'`, false},
		{`tg_argv[0]`, `'all where f()'`, true},
		{`new.region`, ``, true},
		{`copied.id`, ``, false},
		{`copied.region`, ``, true},
		{`new`, ``, true},
	}
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		for i, c := range cases {
			execute(t, conn, fmt.Sprintf(`create table t%[1]d (id int, day date, region text);
				create function f%[1]d() returns trigger language plpgsql as $$ declare copied record := new; name text := 'part_' || %s;
					begin execute 'insert into ' || name || ' select ($1).*' using new; return null; end $$;
				create trigger route before update on t%[1]d for each row execute function f%[1]d(%[3]s)`, i, c.suffix, c.arguments))
		}
		a := AnalyzerOf(t, load(t, conn))
		for i, c := range cases {
			if got := a.Analyze(fmt.Appendf(nil, "update t%d set id = 1", i), Lexing{}).Statements[0].Splices; got != c.free {
				t.Errorf("%s with (%s): Splices is %v", c.suffix, c.arguments, got)
			}
		}
	})
}
